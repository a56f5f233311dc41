#include "holdout/sight.h"

#include <algorithm>
#include <bit>

namespace harborline::holdout {
namespace {

constexpr int kRays = 8;
constexpr float kBuildingHeightM = 1000;

// One of 64 sectors, rising clockwise. They are uneven, which is harmless in a filter.
int sector_of(Vec2 direction) {
  const float slope = direction.y / (std::abs(direction.x) + std::abs(direction.y) + 1e-9F);
  return static_cast<int>((direction.x >= 0 ? 1 - slope : 3 + slope) * 16) % 64;
}

}  // namespace

Sight::Panel Sight::panel_between(Vec2 one, Vec2 other, float height_m) {
  if (cross(one, other) > 0) std::swap(one, other);
  const int first = sector_of(one);
  const int span = (sector_of(other) - first + 64) % 64;
  return {one, other, height_m, std::rotl(~std::uint64_t{0} >> (63 - span), first),
          (norm(one + other) - norm(one - other)) / 2};
}

Sight::Panel Sight::outline_of(const Body& body, Vec2 offset) {
  const Vec2 along = body.facing * (body.size.length / 2);
  const Vec2 across = right_of(body.facing) * (body.size.width / 2);
  Vec2 left = offset;
  Vec2 right = offset;
  for (const Vec2 corner :
       {offset + along + across, offset + along - across, offset - along + across, offset - along - across}) {
    if (cross(left, corner) > 0) left = corner;
    if (cross(right, corner) < 0) right = corner;
  }
  return panel_between(left, right, body.size.height);
}

bool Sight::in_field(Vec2 offset, float range_m) const {
  return range_m <= range_m_ && dot(offset, facing_) >= least_cosine_ * range_m - 1e-3F;
}

void Sight::look(std::span<const Body> bodies, int viewer, float elapsed_s, float range_m, float fov_deg) {
  eye_ = bodies[viewer].position_after(elapsed_s);
  facing_ = bodies[viewer].facing;
  eye_height_m_ = bodies[viewer].size.height + mount_m_;
  elapsed_s_ = elapsed_s;
  range_m_ = range_m;
  least_cosine_ = std::cos(fov_deg / 2 * kRadiansPerDegree);
  panels_.clear();
  sightings_.clear();
  std::vector<std::size_t> outlines;
  for (int index = 0; index < std::ssize(bodies); ++index) {
    const Vec2 offset = bodies[index].position_after(elapsed_s) - eye_;
    if (index == viewer || norm_squared(offset) > range_m * range_m) continue;
    if (const float distance = norm(offset); in_field(offset, distance)) {
      sightings_.push_back({index, offset, distance});
      outlines.push_back(panels_.size());
    }
    panels_.push_back(outline_of(bodies[index], offset));
  }
  add_walls();
  for (std::size_t index = 0; index < sightings_.size(); ++index)
    sightings_[index].visible = visible_share(panels_[outlines[index]]);
  std::ranges::sort(sightings_, {}, &Sighting::range_m);
}

void Sight::add_walls() {
  for (const auto& corners : town_.buildings) {
    const Vec2 middle = (corners[0] + corners[2]) * 0.5F;
    if (norm(middle - eye_) > range_m_ + norm(corners[0] - middle)) continue;
    for (std::size_t side = 0; side < corners.size(); ++side) {
      const Vec2 from = corners.at(side);
      const Vec2 to = corners.at((side + 1) % corners.size());
      const bool faces_eye = cross(to - from, eye_ - from) * cross(to - from, middle - from) < 0;
      if (faces_eye) panels_.push_back(panel_between(from - eye_, to - eye_, kBuildingHeightM));
    }
  }
}

Sighting Sight::sighting_of(const Body& imagined) const {
  const Vec2 offset = imagined.position_after(elapsed_s_) - eye_;
  const float distance = norm(offset);
  return {-1, offset, distance, in_field(offset, distance) ? visible_share(outline_of(imagined, offset)) : 0};
}

float Sight::visible_share(const Panel& outline) const {
  std::array<Vec2, kRays> aims;
  for (int ray = 0; ray < kRays; ++ray)
    aims.at(ray) = outline.left + (outline.right - outline.left) * ((static_cast<float>(ray) + 0.5F) / kRays);
  std::array<float, kRays> hidden_below_m{};
  // Few panels are in the way, and which ones can't be predicted, so they are gathered without a branch.
  const float farthest_m = std::max(norm(outline.left), norm(outline.right));
  in_the_way_.resize(panels_.size());
  std::size_t count = 0;
  for (const Panel& panel : panels_) {
    in_the_way_[count] = &panel;
    count += static_cast<std::size_t>(((panel.sectors & outline.sectors) != 0) &
                                      (panel.nearest_m <= farthest_m) & (&panel != &outline));
  }
  for (const Panel* obstacle : std::span(in_the_way_).first(count)) {
    const Panel& panel = *obstacle;
    for (int ray = 0; ray < kRays; ++ray) {
      const Vec2 aim = aims[ray];
      // The aim is this many times as far away as the panel.
      const float beyond = cross(aim, panel.right - panel.left) / (cross(panel.left, panel.right) - 1e-9F);
      const bool blocks = (cross(panel.left, aim) <= 0) & (cross(aim, panel.right) <= 0) & (beyond > 1);
      const float shadow_m = eye_height_m_ + (panel.height_m - eye_height_m_) * beyond;
      hidden_below_m[ray] = std::max(hidden_below_m[ray], blocks ? shadow_m : 0);
    }
  }
  float total = 0;
  for (const float hidden_m : hidden_below_m) {
    const float showing = std::max(0.0F, 1 - hidden_m / outline.height_m);
    total += rule_ == SightRule::kArea ? showing : static_cast<float>(showing > 0.5F);
  }
  return total / kRays;
}

}  // namespace harborline::holdout
