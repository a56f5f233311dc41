// Finds which of up to 64 squares overlap another, in constant time.
#pragma once

#include <array>
#include <cstdint>

#include "base/lanes.h"
#include "city/shapes.h"

namespace harborline::tracker {

// Two squares overlap if, from each of the four sides, each begins before the other ends. So for each side
// and each strip across it, this keeps the bits of the squares that have begun by then.
class Strips {
 public:
  // All that will be added lies within `bounds`.
  explicit Strips(const Bounds& bounds)
      : per_m_(kStrips /
               (Sides{bounds.extent().x, bounds.extent().x, bounds.extent().y, bounds.extent().y} + 1)),
        origin_{bounds.low.x, bounds.high.x, bounds.low.y, bounds.high.y} {}

  void add(std::size_t index, Vec2 centre, float reach_m) {
    const Indices strips = strips_of(centre, -reach_m);
    for (int side = 0; side < 4; ++side) begun_[strips[side]][side] |= std::uint64_t{1} << index;
  }
  // Comes after the last add().
  void finish() {
    Bits begun{};
    for (Bits& strip : begun_) strip = begun |= strip;
  }
  // It may give some that only come near.
  std::uint64_t overlapping(Vec2 centre, float reach_m) const {
    const Indices strips = strips_of(centre, reach_m);
    return begun_[strips[0]][0] & begun_[strips[1]][1] & begun_[strips[2]][2] & begun_[strips[3]][3];
  }

 private:
  using Sides = Floats;
  using Indices = Ints;
  using Bits [[gnu::vector_size(4 * sizeof(std::uint64_t))]] = std::uint64_t;
  static constexpr int kStrips = 80;

  Indices strips_of(Vec2 centre, float beyond_m) const {
    const Floats place = lanes_of(centre);
    const Sides inside = (__builtin_shufflevector(place, place, 0, 0, 1, 1) - origin_) * Sides{1, -1, 1, -1};
    const Indices strips = ints_of((inside + beyond_m) * per_m_);
    return lesser(greater(strips, Indices{}), Indices{} + (kStrips - 1));
  }

  Sides per_m_;
  Sides origin_;
  Bits begun_[kStrips]{};
};

}  // namespace harborline::tracker
