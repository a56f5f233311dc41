#include "raycast/sight.h"

#include <algorithm>

#include "raycast/town.h"

namespace harborline::raycast {
namespace {

constexpr float kSkyM = 1000;

}  // namespace

Box box_of(const TrueObject& object) {
  return {object.id, object.kind, object.position, direction_of(object.heading_deg), object.size};
}

// Sectors are unequal, but rise anticlockwise and need no trigonometry.
int Sight::sector_of(Vec2 direction) {
  const float rise = direction.y / (std::abs(direction.x) + std::abs(direction.y) + 1e-9F);
  return static_cast<int>((direction.x < 0 ? 3 - rise : 1 + rise) * kSectors / 4) % kSectors;
}

void Sight::stand(const Box& own, std::span<const Box> boxes) {
  eye_ = own.centre;
  eye_height_m_ = own.size.height + make_.optics.mast_m;
  occluders_.clear();
  for (auto& sector : sectors_) sector.clear();
  walls_.clear();
  city_.walls_near(eye_, make_.range_m, walls_);
  for (const Wall& wall : walls_) {
    const Vec2 span = wall.to - wall.from;
    add({kBuilding,
         ObjectClass::kUnknown,
         wall.from + span * 0.5F,
         unit_of(span),
         {norm(span), 0.02F, kSkyM}});
  }
  for (const Box& box : boxes) {
    if (norm_squared(box.centre - eye_) > make_.range_m * make_.range_m || box.id == own.id) continue;
    if (make_.optics.people_occlude || !is_person(box.kind)) add(box);
  }
}

void Sight::add(const Box& box) {
  const Vec2 offset = box.centre - eye_;
  const Vec2 local{dot(box.axis, offset), cross(box.axis, offset)};
  const Vec2 half{box.size.length / 2, box.size.width / 2};
  const Vec2 low = local - half;
  const Vec2 high = local + half;
  const float nearest_m = norm({std::clamp(0.0F, low.x, high.x), std::clamp(0.0F, low.y, high.y)});
  if (nearest_m <= 0 || nearest_m > make_.range_m) return;
  Vec2 right = low;
  Vec2 left = low;
  for (const Vec2 corner : {high, Vec2{low.x, high.y}, Vec2{high.x, low.y}}) {
    if (cross(right, corner) < 0) right = corner;
    if (cross(left, corner) > 0) left = corner;
  }
  const auto sector_at = [&](Vec2 corner) {
    return sector_of(box.axis * corner.x - right_of(box.axis) * corner.y);
  };
  const int last = sector_at(left);
  for (int sector = sector_at(right);; sector = (sector + 1) % kSectors) {
    sectors_[sector].push_back(static_cast<std::uint16_t>(occluders_.size()));
    if (sector == last) break;
  }
  occluders_.push_back({box.id, box.axis, low, high, box.size.height, nearest_m});
}

// At the ray's end, all below this height is hidden by the occluder.
float Sight::shadow_height_m(const Occluder& occluder, Vec2 ray, float target_height_m) const {
  const float per_x = 1 / dot(occluder.axis, ray);
  const float per_y = 1 / cross(occluder.axis, ray);
  const Vec2 one{occluder.low.x * per_x, occluder.low.y * per_y};
  const Vec2 other{occluder.high.x * per_x, occluder.high.y * per_y};
  const float enters = std::max(std::min(one.x, other.x), std::min(one.y, other.y));
  const float leaves = std::min({std::max(one.x, other.x), std::max(one.y, other.y), 1.0F});
  if (enters > leaves || enters <= 0) return 0;
  const float above_eye_m = occluder.height_m - eye_height_m_;
  switch (make_.optics.occlusion) {
    case Occlusion::kSolid:
      return eye_height_m_ + above_eye_m / (above_eye_m > 0 ? enters : leaves);
    case Occlusion::kTallerThanTarget:
      return occluder.height_m > 0.8F * target_height_m ? kSkyM : 0;
    case Occlusion::kTallerThanSensor:
      return above_eye_m >= 0 || occluder.height_m > 1.3F * target_height_m ? kSkyM : 0;
    case Occlusion::kFlat:
      break;
  }
  return kSkyM;
}

View Sight::view_of(const Box& target) const {
  const Optics& optics = make_.optics;
  const Vec2 offset = target.centre - eye_;
  const Vec2 sideways = right_of(offset) * (1 / (norm(offset) + 1e-6F));
  // The columns stand on the diagonal that spans the outline, so each lies within the box.
  const Vec2 flank = right_of(target.axis);
  const Vec2 diagonal = target.axis * std::copysign(target.size.length / 2, dot(target.axis, sideways)) +
                        flank * std::copysign(target.size.width / 2, dot(flank, sideways));
  View view;
  int visible = 0;
  for (const float column : optics.columns) {
    const Vec2 ray = offset + diagonal * column;
    const float length_m = norm(ray);
    float shadow_m = optics.rows.front() * target.size.height;
    for (const std::uint16_t index : sectors_[sector_of(ray)]) {
      const Occluder& occluder = occluders_[index];
      if (occluder.nearest_m > length_m || occluder.id == target.id) continue;
      const float height_m = shadow_height_m(occluder, ray, target.size.height);
      if (height_m <= shadow_m) continue;
      shadow_m = height_m;
      view.occluder = occluder.id;
      if (shadow_m > target.size.height) break;
    }
    for (const float row : optics.rows) visible += row * target.size.height >= shadow_m ? 1 : 0;
  }
  view.share = static_cast<float>(visible) / static_cast<float>(optics.columns.size() * optics.rows.size());
  return view;
}

}  // namespace harborline::raycast
