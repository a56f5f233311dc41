// Finds, for each vehicle, the most lenient thresholds that would still have flagged it.
#pragma once

#include <map>
#include <mutex>

#include "judge/dossier.h"
#include "judge/scales.h"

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
  std::array<sight::ByFamily<std::uint8_t>, judge::kLieCount> limit{};
  // By the ratio on a run of misses, for each step of its limit.
  sight::ByFamily<std::array<std::uint8_t, kSteps>> bar{};
};

class Sweep {
 public:
  // Takes a dossier as a report has left it. Regions may call it at once, each for the vehicles that it
  // holds.
  void note(const Identity& sender, const judge::Scales& scales, const judge::Dossier& dossier);
  std::vector<Reached> reached_by(MakeId make) const;

 private:
  std::mutex finding_;
  std::map<VehicleId, Reached> vehicles_;
};

}  // namespace harborline::calibrate
