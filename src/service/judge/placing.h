// How well a make places things. A camera is unsure of the range, and a radar of the bearing, so the error
// that a make has on one axis beyond the other's grows with the range. Offsets are from the sensor.
#pragma once

#include "judge/rule_parameters.h"

namespace harborline::judge {

// Far and long objects are placed worse. It is 1 for a car at 30 m.
inline float error_growth(float range_m, float length_m) {
  return (0.8F + range_m / 150) * (0.87F + length_m / 35);
}

// In the direction of the error.
float variance_of(Vec2 error, Vec2 offset, float growth, Family family, const Rates& rates);

// The axis on which a sighting is least sure. Its length is the share of a distance along it that says
// nothing.
Vec2 blur_of(Vec2 offset, const Rates& rates);

// From 0 to 1, as a place is far enough off for an honest sighting to be out of place there for long.
float farness_of(Vec2 offset, bool may_be_misplaced, const Rates& rates);

}  // namespace harborline::judge
