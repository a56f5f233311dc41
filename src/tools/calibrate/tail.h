// How fast false flags fall off as a threshold is relaxed, from a fleet in which some vehicles lie.
#pragma once

#include <span>

namespace harborline::calibrate {

struct WorstRun {
  int steps = 0;     // Of a sweep's thresholds, that the vehicle's worst run got through.
  float drives = 0;  // How long it drove, in the budget's unit of time.
};

// What is assumed before the recording says otherwise.
struct TailPrior {
  double step = 0;  // At which honest vehicles just use the budget,
  double step_sigma = 0;
  double slope = 0;       // and by how many nats each further step cuts their flags.
  double lie_step = 0;    // A liar's worst run is anywhere from this step up.
  double most_liars = 1;  // As a share of the fleet.
};

// The step at which honest vehicles are flagged `budget` times a drive.
double step_within(double budget, std::span<const WorstRun> fleet, const TailPrior& prior);

}  // namespace harborline::calibrate
