#include "sim/sight.h"

#include <bit>
#include <numeric>

#include "base/masks.h"

namespace harborline::sim {
namespace {

constexpr int kBearings = Sight::kBearings;
constexpr float kAboveRoofM = 0.25F;
// A body whose centre is this much farther than another may still hide it.
constexpr float kLongestHalfM = 9;
constexpr float kGroundSlope = -100;

// Bearings run anticlockwise round the diamond |x| + |y| = 1, which orders directions with no arctangent.
float bearing_of(Vec2 offset) {
  const float rise = offset.y / (std::abs(offset.x) + std::abs(offset.y) + 1e-9F);
  return choose(mask_if(offset.x >= 0), 1 + rise, 3 - rise) * (kBearings / 4.0F);
}

int next_ray(Vec2 offset) { return (static_cast<int>(bearing_of(offset)) + 1) % kBearings; }

struct Rays {
  Rays() {
    for (int bearing = 0; bearing < kBearings; ++bearing) {
      const float quarters = static_cast<float>(bearing) / (kBearings / 4.0F);
      const float rise = quarters < 2 ? quarters - 1 : 3 - quarters;
      const Vec2 ray{(quarters < 2 ? 1.0F : -1.0F) * (1 - std::abs(rise)), rise};
      x[bearing] = ray.x / norm(ray);
      y[bearing] = ray.y / norm(ray);
    }
  }

  std::array<float, kBearings> x{};
  std::array<float, kBearings> y{};
};

// The rays that pass anticlockwise of one offset and clockwise of another: at least one.
Fan fan_between(Vec2 from, Vec2 to) {
  const int begin = next_ray(from);
  const int rays = (next_ray(to) - begin + kBearings) % kBearings;
  // Less than half a turn is asked for, so more means that rounding has swapped two equal bearings.
  return {begin, begin + choose(mask_if(rays == 0) | mask_if(rays > kBearings * 3 / 4), 1, rays)};
}

void for_each_run(Fan fan, auto&& visit) {
  visit(fan.begin, std::min(fan.end, kBearings));
  if (fan.end > kBearings) visit(0, fan.end - kBearings);
}

Fan fan_of(const Body& body, Vec2 offset) {
  const Vec2 along = body.facing * (body.size.length / 2);
  const Vec2 across = right_of(body.facing) * (body.size.width / 2);
  Vec2 first = offset;
  Vec2 last = offset;
  for (const Vec2 corner :
       {offset + along + across, offset + along - across, offset - along + across, offset - along - across}) {
    const Mask earlier = mask_if(cross(first, corner) < 0);
    const Mask later = mask_if(cross(last, corner) > 0);
    first = {choose(earlier, corner.x, first.x), choose(earlier, corner.y, first.y)};
    last = {choose(later, corner.x, last.x), choose(later, corner.y, last.y)};
  }
  return fan_between(first, last);
}

}  // namespace

std::span<const Sighting> Sight::survey(const Snapshot& snapshot, const Body& viewer, float range_m) {
  gather(snapshot, viewer, range_m, kNoBody);
  sweep(viewer, range_m);
  return sightings_;
}

float Sight::visible_share(const Snapshot& snapshot, const Body& viewer, const Body& target) {
  const float range_m = norm(target.position - viewer.position) + kLongestHalfM;
  gather(snapshot, viewer, range_m, target.id);
  add(target, viewer);
  sweep(viewer, range_m);
  return std::ranges::find(sightings_, &target, &Sighting::body)->visible;
}

bool Sight::behind_wall(Vec2 offset) const { return wall_nearness_[next_ray(offset)] * norm(offset) > 1; }

void Sight::gather(const Snapshot& snapshot, const Body& viewer, float range_m, BodyId except) {
  near_.clear();
  order_.clear();
  snapshot.for_each_near(viewer.position, range_m, [&](const Body& body) {
    if (body.id != viewer.id && body.id != except) add(body, viewer);
  });
}

void Sight::add(const Body& body, const Body& viewer) {
  // Floats that aren't negative sort as their bits do.
  order_.push_back(std::uint64_t{std::bit_cast<std::uint32_t>(gap_to(body, viewer.position))} << 32 |
                   near_.size());
  near_.push_back(&body);
}

void Sight::sweep(const Body& viewer, float range_m) {
  wall_nearness_.fill(0);
  walls_.clear();
  city_.walls_near(viewer.position, range_m, walls_);
  for (const Wall& wall : walls_) raise_wall(wall.from - viewer.position, wall.to - viewer.position);

  skyline_.fill(kGroundSlope);
  sort_by_gap(range_m);
  // In a loop of their own, the fans' divisions overlap.
  fans_.clear();
  for (const Body* body : near_) fans_.push_back(fan_of(*body, body->position - viewer.position));
  sightings_.clear();
  for (const std::uint64_t entry : order_) {
    const auto index = static_cast<std::uint32_t>(entry);
    const Body& body = *near_[index];
    const auto gap_m = std::bit_cast<float>(static_cast<std::uint32_t>(entry >> 32));
    // Traces have bodies that overlap, and one that holds the viewer hides nothing.
    sightings_.push_back({&body, norm(body.position - viewer.position),
                          gap_m > 0 ? raise_body(body, fans_[index], viewer, gap_m) : 1});
  }
}

// Bodies lie evenly enough that a count by rings leaves each among a few.
void Sight::sort_by_gap(float range_m) {
  const std::size_t rings = order_.size();
  const float rings_per_m = static_cast<float>(rings) / std::max(range_m, 1.0F);
  const auto ring_of = [&](std::uint64_t entry) {
    const auto gap_m = std::bit_cast<float>(static_cast<std::uint32_t>(entry >> 32));
    return std::min(static_cast<std::size_t>(static_cast<int>(gap_m * rings_per_m)), rings - 1);
  };
  ring_starts_.assign(rings + 1, 0);
  for (const std::uint64_t entry : order_) ++ring_starts_[ring_of(entry) + 1];
  std::partial_sum(ring_starts_.begin(), ring_starts_.end(), ring_starts_.begin());
  unsorted_ = order_;
  for (const std::uint64_t entry : unsorted_) order_[ring_starts_[ring_of(entry)]++] = entry;
  for (auto next = order_.begin(); next != order_.end(); ++next) {
    for (auto at = next; at != order_.begin() && at[-1] > *at; --at) std::iter_swap(at - 1, at);
  }
}

void Sight::raise_wall(Vec2 from, Vec2 to) {
  static const Rays rays;
  if (cross(from, to) < 0) std::swap(from, to);
  const float area = cross(from, to);
  if (area < 1e-3F) return;
  // A ray r meets the wall's line at the distance d for which 1 / d = r x (to - from) / (from x to).
  const Vec2 scaled = (to - from) * (1 / area);
  const float limit = 1 / std::max(0.1F, std::min(norm(from), norm(to)) - norm(to - from));
  for_each_run(fan_between(from, to), [&](int begin, int end) {
#pragma omp simd
    for (int ray = begin; ray < end; ++ray) {
      const float nearness = rays.x[ray] * scaled.y - rays.y[ray] * scaled.x;
      const float bounded = nearness < limit ? nearness : limit;
      wall_nearness_[ray] = bounded > wall_nearness_[ray] ? bounded : wall_nearness_[ray];
    }
  });
}

// Returns the body's visible share, and adds it to the skyline.
float Sight::raise_body(const Body& body, Fan fan, const Body& viewer, float gap_m) {
  const Vec2 offset = body.position - viewer.position;
  const float above_eye_m = body.size.height - viewer.size.height - kAboveRoofM;
  // A roof below the eye hides what lies under its far edge.
  const float top_slope = above_eye_m / (above_eye_m > 0 ? gap_m : 2 * norm(offset) - gap_m);
  const float top_share = above_eye_m / body.size.height;
  const float share_per_slope = gap_m / body.size.height;
  const float nearness = 1 / gap_m;
  float total = 0;
  for_each_run(fan, [&](int begin, int end) {
    float sum = 0;
#pragma omp simd reduction(+ : sum)
    for (int ray = begin; ray < end; ++ray) {
      const float slope = skyline_[ray];
      float share = top_share - slope * share_per_slope;
      share = share > 0 ? share : 0;
      share = share < 1 ? share : 1;
      sum += wall_nearness_[ray] < nearness ? share : 0;
      skyline_[ray] = top_slope > slope ? top_slope : slope;
    }
    total += sum;
  });
  return total / static_cast<float>(fan.end - fan.begin);
}

}  // namespace harborline::sim
