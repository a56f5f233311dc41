// Seeded draws that are quick, and the same with every standard library.
#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>

#include "base/geometry.h"

namespace harborline::flatland {

class Dice {
 public:
  Dice(std::uint64_t seed, std::uint64_t stream) : state_(seed) {
    state_ = bits() + stream;
    state_ = bits();
  }

  // SplitMix64.
  std::uint64_t bits() {
    std::uint64_t mixed = state_ += 0x9E3779B97F4A7C15;
    mixed = (mixed ^ (mixed >> 30)) * 0xBF58476D1CE4E5B9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94D049BB133111EB;
    return mixed ^ (mixed >> 31);
  }
  float unit() { return static_cast<float>(bits() >> 40) * 0x1p-24F; }
  float between(float low, float high) { return low + (high - low) * unit(); }
  int whole(int low, int high) { return low + static_cast<int>(bits() % (high - low + 1)); }
  bool chance(float share) { return unit() < share; }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return *(choices.begin() + bits() % choices.size());
  }

  // Nearly normal: the sum of eight bytes, whose tails end at 4.9 standard deviations.
  float normal() {
    constexpr std::uint64_t kEvenBytes = 0x00FF00FF00FF00FF;
    const std::uint64_t bytes = bits();
    const std::uint64_t pairs = (bytes & kEvenBytes) + ((bytes >> 8) & kEvenBytes);
    return (static_cast<float>((pairs * 0x0001000100010001) >> 48) - 1020) / 209;
  }
  Vec2 scatter(float sigma) { return {normal() * sigma, normal() * sigma}; }

 private:
  std::uint64_t state_;
};

// Heavy-tailed lengths in frames: P(length > k) = (1 + k / scale)^-tail, up to `longest`.
struct Runs {
  float tail = 4;
  float scale = 2;
  int longest = 30;

  int draw(Dice& dice) const {
    const float frames = scale * (std::pow(1 - dice.unit(), -1 / tail) - 1);
    return std::min(longest, 1 + static_cast<int>(frames));
  }
  float mean() const {
    float sum = 0;
    for (int frames = 0; frames < longest; ++frames) sum += std::pow(1 + frames / scale, -tail);
    return sum;
  }
};

}  // namespace harborline::flatland
