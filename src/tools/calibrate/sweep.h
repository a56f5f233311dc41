// Finds, for each vehicle, the most lenient thresholds that would still have flagged it.
#pragma once

#include <map>
#include <mutex>

#include "trust/dossier.h"
#include "trust/scales.h"

namespace harborline::calibrate {

// Thresholds come in steps, from harsh to lenient. A step need not be whole.
inline constexpr int kSteps = 14;
inline constexpr double kModelsStep = 5;  // At which a threshold is the model's own.
float limit_at(double step, float model_limit_s);
double step_of_limit(float limit_s, float model_limit_s);
float bar_at(double step, float model_bar_nats);

// How many steps each vehicle's worst run got through: zero if even the harshest would not have flagged it.
struct Reached {
  MakeId make{};
  float driven_s = 0;
  // A miss counts here only in plain view.
  std::array<trust::ByFamily<std::uint8_t>, trust::kLieCount> limit{};
  // By the trees' odds on a run of misses, for each step of its limit.
  trust::ByFamily<std::array<std::uint8_t, kSteps>> bar{};
};

class Sweep {
 public:
  // Takes a dossier as a report has left it. Regions may call it at once, each for the vehicles that it
  // holds.
  void note(const Identity& sender, const trust::Scales& scales, const trust::Dossier& dossier);
  std::vector<Reached> reached_by(MakeId make) const;

 private:
  std::mutex finding_;
  std::map<VehicleId, Reached> vehicles_;
};

}  // namespace harborline::calibrate
