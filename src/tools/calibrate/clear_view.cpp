#include "calibrate/clear_view.h"

#include "model/footprint.h"

namespace harborline::calibrate {
namespace {

constexpr int kRays = 5;
// A box nearer than this to the sensor is its own vehicle's.
constexpr float kOwnBodyM = 0.5F;

bool crosses(Vec2 from, Vec2 to, Vec2 one, Vec2 other) {
  return cross(to - from, one - from) * cross(to - from, other - from) < 0 &&
         cross(other - one, from - one) * cross(other - one, to - one) < 0;
}

// A ray that passes through a box crosses one of its diagonals.
void add_diagonals(const SceneObject& object, std::vector<Wall>& walls) {
  const Vec2 axis = direction_of(object.heading_deg);
  const Vec2 along = axis * (object.size.length / 2);
  const Vec2 across = Vec2{axis.y, -axis.x} * (object.size.width / 2);
  for (const Vec2 corner : {along + across, along - across})
    walls.push_back({.from = object.position - corner, .to = object.position + corner});
}

}  // namespace

float distance_from(const SceneObject& object, Vec2 place) {
  return Footprint{object.position, direction_of(object.heading_deg), object.size}.distance_to(place);
}

Eye eye_of(const Plane& plane, const Report& report) {
  const Vec2 place = plane.to_plane(report.position);
  return {place, direction_of(report.heading().value_or(0) + plane.north_heading_deg(place)), report.range_m,
          report.fov_deg};
}

bool has_in_sector(const Eye& eye, const SceneObject& target) {
  const Vec2 line = target.position - eye.place;
  const float distance_m = norm(line);
  return distance_m <= eye.range_m &&
         dot(line, eye.ahead) >= distance_m * std::cos(eye.fov_deg / 2 * kRadiansPerDegree) - 0.01F &&
         distance_from(target, eye.place) >= kOwnBodyM;
}

bool sees_clearly(const City& city, const Eye& eye, const SceneObject& target,
                  std::span<const SceneObject> scene) {
  const Vec2 line = target.position - eye.place;
  const float distance_m = norm(line);
  if (distance_m > (target.kind == ObjectClass::kPedestrian ? 40.0F : 50.0F) || !has_in_sector(eye, target))
    return false;

  std::vector<Wall> walls;
  city.walls_near(eye.place + line * 0.5F, distance_m / 2 + target.size.length, walls);
  for (const SceneObject& other : scene) {
    const float reach_m = distance_m + other.size.length;
    if (other.id != target.id && other.status == Status::kVerified &&
        norm_squared(other.position - eye.place) < reach_m * reach_m &&
        distance_from(other, eye.place) >= kOwnBodyM && distance_from(target, other.position) > 0)
      add_diagonals(other, walls);
  }
  const Vec2 axis = direction_of(target.heading_deg);
  int blocked = 0;
  for (int ray = 0; ray < kRays; ++ray) {
    const float along = (static_cast<float>(ray) + 0.5F) / kRays - 0.5F;
    const Vec2 point = target.position + axis * (along * target.size.length);
    blocked += std::ranges::any_of(
        walls, [&](const Wall& wall) { return crosses(eye.place, point, wall.from, wall.to); });
  }
  return blocked <= 1;
}

}  // namespace harborline::calibrate
