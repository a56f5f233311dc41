#pragma once

#include <cmath>
#include <random>

#include "base/time.h"

namespace harborline::faults {

// One stream of chance.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(seed) {}

  // The standard's distributions differ between libraries, and a seed must mean one run everywhere.
  std::uint64_t random() { return random_(); }
  int below(std::size_t bound) { return static_cast<int>(random_() % bound); }
  double between(double low, double high) {
    return low + (high - low) * static_cast<double>(random_() >> 11) * 0x1p-53;
  }
  bool chance(double probability) { return between(0, 1) < probability; }
  Duration between(Duration low, Duration high) {
    return low + Duration{random_() % ((high - low).count() + 1)};
  }
  // As likely to fall in one order of magnitude as in another.
  Duration scattered(Duration low, Duration high) {
    return from_seconds(seconds(low) * std::pow(seconds(high) / seconds(low), between(0, 1)));
  }

 private:
  std::mt19937_64 random_;
};

}  // namespace harborline::faults
