// Places and dates as the standard messages give them, and short steps between places.
#pragma once

#include <cstdint>

#include "base/geometry.h"
#include "base/time.h"

namespace harborline::v2x {

// In 1e-7 degrees. Throws Error for the values that mean unavailable.
LatLon place_at(std::int32_t lat, std::int32_t lon);
std::int32_t in_steps(double degrees);

// Of the dates that are a whole number of periods from an early one.
constexpr WallTime nearest_date(WallTime early, Duration period, WallTime to) {
  return early + (to - early + period / 2) / period * period;
}

LatLon displaced(LatLon place, Vec2 by_m);
Vec2 step_between(LatLon from, LatLon to);

}  // namespace harborline::v2x
