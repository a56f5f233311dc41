#pragma once

#include "base/compass.h"

namespace harborline::sight {

// Anticlockwise from east, in 65,536ths of a turn, so that it wraps as angles do.
using Bearing = std::uint16_t;
inline constexpr float kBearingsPerRadian = 32768 / std::numbers::pi_v<float>;
inline constexpr float kBearingsPerDegree = 65536.0F / 360;

inline Bearing bearing_of(Vec2 way) {
  return static_cast<Bearing>(static_cast<int>(turns_of(way.y, way.x) * 65536));
}

// How far anticlockwise `to` lies from `from`, within half a turn either way.
constexpr int turn_between(Bearing from, Bearing to) { return static_cast<std::int16_t>(to - from); }

}  // namespace harborline::sight
