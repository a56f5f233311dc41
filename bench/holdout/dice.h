#pragma once

#include <cmath>
#include <cstdint>
#include <random>

#include "base/geometry.h"

namespace harborline::holdout {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : bits_(seed) {}

  // Dice of their own for one part, so that its draws don't shift another's.
  Dice split() { return Dice(bits_()); }

  float between(float low, float high) { return std::uniform_real_distribution<float>(low, high)(bits_); }
  bool chance(float probability) { return between(0, 1) < probability; }
  int below(std::size_t count) { return static_cast<int>(bits_() % count); }
  float sign() { return chance(0.5F) ? 1.0F : -1.0F; }
  float normal() { return normal_(bits_); }
  Vec2 normal_2d() { return {normal(), normal()}; }
  float log_normal(float median, float spread) { return median * std::exp(spread * normal()); }
  int poisson(float mean) { return mean > 0 ? std::poisson_distribution<int>(mean)(bits_) : 0; }

 private:
  std::mt19937_64 bits_;
  std::normal_distribution<float> normal_;
};

}  // namespace harborline::holdout
