#pragma once

#include "base/ramp.h"

namespace harborline::trust {

// The mean of some recent samples, which fade by the count of newer ones.
struct Rate {
  // In samples. More is steadier, and slower to notice fog.
  static constexpr float kMemory = 3000;

  float samples = 0;
  float total = 0;

  void add(float value, float memory = kMemory) {
    const float kept = samples < memory ? 1 : 1 - 1 / memory;
    samples = samples * kept + 1;
    total = total * kept + value;
  }
  void operator+=(const Rate& other) {
    samples += other.samples;
    total += other.total;
  }
  float mean(float prior, float prior_samples) const {
    return (total + prior * prior_samples) / (samples + prior_samples);
  }
  void fields(auto& io) { io(samples, total); }
};

// 1 up to the tolerated rate, and 0 from a quarter more. An excess may be a few views that fail for as
// long as they last, so the fall is steep.
constexpr float clarity_at(float rate, float tolerated) { return ramp(rate, 1.25F * tolerated, tolerated); }

}  // namespace harborline::trust
