#pragma once

#include <span>

#include "calibrate/record.h"

namespace harborline::calibrate {

struct Boosting {
  int trees = 0;
  float rate = 0;         // The share of each tree's correction that is kept.
  float least_blind = 0;  // About how many blind samples a leaf needs to be believed. More is smoother.
  int features = sight::kFeatureCount;  // The trees may split on the first so many.
  int threads = 1;
};

// Returns `start` with more trees, fitted by XGBoost to what it gets wrong. Throws Error.
sight::Forest boost(sight::Forest start, std::span<const Sample> samples, const Boosting& boosting);

}  // namespace harborline::calibrate
