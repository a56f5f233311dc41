#include "raycast/climate.h"

#include "base/ramp.h"

namespace harborline::raycast {
namespace {

// Banks are stripes, which roll across the town.
float thickness(Vec2 place, int frame) {
  return ramp(std::sin((place.x * 0.8F + place.y * 0.6F - 0.3F * static_cast<float>(frame)) / 30), -0.3F,
              0.3F);
}

}  // namespace

float Climate::strength(int frame) const {
  const float second = static_cast<float>(frame) * kStepS;
  return ramp(std::min(second - from_s, until_s - second), 0, onset_s);
}

float Climate::transmission(int frame, const Make& make, const Box& own, const Box& target) const {
  if (kind == kFine || make.physics == Physics::kRadar) return 1;
  const Vec2 offset = target.centre - own.centre;
  const bool is_camera = make.physics == Physics::kCamera;
  float depth = strength(frame) * norm(offset) / reach_m;
  if (kind == kFogBanks) {
    depth *=
        (thickness(own.centre + offset * 0.2F, frame) + thickness(own.centre + offset * 0.8F, frame)) / 2;
  } else if (kind == kNight) {
    depth *= !is_camera ? 0 : is_person(target.kind) ? 1 : 0.3F;
  } else if (kind == kLowSun) {
    depth *= ramp(dot(offset, direction_of(110)) / norm(offset), 0.8F, 0.95F) * (is_camera ? 1 : 0.4F);
  }
  return std::exp2(-depth * depth * depth * depth);
}

float Climate::felt_range_m(int frame, const Make& make, Vec2 place) const {
  const float felt = strength(frame) * (kind == kFogBanks ? thickness(place, frame) : 1);
  return kind > kFogBanks || make.physics == Physics::kRadar || felt == 0 ? INFINITY : reach_m / felt;
}

}  // namespace harborline::raycast
