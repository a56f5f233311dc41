// Seeded draws that are the same with every standard library.
#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>

#include "base/geometry.h"

namespace harborline::raycast {

inline constexpr float kStepS = 0.1F;

class Dice {
 public:
  Dice(std::uint64_t seed, std::uint64_t stream) : state_(seed) {
    state_ = bits() + stream;
    state_ = bits();
  }

  float unit() { return (static_cast<float>(bits() >> 41) + 0.5F) * 0x1p-23F; }  // Never 0 or 1.
  float between(float low, float high) { return low + (high - low) * unit(); }
  int below(std::size_t count) { return static_cast<int>(bits() % count); }
  bool chance(float probability) { return unit() < probability; }
  template <class T>
  T among(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  Vec2 direction() { return direction_of(between(0, 360)); }

  // The sum of four uniform draws: a bell of unit variance. Callers add tails by drawing its scale.
  float bell() {
    const std::uint64_t word = bits();
    const auto sum = (word & 0xFFFF) + (word >> 16 & 0xFFFF) + (word >> 32 & 0xFFFF) + (word >> 48);
    return (static_cast<float>(sum) * 0x1p-16F - 2) * std::numbers::sqrt3_v<float>;
  }
  Vec2 bell2() { return {bell(), bell()}; }
  float factor(float log_sigma) { return std::exp(bell() * log_sigma); }

 private:
  std::uint64_t bits() {  // SplitMix64.
    std::uint64_t word = state_ += 0x9E3779B97F4A7C15;
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9;
    word = (word ^ word >> 27) * 0x94D049BB133111EB;
    return word ^ word >> 31;
  }

  std::uint64_t state_;
};

// Run lengths in frames, with a power-law tail: P(length > k) = (1 + k / scale)^-shape.
struct RunLaw {
  float shape = 0;
  float scale = 0;

  static RunLaw lasting_a_second(float probability, float shape) {
    return {shape, 9 / (std::pow(probability, -1 / shape) - 1)};
  }
  int draw(Dice& dice) const { return 1 + static_cast<int>(scale * (std::pow(dice.unit(), -1 / shape) - 1)); }
  float mean() const {
    float sum = 0;
    for (int k = 0; k < 300; ++k) sum += std::pow(1 + static_cast<float>(k) / scale, -shape);
    return sum;
  }
};

// One step of a unit-variance process that forgets its past in `memory_s`.
template <class T>
T drifted(T value, T shock, float memory_s) {
  const float kept = 1 - kStepS / memory_s;
  return value * kept + shock * std::sqrt(1 - kept * kept);
}

}  // namespace harborline::raycast
