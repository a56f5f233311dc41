// Boxes and lines on the plane.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <span>

#include "base/geometry.h"

namespace harborline {

// Aligned with the axes. A default one is empty.
struct Bounds {
  static constexpr float kFar = std::numeric_limits<float>::max();
  Vec2 low{kFar, kFar};
  Vec2 high{-kFar, -kFar};

  static Bounds around(Vec2 centre, float reach_m) { return Bounds{centre, centre}.widened(reach_m); }
  static Bounds spanning(Vec2 a, Vec2 b) {
    return {{std::min(a.x, b.x), std::min(a.y, b.y)}, {std::max(a.x, b.x), std::max(a.y, b.y)}};
  }

  void add(Vec2 place) {
    low = {std::min(low.x, place.x), std::min(low.y, place.y)};
    high = {std::max(high.x, place.x), std::max(high.y, place.y)};
  }
  void add(const Bounds& other) {
    add(other.low);
    add(other.high);
  }
  Bounds widened(float by_m) const { return {low - Vec2{by_m, by_m}, high + Vec2{by_m, by_m}}; }
  bool empty() const { return low.x > high.x; }
  Vec2 centre() const { return (low + high) * 0.5F; }
  Vec2 extent() const { return high - low; }
};

// The point of the straight line between `from` and `to` that is nearest to the place.
inline Vec2 nearest_between(Vec2 from, Vec2 to, Vec2 place) {
  const Vec2 along = to - from;
  const float reach = dot(place - from, along);
  if (reach <= 0) return from;
  const float length_squared = norm_squared(along);
  return reach >= length_squared ? to : from + along * (reach / length_squared);
}

// How far from `from` towards `to` the other straight line crosses, from 0 to 1, or nothing if it doesn't.
inline std::optional<float> crossing(Vec2 from, Vec2 to, Vec2 other_from, Vec2 other_to) {
  const float turn = cross(to - from, other_to - other_from);
  if (turn == 0) return std::nullopt;
  const float share = cross(other_from - from, other_to - other_from) / turn;
  const float others_share = cross(other_from - from, to - from) / turn;
  const bool meet = share >= 0 && share <= 1 && others_share >= 0 && others_share <= 1;
  return meet ? std::optional(share) : std::nullopt;
}

inline float length_of(std::span<const Vec2> line) {
  double total_m = 0;
  for (std::size_t index = 1; index < line.size(); ++index) total_m += norm(line[index] - line[index - 1]);
  return static_cast<float>(total_m);
}

// The point this far along a line that has at least one point, or its end.
inline Vec2 point_along(std::span<const Vec2> line, float distance_m) {
  for (std::size_t index = 1; index < line.size(); ++index) {
    const Vec2 step = line[index] - line[index - 1];
    const float step_m = norm(step);
    if (distance_m < step_m) return line[index - 1] + step * (distance_m / step_m);
    distance_m -= step_m;
  }
  return line.back();
}

inline Vec2 middle_of(std::span<const Vec2> line) { return point_along(line, length_of(line) / 2); }

}  // namespace harborline
