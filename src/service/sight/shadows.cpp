#include "sight/shadows.h"

#include <bit>
#include <span>

#include "base/vectorised.h"

namespace harborline::sight {
namespace {

// Margins for the errors in the places of a box and of the sensor.
constexpr float kWideM = 0.3F;
constexpr float kWiderM = 0.8F;
constexpr float kMostWidening = 20 * kBearingsPerDegree;
constexpr float kMostRound = 70 * kBearingsPerDegree;
// A box is tall if it has this share of the object's height.
constexpr float kTallShare = 0.75F;
constexpr float kVanM = 2;  // So is one over this height that stands above the sensor.
constexpr float kTallerM = 0.8F;
// The heights of the rows of rays, as shares of the object's.
constexpr float kLowerRow = 0.33F;
constexpr float kMiddleRow = 0.55F;
constexpr float kTopRow = 0.9F;

using Rays = std::uint32_t;  // One bit for each ray, spread evenly over an object's bearings.
constexpr int kRayCount = 32;
constexpr int kLeastOpenRays = 8;

// The rays between two bearings, counted from the object's first.
Rays rays_between(int from, int to, float rays_per_bearing) {
  const auto below = [&](int bearing) {
    const float rays =
        std::clamp(static_cast<float>(bearing) * rays_per_bearing + 0.5F, 0.0F, float{kRayCount});
    return (std::uint64_t{1} << static_cast<int>(rays)) - 1;
  };
  return static_cast<Rays>(below(to) & ~below(from));
}

using Block = Shadows::Block;
constexpr std::size_t kLanes = Shadows::kLanes;

// From -32768 to 32767.
constexpr int wrapped(int bearings) { return static_cast<int>(static_cast<unsigned>(bearings) << 16) >> 16; }

HARBORLINE_VECTORISED void project_all(std::span<Block> blocks) {
  for (Block& __restrict block : blocks) {
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const Vec2 centre{block.x[lane], block.y[lane]};
      const Vec2 axis{block.axis_x[lane], block.axis_y[lane]};
      const Vec2 side{-axis.y, axis.x};
      const Vec2 eye{-dot(centre, axis), -dot(centre, side)};
      const Vec2 gap{std::abs(eye.x) - block.half_length[lane], std::abs(eye.y) - block.half_width[lane]};
      const Vec2 along = axis * std::copysign(block.half_length[lane], eye.x);
      const Vec2 across = side * std::copysign(block.half_width[lane], eye.y);
      // Facing an end or a side, the sensor sees that alone. Otherwise it sees the diagonal.
      const Vec2 one = centre + along + across * (gap.x > 0 ? -1.0F : 1.0F);
      const Vec2 other = centre + across + along * (std::min(gap.x, -gap.y) > 0 ? 1.0F : -1.0F);
      const float swap = cross(one, other) < 0 ? 1.0F : 0.0F;
      const Vec2 right = one + (other - one) * swap;
      const Vec2 left = other + (one - other) * swap;
      const auto bearing = [](Vec2 way) { return static_cast<int>(turns_of(way.y, way.x) * 65536); };
      const float bearings_per_m = kBearingsPerRadian / (norm(centre) + 0.1F);
      const int first = bearing(right);
      const int span = std::min(std::max(((bearing(left) - first + 64) & 0xFFFF) - 64, 1), 32767);
      const int middle = wrapped(bearing(centre) - first);
      const auto wider =
          static_cast<int>(std::min((kWiderM + block.slack_m[lane]) * bearings_per_m, kMostWidening));
      const auto round = static_cast<int>(std::min(block.half_length[lane] * bearings_per_m, kMostRound)) &
                         -(block.half_width[lane] > 0);
      const int from = std::min(-wider, middle - round);
      block.right_x[lane] = right.x;
      block.right_y[lane] = right.y;
      block.left_x[lane] = left.x;
      block.left_y[lane] = left.y;
      block.near_m[lane] =
          norm({std::max(gap.x, 0.0F), std::max(gap.y, 0.0F)}) + (block.matter[lane] == 0 ? 1e6F : 0.0F);
      block.far_m[lane] = std::sqrt(std::max(norm_squared(right), norm_squared(left)));
      block.first[lane] = first;
      block.span[lane] = span;
      block.centre[lane] = middle;
      block.wide[lane] = static_cast<int>(std::min(kWideM * bearings_per_m, kMostWidening));
      block.wider[lane] = wider;
      block.round[lane] = round;
      block.shadow_first[lane] = first + from;
      block.shadow_span[lane] = std::max(span + wider, middle + round) - from;
    }
  }
}

// The box whose outline the rays cross.
struct Target {
  Vec2 right, left;
  float range_m, far_m, height_m, rays_per_bearing;
  int first, span;
};

// These go only into the expected shares.
enum InnerRule : std::uint8_t { kTallWide = kRuleCount, kPeopleAlone, kTallPeople, kInnerRuleCount };
using Hidden = std::array<Rays, kInnerRuleCount>;

// A bit for each box of the block that may be in the way.
std::uint32_t candidates(const Block& block, const Target& target) {
  static constexpr auto kBits = [] {
    Shadows::Lanes<std::uint32_t> bits{};
    for (std::size_t lane = 0; lane < kLanes; ++lane) bits[lane] = 1U << lane;
    return bits;
  }();
  std::uint32_t found = 0;
#pragma GCC unroll 1
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    const int apart = target.first - block.shadow_first[lane];
    const bool meets = ((apart & 0xFFFF) <= block.shadow_span[lane]) | ((-apart & 0xFFFF) <= target.span);
    found |= kBits[lane] & -static_cast<std::uint32_t>(meets & (block.near_m[lane] < target.far_m));
  }
  return found;
}

void shade(const Block& block, std::size_t lane, const Target& target, float sensor_height_m,
           Hidden& hidden) {
  const int span = block.span[lane];
  const int from =
      wrapped(block.first[lane] + span / 2 - target.first - target.span / 2) + target.span / 2 - span / 2;
  const int to = from + span;
  // One ray, through the middle of their common bearings, tells which of the two is in front.
  const auto through = static_cast<float>(std::clamp(from, 0, target.span) + std::clamp(to, 0, target.span));
  const Vec2 end =
      target.right + (target.left - target.right) * (through * target.rays_per_bearing / (2 * kRayCount));
  const Vec2 right{block.right_x[lane], block.right_y[lane]};
  const Vec2 left{block.left_x[lane], block.left_y[lane]};
  const float end_m = norm(end);
  const float slant = std::max(cross(end, left - right), 1e-3F);
  const float met_m = std::clamp(end_m * cross(right, left) / slant, block.near_m[lane],
                                 std::max(block.far_m[lane], block.near_m[lane]));
  const auto matter = static_cast<Matter>(block.matter[lane]);
  const bool tall =
      block.height_m[lane] > std::min(kTallShare * target.height_m, std::max(kVanM, sensor_height_m));
  const auto hide = [&](int rule, Rays rays, bool applies) {
    hidden[rule] |= rays & -static_cast<Rays>(applies);
  };
  if (matter == Matter::kVehicle && norm_squared({block.x[lane], block.y[lane]}) < square(target.range_m)) {
    const int centre = from + block.centre[lane];
    const Rays disc = rays_between(std::min(centre - block.round[lane], from),
                                   std::max(centre + block.round[lane], to), target.rays_per_bearing);
    hide(kRound, disc, true);
    hide(kTallRound, disc, tall);
  }
  if (met_m >= end_m) return;

  const auto widened = [&](int by) { return rays_between(from - by, to + by, target.rays_per_bearing); };
  if (matter == Matter::kPerson) {
    const Rays rays = widened(block.wide[lane]);
    hide(kPeople, rays, true);
    hide(kPeopleAlone, rays, true);
    hide(kTallPeople, rays, tall || block.height_m[lane] > sensor_height_m);
    return;
  }
  const Rays exact = widened(0);
  if (matter == Matter::kDoubtful) {
    hidden[kDoubtful] |= exact;
    return;
  }
  const float rise_m = block.height_m[lane] - sensor_height_m;
  const float levels_per_m = end_m / (std::max(met_m, 0.3F) * target.height_m);
  const float level = sensor_height_m / target.height_m + rise_m * levels_per_m;
  if (matter == Matter::kWall && level < kLowerRow) return;
  const Rays wide = widened(block.wide[lane]);
  const Rays wider = widened(block.wider[lane]);
  hide(kFlat, exact, true);
  hide(kFlatWide, wide, true);
  hide(kFlatWider, wider, true);
  hide(kRound, exact, true);
  hide(kTallRound, exact, tall);
  hide(kTallWide, wide, tall);
  hide(kTall, exact, tall);
  hide(kTallWider, wider, tall);
  hide(kAboveSensor, exact, rise_m > -0.1F);
  hide(kLowerThird, exact, level > kLowerRow);
  hide(kMiddle, exact, level > kMiddleRow);
  hide(kMiddleWider, wider, level > kMiddleRow);
  hide(kTop, exact, level > kTopRow);
  hide(kTopWider, wider, level > kTopRow);
  hide(kIfTaller, wide, level + kTallerM * levels_per_m > kMiddleRow);
  hide(kPeople, exact, true);
  hide(kWallsWider, wider, matter == Matter::kWall);
}

HARBORLINE_VECTORISED bool expose_one(std::span<const Block> blocks, std::size_t box, float sensor_height_m,
                                      const Optics& optics, Exposure& exposure) {
  const Block& own = blocks[box / kLanes];
  const std::size_t lane = box % kLanes;
  const Target target{{own.right_x[lane], own.right_y[lane]},
                      {own.left_x[lane], own.left_y[lane]},
                      norm({own.x[lane], own.y[lane]}),
                      own.far_m[lane],
                      own.height_m[lane],
                      kRayCount / static_cast<float>(own.span[lane]),
                      own.first[lane],
                      own.span[lane]};
  Hidden hidden{};
  // Walls are added last, and hide most.
  for (std::size_t index = blocks.size(); index-- > 0;) {
    const Block& block = blocks[index];
    for (std::uint32_t found = candidates(block, target) & ~(&block == &own ? 1U << lane : 0); found != 0;
         found &= found - 1)
      shade(block, std::countr_zero(found), target, sensor_height_m, hidden);
    if (std::popcount(hidden[kTall] & hidden[kTop]) > kRayCount - kLeastOpenRays) return false;
  }

  for (std::size_t rule = 0; rule < kRuleCount; ++rule)
    exposure.shares[rule] = static_cast<float>(std::popcount(~hidden[rule])) / kRayCount;
  const Rays central = rays_between(own.centre[lane] - target.span / 8, own.centre[lane] + target.span / 8,
                                    target.rays_per_bearing);
  const auto share_of = [](Rays among, Rays shaded) {
    return static_cast<float>(std::popcount(among & ~shaded)) /
           static_cast<float>(std::max(std::popcount(among), 1));
  };
  const auto expected = [&](Rays among, Rays tall, Rays flat) {
    const Rays surely = tall | hidden[kTop] | (optics.round_shadows ? hidden[kTallRound] : 0);
    const Rays if_blocked = surely | hidden[kMiddle] | hidden[kLowerThird] | hidden[kAboveSensor] |
                            (optics.people_hide ? hidden[kTallPeople] : 0);
    const Rays if_flat = if_blocked | flat | hidden[kDoubtful] | (optics.round_shadows ? hidden[kRound] : 0) |
                         (optics.people_hide ? hidden[kPeopleAlone] : 0);
    const float unblocked =
        std::lerp(share_of(among, surely), share_of(among, if_blocked), optics.blocking_hides);
    return std::lerp(unblocked, share_of(among, if_flat), optics.lower_hides);
  };
  exposure.expected = expected(~Rays{0}, hidden[kTallWide], hidden[kFlatWide]);
  exposure.expected_wider = expected(~Rays{0}, hidden[kTallWider], hidden[kFlatWider]);
  exposure.expected_centre = expected(central, hidden[kTallWide], hidden[kFlatWide]);
  exposure.people_centre = share_of(central, hidden[kPeopleAlone]);
  exposure.span_deg = static_cast<float>(target.span) / kBearingsPerDegree;
  return true;
}

}  // namespace

void Shadows::stand(float sensor_height_m) {
  sensor_height_m_ = sensor_height_m;
  count_ = 0;
}

void Shadows::add_wall(Vec2 from, Vec2 to, float height_m) {
  const float length_m = norm(to - from);
  if (length_m > 0)
    add({(from + to) * 0.5F,
         (to - from) * (1 / length_m),
         {length_m, 0, std::min(height_m, 1000.0F)},
         0,
         Matter::kWall});
}

void Shadows::project() {
  while (count_ % kLanes != 0) add({.axis = {1, 0}});
  project_all(std::span(blocks_).first(count_ / kLanes));
}

bool Shadows::expose(std::size_t box, const Optics& optics, Exposure& exposure) const {
  return expose_one(std::span(blocks_).first(count_ / kLanes), box, sensor_height_m_, optics, exposure);
}

}  // namespace harborline::sight
