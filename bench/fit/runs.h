// Runs of misses in generated traffic, each known to be honest or a lie.
#pragma once

#include "calibrate/boosting.h"
#include "evaluate/recording.h"
#include "trust/run.h"

namespace harborline::evaluate {

// A run at one report, once it nears its limit.
struct RunSample {
  trust::RunFeatures features{};
  float weight = 0;
  bool lie = false;
  bool large = false;
};

// Plays the recording with some of its vehicles made hiders, and nobody blamed.
std::vector<RunSample> sample_runs(Order order);

}  // namespace harborline::evaluate
