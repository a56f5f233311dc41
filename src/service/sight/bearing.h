// Bearings without libm, which is slow here and may round differently from one processor to the next.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/geometry.h"

namespace harborline::sight {

// Anticlockwise from east, in 65,536ths of a turn, so that it wraps as angles do.
using Bearing = std::uint16_t;
inline constexpr float kBearingsPerRadian = 32768 / std::numbers::pi_v<float>;
inline constexpr float kBearingsPerDegree = 65536.0F / 360;

// To within 0.1 degrees.
inline Bearing bearing_of(Vec2 way) {
  const float east = std::abs(way.x);
  const float north = std::abs(way.y);
  const float ratio = std::min(east, north) / (std::max(east, north) + 1e-12F);
  const float octant = ratio * (0.125F + (1 - ratio) * (0.03895F + 0.01055F * ratio));
  const float quadrant = north > east ? 0.25F - octant : octant;
  const float turns = std::copysign(way.x < 0 ? 0.5F - quadrant : quadrant, way.y);
  return static_cast<Bearing>(static_cast<int>(turns * 65536));
}

// How far anticlockwise `to` lies from `from`, within half a turn either way.
constexpr int turn_between(Bearing from, Bearing to) { return static_cast<std::int16_t>(to - from); }

}  // namespace harborline::sight
