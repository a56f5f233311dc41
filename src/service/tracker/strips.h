// Finds which of up to 64 squares overlap another, in constant time.
#pragma once

#include <array>
#include <cstdint>

#include "city/shapes.h"

namespace harborline::tracker {

// Two squares overlap if, from each of the four sides, each begins before the other ends. So for each side
// and each strip across it, this keeps the bits of the squares that have begun by then.
class Strips {
 public:
  // All that will be added lies within `bounds`.
  explicit Strips(const Bounds& bounds)
      : origin_{bounds.low.x, -bounds.high.x, bounds.low.y, -bounds.high.y},
        per_m_(kStrips /
               (Sides{bounds.extent().x, bounds.extent().x, bounds.extent().y, bounds.extent().y} + 1)) {}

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
  using Sides [[gnu::vector_size(4 * sizeof(float))]] = float;
  using Indices [[gnu::vector_size(4 * sizeof(int))]] = int;
  using Bits [[gnu::vector_size(4 * sizeof(std::uint64_t))]] = std::uint64_t;
  static constexpr int kStrips = 80;

  Indices strips_of(Vec2 centre, float beyond_m) const {
    Sides strips = (Sides{centre.x, -centre.x, centre.y, -centre.y} + beyond_m - origin_) * per_m_;
    strips = strips > 0 ? strips : 0;
    strips = strips < kStrips - 1 ? strips : kStrips - 1;
    return __builtin_convertvector(strips, Indices);
  }

  Sides origin_;
  Sides per_m_;
  Bits begun_[kStrips]{};
};

}  // namespace harborline::tracker
