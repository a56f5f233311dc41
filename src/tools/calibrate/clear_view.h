// Whether a place is in plain view, by a scene's boxes and the map's walls. It shares nothing with the
// judge's own account of sight, which it is used to check.
#pragma once

#include "city/city.h"
#include "model/report.h"
#include "model/scene.h"

namespace harborline::calibrate {

struct Eye {
  Vec2 place;
  Vec2 ahead;
  float range_m = 0;
  float fov_deg = 0;
};

Eye eye_of(const Plane& plane, const Report& report);

// Within its range and field of view, whatever is in the way, and not its own vehicle.
bool has_in_sector(const Eye& eye, const SceneObject& target);

// As catches are counted: at least four fifths visible, and within 50 m, or 40 m for a person.
bool sees_clearly(const City& city, const Eye& eye, const SceneObject& target,
                  std::span<const SceneObject> scene);

// From the edge of its box. Zero inside it.
float distance_from(const SceneObject& object, Vec2 place);

}  // namespace harborline::calibrate
