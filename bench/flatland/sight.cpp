#include "flatland/sight.h"

namespace harborline::flatland {
namespace {

constexpr float kShowsOverM = 0.5F;  // How much taller than its occluder a body must be to show.

// Rises with the angle and needs no trigonometry: the way round the diamond |x| + |y| = 1, in `count` steps.
int bearing_of(Vec2 offset, int count) {
  const float east = offset.x / (std::abs(offset.x) + std::abs(offset.y) + 1e-6F);
  return static_cast<int>((2 - std::copysign(1 + east, offset.y)) * (count / 4.0F));
}

int unwrapped(int bearing, int about, int count) {
  return about + ((bearing - about + count / 2) & (count - 1)) - count / 2;
}

}  // namespace

Sight::Sight(const Town& town, const Make& make)
    : buildings_(town.buildings), optics_(make.optics), range_m_(make.range_m) {
  for (int bearing = 0; bearing < kBearings; ++bearing) {
    const float way = 2 - (bearing + 0.5F) * 4 / kBearings;
    const float east = std::abs(way) - 1;
    const Vec2 ray{east, std::copysign(1 - std::abs(east), way)};
    inverse_rays_[bearing] = {norm(ray) / ray.x, norm(ray) / ray.y};
  }
}

void Sight::shade_buildings(Vec2 eye) {
  wall_m_.fill(1e6F);
  for (const Block& block : buildings_) {
    const Vec2 low = block.low - eye;
    const Vec2 high = block.high - eye;
    const Vec2 nearest{std::clamp(0.0F, low.x, high.x), std::clamp(0.0F, low.y, high.y)};
    if (norm(nearest) > range_m_ || nearest == Vec2{}) continue;
    // Its corners are all within a quarter turn of its nearest point.
    const auto at = [about = bearing_of(nearest, kBearings)](Vec2 corner) {
      return unwrapped(bearing_of(corner, kBearings), about, kBearings);
    };
    const auto [first, last] = std::minmax({at(low), at(high), at({low.x, high.y}), at({high.x, low.y})});
    for (int way = first - 1; way <= last + 1; ++way) {
      const int bearing = way & (kBearings - 1);
      const Vec2 inverse = inverse_rays_[bearing];
      const Vec2 a{low.x * inverse.x, low.y * inverse.y};
      const Vec2 b{high.x * inverse.x, high.y * inverse.y};
      const float enters_m = std::max(std::min(a.x, b.x), std::min(a.y, b.y));
      const float leaves_m = std::min(std::max(a.x, b.x), std::max(a.y, b.y));
      const float hit_m = std::min(enters_m, leaves_m - enters_m) > 0 ? enters_m : 1e6F;
      wall_m_[bearing] = std::min(wall_m_[bearing], hit_m);
    }
  }
}

Sight::Outline Sight::outline_of(const Body& body, Vec2 offset, float distance_m) const {
  const int centre = bearing_of(offset, kBearings);
  const auto at = [&](Vec2 point) {
    return unwrapped(bearing_of(offset + point, kBearings), centre, kBearings);
  };
  if (optics_.discs) {
    const float radius_m = std::lerp(body.size.width, body.size.length, optics_.disc_length_share) / 2;
    const Vec2 side = right_of(offset) * (radius_m / std::max(distance_m, 0.1F));
    return {centre, at(side), at(side * 0.5F), at(side * -0.5F), at(side * -1)};
  }
  const Vec2 front = body.facing * (body.size.length / 2);
  const Vec2 side = right_of(body.facing) * (body.size.width / 2);
  return {centre, at(front + side), at(front - side), at(side - front), at((front + side) * -1)};
}

void Sight::measure_and_shade(const Body& body, Vec2 offset, Sighting& sighting) {
  const Outline outline = outline_of(body, offset, sighting.distance_m);
  const auto [first, last] = std::ranges::minmax(outline);
  const float near_m = sighting.distance_m - std::abs(dot(body.facing, offset)) /
                                                 (sighting.distance_m + 0.01F) * body.size.length / 2;
  const float clears_m = optics_.heights ? std::max(0.0F, body.size.height - kShowsOverM) : 0;
  int tried = 0;
  int open = 0;
  const auto sample = [&](int bearing) {
    bearing &= kBearings - 1;
    ++tried;
    if (wall_m_[bearing] < near_m)
      sighting.occluder = kBuilding;
    else if (shadow_height_m_[bearing] > clears_m)
      sighting.occluder = shadow_of_[bearing];
    else
      ++open;
  };
  if (optics_.measure == Measure::kAngularShare) {
    for (int bearing = first; bearing <= last; ++bearing) sample(bearing);
  } else if (optics_.measure == Measure::kSamplePoints) {
    std::ranges::for_each(outline, sample);
  } else {
    sample(outline[0]);
  }
  sighting.share = static_cast<float>(open) / tried;
  if (body.nature != Nature::kReal || (body.kind == ObjectClass::kPedestrian && !optics_.pedestrians_occlude))
    return;
  for (int bearing = first; bearing <= last; ++bearing) {
    const int wrapped = bearing & (kBearings - 1);
    if (shadow_height_m_[wrapped] >= body.size.height) continue;
    shadow_height_m_[wrapped] = body.size.height;
    shadow_of_[wrapped] = sighting.body;
  }
}

void Sight::look(std::span<const Body> bodies, int viewer, float fov_deg, std::vector<Sighting>& out) {
  const Body& self = bodies[viewer];
  order_.clear();
  for (int i = 0; i < std::ssize(bodies); ++i) {
    const float squared = norm_squared(bodies[i].position - self.position);
    if (squared > range_m_ * range_m_ || i == viewer || bodies[i].nature == Nature::kAbsent) continue;
    // Centimetres, then the body.
    order_.push_back(static_cast<std::uint32_t>(std::sqrt(squared) * 100) << 16 | i);
  }
  std::ranges::sort(order_);
  shade_buildings(self.position);
  shadow_height_m_.fill(0);
  const float least_cosine = fov_deg < 360 ? std::cos(fov_deg / 2 * kRadiansPerDegree) : -2;
  out.clear();
  for (const std::uint32_t key : order_) {
    Sighting sighting{static_cast<int>(key & 0xFFFF), static_cast<float>(key >> 16) / 100};
    const Vec2 offset = bodies[sighting.body].position - self.position;
    measure_and_shade(bodies[sighting.body], offset, sighting);
    if (dot(offset, self.facing) < least_cosine * sighting.distance_m) {
      sighting.share = 0;
      sighting.occluder = kOutOfView;
    }
    out.push_back(sighting);
  }
}

}  // namespace harborline::flatland
