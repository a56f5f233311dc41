#pragma once

#include <span>

#include "calibrate/record.h"

namespace harborline::calibrate {

struct Boosting {
  int trees = 0;
  float rate = 0;        // The share of each tree's correction that is kept.
  float least_rare = 0;  // About how many of the rarer outcome a leaf needs to be believed. More is smoother.
  int threads = 1;
};

// What trees are fitted to.
struct Examples {
  std::span<const sight::FeatureTraits> features;
  std::vector<float> values;
  std::vector<float> labels;
  std::vector<float> weights;
  std::vector<float> known_nats;  // The log odds that the new trees add to.

  void add(std::span<const float> row, bool label, float weight, float nats);
};

// Fits trees with XGBoost. Throws Error.
sight::Forest boost(const Examples& examples, const Boosting& boosting);

// Returns `start` with more trees, fitted to what it gets wrong. They split on the first so many features.
sight::Forest boost_views(sight::Forest start, std::span<const Sample> samples, const Boosting& boosting,
                          std::size_t features = sight::kFeatureCount);

}  // namespace harborline::calibrate
