// The standard library's distributions differ between implementations, and machines that share a world
// must draw the same numbers.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/geometry.h"

namespace harborline::sim {

// Keeps apart the streams that are drawn from one seed.
enum class Stream : std::uint8_t {
  kDistrict,
  kBuildings,
  kSignals,
  kDrivers,
  kKerbside,
  kFamily,
  kRig,
  kSensor,
  kDifficulty,
  kSharedGhost,
  kRadio,
  kCast,
  kPlot,
  kForger,
  kConnected,
  kMake,
  kTruck,
  kRoadside,
  kYard,
  kSender,
  kSpray,
  kAnnouncer,
};

// SplitMix64.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}
  Random(std::uint64_t seed, Stream stream, auto... keys) : state_(seed) {
    absorb(static_cast<std::uint64_t>(stream));
    (absorb(static_cast<std::uint64_t>(keys)), ...);
  }

  std::uint64_t bits() {
    std::uint64_t value = state_ += 0x9E3779B97F4A7C15;
    value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
    value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
    return value ^ (value >> 31);
  }

  float uniform() { return static_cast<float>(static_cast<std::int32_t>(bits() >> 40)) * 0x1p-24F; }
  float uniform(float low, float high) { return low + (high - low) * uniform(); }
  bool chance(float probability) { return uniform() < probability; }
  std::size_t below(std::size_t count) { return (bits() >> 32) * count >> 32; }
  float sign() { return chance(0.5F) ? 1.0F : -1.0F; }
  Vec2 direction() { return direction_of(uniform(0, 360)); }

  // Unit variance, from the sum of four uniforms: quick, and never beyond 3.5.
  float noise() {
    const std::uint64_t value = bits();
    const auto sum = static_cast<std::int32_t>((value & 0xFFFF) + (value >> 16 & 0xFFFF) +
                                               (value >> 32 & 0xFFFF) + (value >> 48));
    return static_cast<float>(sum - 131070) * (std::numbers::sqrt3_v<float> / 65536);
  }
  Vec2 noise_2d() { return {noise(), noise()}; }

  // Median 1, with its whole tail.
  float lognormal(float sigma) {
    const float radius = std::sqrt(-2 * std::log(1 - uniform()));
    return std::exp(sigma * radius * direction().x);
  }

  template <class T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[below(left)]);
  }

 private:
  void absorb(std::uint64_t key) { state_ = bits() ^ key; }

  std::uint64_t state_;
};

// A first-order Gauss-Markov process of unit variance, stepped at 10 Hz.
struct Drift {
  explicit Drift(float time_constant_s)
      : kept(std::exp(-0.1F / time_constant_s)), fresh(std::sqrt(1 - kept * kept)) {}

  float next(float value, Random& random) const { return value * kept + random.noise() * fresh; }
  Vec2 next(Vec2 value, Random& random) const { return value * kept + random.noise_2d() * fresh; }

  float kept;
  float fresh;
};

}  // namespace harborline::sim
