// The rays at one box: what they meet, and how much of it they leave in view. All is inline, so that it is
// compiled for each width of vector. A loop that is kept from unrolling would otherwise not be vectorised.
#pragma once

#include <bit>

#include "base/ids.h"
#include "fusion/compass.h"
#include "fusion/shadows.h"

namespace harborline::fusion::rays {

// The shares between which a view tests one of the optics.
inline constexpr float kPlainShare = 0.9F;
inline constexpr float kHiddenShare = 0.55F;

inline constexpr int kRays = 16;
inline constexpr int kLeastOpenRays = 5;  // With fewer, the box is hidden by every account.
inline constexpr float kOvershootM = 0.01F;
inline constexpr int kWhole = 256;

// What a ray has met.
enum Met : std::int32_t { kBox = 1, kWide = 2, kPerson = 4, kTallBox = 8, kTallWide = 16, kTallPerson = 32 };
inline constexpr int kTallShift = 3;

struct alignas(64) Rays {
  template <class T>
  using Lanes = std::array<T, kRays>;

  Lanes<float> x, y, length_m;
  Lanes<std::int32_t> angle;  // Each ray's share of the outline as the sensor sees it, unscaled.
  Lanes<std::int32_t> met;
  Lanes<std::int32_t> level;  // Up to which the box is hidden, in kWhole of its height.
};

struct Occluder {
  float x, y, axis_x, axis_y, half_length, half_width, radius;
  float rise_m;   // Of its top above the sensor.
  float reach_m;  // It stops a ray this far off, even one that has already arrived.
  std::int32_t if_hit, if_near;
};

// Where a ray ends, as a share of the diagonal.
constexpr float share_of(int ray) { return static_cast<float>(2 * ray + 1) / kRays - 1; }

inline void aim(Rays& __restrict rays, Vec2 centre, Vec2 diagonal) {
  const float range_m = norm(centre);
  for (int ray = 0; ray < kRays; ++ray) {
    const Vec2 end = centre + diagonal * share_of(ray);
    rays.length_m[ray] = norm(end) + kOvershootM;
    const float per_m = 1 / rays.length_m[ray];
    rays.x[ray] = end.x * per_m;
    rays.y[ray] = end.y * per_m;
    rays.angle[ray] = 1 + static_cast<std::int32_t>(std::min(square(range_m * per_m), 16.0F) * kWhole);
    rays.met[ray] = rays.level[ray] = 0;
  }
}

// Positive floats are in the order of their bits, and whole numbers are quicker to compare.
inline float clamp_positive(float value, float low, float high) {
  const auto bits = [](float number) { return std::bit_cast<std::int32_t>(number); };
  return std::bit_cast<float>(std::min(std::max(bits(value), bits(low)), bits(high)));
}

inline void shade(Rays& __restrict rays, const Occluder occluder, float sensor_height_m, float levels_per_m) {
  const Vec2 centre{occluder.x, occluder.y};
  const Vec2 axis{occluder.axis_x, occluder.axis_y};
  const float along = dot(centre, axis);
  const float across = cross(centre, axis);
  for (int ray = 0; ray < kRays; ++ray) {
    const Vec2 way{rays.x[ray], rays.y[ray]};
    const float per_along = 1 / (dot(way, axis) + 1e-9F);
    const float per_across = 1 / (cross(way, axis) + 1e-9F);
    const float length = std::abs(occluder.half_length * per_along);
    const float width = std::abs(occluder.half_width * per_across);
    const float enters = std::max(along * per_along - length, across * per_across - width);
    const float leaves = std::min(along * per_along + length, across * per_across + width);
    const std::int32_t hit =
        -((enters <= leaves) & (leaves > 0) & (enters < std::max(rays.length_m[ray], occluder.reach_m)));
    const std::int32_t near = -((std::abs(cross(way, centre)) < occluder.radius) & (dot(way, centre) > 0));
    rays.met[ray] |= (hit & occluder.if_hit) | (near & occluder.if_near);

    // A box hides most at its near edge if it stands above the sensor, and at its far edge if below.
    const float edge_m = clamp_positive(occluder.rise_m > 0 ? enters : leaves, 0.3F, rays.length_m[ray]);
    const float level = (sensor_height_m + occluder.rise_m * rays.length_m[ray] / edge_m) * levels_per_m;
    rays.level[ray] = std::max(rays.level[ray], std::min(static_cast<std::int32_t>(level), kWhole) & hit);
  }
}

// Whether enough rays have yet met nothing that surely stops them.
inline bool may_show(const Rays& rays) {
  int open = 0;
#pragma GCC unroll 1
  for (int ray = 0; ray < kRays; ++ray)
    open += ((rays.met[ray] & kTallBox) == 0) | (rays.level[ray] < kWhole / 2);
  return open >= kLeastOpenRays;
}

// The accounts by which a box may show. Each names the things that hide a ray, however low they are.
enum Account : std::uint8_t {
  kFlat,
  kAbove,
  kRoomy,
  kWideShadows,
  kPeopleAlone,
  kNoPeople,
  kTallWideShadows,
  kTallPeople,
  kAccounts
};
using ByAccount [[gnu::vector_size(kAccounts * sizeof(std::int32_t))]] = std::int32_t;

struct Accounts {
  explicit Accounts(Optics optics) {
    const std::int32_t wide = optics.wide_shadows ? kWide : 0;
    const std::int32_t all = kBox | wide | (optics.people_hide ? kPerson : 0);
    stops = ByAccount{all,          all << kTallShift, kBox | kWide | kPerson,
                      kBox | kWide, kBox | kPerson,    kBox | wide,
                      kTallWide,    kTallPerson};
    solid_stops = wide << kTallShift;
  }

  alignas(sizeof(ByAccount)) ByAccount stops;
  std::int32_t solid_stops;  // Other things hide a ray only up to its level.
};

// A sensor may count an outline by its length or by its angle, so this takes the lesser. The first two are in
// kWhole.
inline float share_shown(std::int32_t by_length, std::int32_t by_angle, std::int32_t angle) {
  return std::min(static_cast<float>(by_length) / kRays,
                  static_cast<float>(by_angle) / static_cast<float>(angle)) /
         kWhole;
}

inline void sum_up(const Rays& rays, const Accounts& accounts, Exposure& out) {
  constexpr int kOneAngle = 2 * kRays;  // A sum has the count of its rays below this, and their angle above.
  Rays::Lanes<std::int32_t> weights;
  std::int32_t by_length = 0;
  std::int32_t by_angle = 0;
  std::int32_t angle = 0;
#pragma GCC unroll 1
  for (int ray = 0; ray < kRays; ++ray) {
    const std::int32_t shown = (kWhole - rays.level[ray]) & -((rays.met[ray] & accounts.solid_stops) == 0);
    by_length += shown;
    by_angle += shown * rays.angle[ray];
    angle += rays.angle[ray];
    weights[ray] = rays.angle[ray] * kOneAngle + 1;
  }
  ByAccount sums{};
  for (int ray = 0; ray < kRays; ++ray) sums += (((rays.met[ray] & accounts.stops) - 1) >> 31) & weights[ray];
  const ByAccount lengths = (sums & (kOneAngle - 1)) * kWhole;
  const ByAccount angles = sums / kOneAngle * kWhole;
  std::array<float, kAccounts> shares;
#pragma GCC unroll 1
  for (int account = 0; account < kAccounts; ++account)
    shares[account] = share_shown(lengths[account], angles[account], angle);

  const auto tests = [&](Account with, Account without, Account tall) {
    return (shares[with] < kHiddenShare) & (shares[without] > kPlainShare) & (shares[tall] < kHiddenShare);
  };
  out.flat = shares[kFlat];
  out.solid = share_shown(by_length, by_angle, angle);
  out.above = shares[kAbove];
  out.roomy = (shares[kFlat] == 1) & (shares[kRoomy] > kPlainShare);
  out.test = static_cast<Exposure::Test>(
      std::max(tests(kWideShadows, kPeopleAlone, kTallWideShadows) * raw(Exposure::Test::kWideShadows),
               tests(kPeopleAlone, kNoPeople, kTallPeople) * raw(Exposure::Test::kPeopleHide)));
}

}  // namespace harborline::fusion::rays
