// Counts how the vehicles of a recording disagree with each other, and blames none of them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "calibrate/tail.h"
#include "trust/examiner.h"

namespace harborline::calibrate {

// A limit in the sensor model, and the runs that bear on it. A family's limits for misses are fitted as one.
using Limit = std::size_t;
inline constexpr std::size_t kLimitCount = 2 * fusion::kFamilyCount + 2;
// The values that move together, with the one that runs are measured against first.
std::span<float> limits_in(trust::SensorModel& model, Limit limit);

// What one region saw.
struct Census {
  template <class T>
  using ByFamily = std::array<T, fusion::kFamilyCount>;

  std::array<std::map<VehicleId, RunCounts>, kLimitCount> runs;
  std::map<VehicleId, double> vehicles;  // The seconds for which each was judged.
  // The region's conditions, summed over the times that they were read.
  ByFamily<std::array<trust::Rate, fusion::kBandCount>> open_misses{};
  trust::Rate position_sigma_m;
  trust::Rate size_sigma;
  trust::Rate ghost_returns;
};

class CensusTaker final : public trust::Examiner {
 public:
  explicit CensusTaker(Census& census) : census_(census) {}
  ~CensusTaker() override;

  void examine(const trust::Examination& examination, trust::Dossier& dossier,
               std::vector<trust::Conviction>& convictions) override;

 private:
  struct Run {
    ObjectId track{};
    Limit limit = 0;
    float length_s = 0;
    float quiet_s = 0;
  };

  void close(VehicleId vehicle, const Run& run);
  void read_conditions(const trust::Conditions& conditions);

  Census& census_;
  absl::flat_hash_map<VehicleId, std::vector<Run>> open_;
  std::uint64_t reports_ = 0;
};

}  // namespace harborline::calibrate
