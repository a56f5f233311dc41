// Judges each vehicle at many thresholds at once, to find the most lenient that would still have flagged it.
#pragma once

#include <map>
#include <mutex>

#include "trust/pairs.h"

namespace harborline::calibrate {

// Thresholds come in steps, from harsh to lenient. A step need not be whole.
inline constexpr int kSteps = 14;
inline constexpr double kModelsStep = 5;  // At which a limit is the model's own.
float limit_at(double step, float model_limit_s);
float clear_nats_at(double step);
double step_of_clear_nats(float nats);

// How many steps each vehicle's worst run got through: zero if even the harshest would not have flagged it.
struct Reached {
  MakeId make{};
  float driven_s = 0;
  std::array<trust::ByFamily<std::uint8_t>, trust::kLieCount> limit{};  // At the model's `clear_nats`.
  trust::ByFamily<std::uint8_t> clear_nats{};                           // By a miss, at the model's limit.
};

class Sweep {
 public:
  explicit Sweep(const trust::SensorModel& model);

  // Regions may call it at once, each for the vehicles that it holds.
  void judge(trust::Examination examination, const trust::Findings& findings, const trust::Scales& scales);
  std::vector<Reached> reached_by(MakeId make) const;

 private:
  struct Vehicle {
    Reached reached;
    std::array<trust::Dossier, kSteps> by_limit;
    std::array<trust::Dossier, kSteps> by_clear_nats;
  };

  std::array<trust::SensorModel, kSteps> models_;
  std::mutex finding_;
  std::map<VehicleId, Vehicle> vehicles_;
};

}  // namespace harborline::calibrate
