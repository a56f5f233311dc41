#include "sight/reach.h"

#include <vector>

namespace harborline::sight {
namespace {

// A sighting shows a wider field of view only if all of its box lies this far outside the claimed one.
constexpr float kSeenPastDeg = 8;
// A vehicle that sees this far round sees all round. Otherwise nothing would make it answer for what is
// straight behind it.
constexpr float kBehindDeg = 125;

// Of a precedent. Faster follows fog sooner, and lets a liar shed its range.
constexpr float kFadeMps = 2;
constexpr float kLongestClaimM = 80;  // That is remembered, so that any fades, and can be stored.
constexpr float kFadeDegPerS = 4;
constexpr float kRoomFadePerS = 0.0005F;
// No sender has room for fewer objects.
constexpr float kShortestFullList = 10;
// Sensors that see far ahead and far behind may leave a wider gap than this to each side.
constexpr float kWidestGapDeg = 100;
// One whose claim is belied has no such excuse. It may still see far in only one direction.
constexpr float kWidestBeliedGapDeg = 220;
// A claim of less than these is of no use on a road.
constexpr float kShortestRangeM = 10;
constexpr float kNarrowestFieldDeg = 30;
// A sighting this near to abeam, and this many times as far off as it claims to see, belies a claim.
constexpr float kAbeamDeg = 35;
constexpr float kBelyingRanges = 2;

// A blind circle's radius, in heights of its sensor, and its greatest.
constexpr float kBlindHeights = 2;
constexpr float kWidestBlindM = 16;
// A sighting shows that a place is seen once it has stood there for a few of these, since a tracker may carry
// an object on for a moment.
constexpr float kShownAfterS = 1;
constexpr float kInwardFadeMps = 0.02F;
constexpr float kInwardMarginM = 0.2F;

constexpr float kLapseSteps = 4;  // In a metre and in a second.

struct SecondGreatest {
  float first = 0;
  float second = 0;

  void add(float value) {
    second = std::max(second, std::min(first, value));
    first = std::max(first, value);
  }
};

float degrees_off(Bearing ahead, Vec2 offset) {
  return static_cast<float>(std::abs(turn_between(ahead, bearing_of(offset)))) / kBearingsPerDegree;
}

// The narrowest field that holds every confirmed sighting.
Reach field_seen(std::span<const Listed> listed) {
  std::vector<Bearing> bearings;
  for (const Listed& object : listed) {
    if (object.confirmed) bearings.push_back(bearing_of(object.offset));
  }
  std::ranges::sort(bearings);
  Reach seen{.half_fov_deg = bearings.size() < 2 ? 0.0F : 180.0F};
  for (std::size_t index = 0; index < bearings.size(); ++index) {
    const Bearing first = bearings[(index + 1) % bearings.size()];
    const int half = static_cast<Bearing>(bearings[index] - first) / 2;
    const float half_deg = static_cast<float>(half) / kBearingsPerDegree;
    if (half_deg < seen.half_fov_deg)
      seen = {.ahead = static_cast<Bearing>(first + half), .half_fov_deg = half_deg};
  }
  return seen;
}

bool is_belied(const Reach& reach, std::span<const Listed> listed) {
  if (reach.claimed_m < kShortestRangeM || 2 * reach.claimed_half_deg < kNarrowestFieldDeg) return true;
  return reach.symmetric && std::ranges::any_of(listed, [&](const Listed& object) {
           return object.confirmed &&
                  norm_squared(object.offset) > square(kBelyingRanges * reach.claimed_m) &&
                  std::abs(degrees_off(reach.ahead, object.offset) - 90) < kAbeamDeg;
         });
}

}  // namespace

std::string packed(const Lapses& lapses) {
  std::string bytes;
  for (std::size_t kind = 0; kind < lapses.size(); ++kind) {
    if (lapses[kind].left_s <= 0) continue;
    for (const float value : {static_cast<float>(kind), lapses[kind].from_m * kLapseSteps,
                              std::ceil(lapses[kind].left_s * kLapseSteps)})
      bytes.push_back(static_cast<char>(static_cast<std::uint8_t>(std::min(value, 255.0F))));
  }
  return bytes;
}

Lapses lapses_in(std::string_view bytes) {
  Lapses lapses;
  for (; bytes.size() >= 3; bytes.remove_prefix(3)) {
    const auto at = [&](std::size_t index) { return static_cast<std::uint8_t>(bytes[index]); };
    if (at(0) < lapses.size())
      lapses[at(0)] = {static_cast<float>(at(1)) / kLapseSteps, static_cast<float>(at(2)) / kLapseSteps};
  }
  return lapses;
}

float Reach::inside_deg(Vec2 offset) const {
  return half_fov_deg >= 180 ? 180 : half_fov_deg - degrees_off(ahead, offset);
}

float Reach::gap_deg(Vec2 offset, std::span<const Listed> listed) const {
  const float range_m2 = norm_squared(offset);
  const Bearing place = bearing_of(offset);
  std::array<int, 2> gaps{UINT16_MAX, UINT16_MAX};  // To the nearest sighting each way round.
  const auto add = [&](Bearing seen) {
    gaps = {std::min<int>(gaps[0], static_cast<Bearing>(seen - place)),
            std::min<int>(gaps[1], static_cast<Bearing>(place - seen))};
  };
  for (const Listed& object : listed) {
    if (!object.confirmed || norm_squared(object.offset) < range_m2) continue;
    const Bearing seen = bearing_of(object.offset);
    add(seen);
    if (symmetric) add(static_cast<Bearing>(2 * ahead - seen));
  }
  return static_cast<float>(gaps[0] + gaps[1]) / kBearingsPerDegree;
}

bool Reach::is_shown(Vec2 offset, std::span<const Listed> listed) const {
  return (norm_squared(offset) <= square(claimed_m) &&
          (claimed_half_deg >= 180 || degrees_off(ahead, offset) <= claimed_half_deg)) ||
         gap_deg(offset, listed) <= (belied ? kWidestBeliedGapDeg : kWidestGapDeg);
}

Reach reach_of(const Report& report, const SensorProfile& profile, std::optional<Vec2> ahead,
               std::span<const Listed> listed, float step_s, Precedent& precedent) {
  Reach reach{.ahead = bearing_of(ahead.value_or(Vec2{})),
              .half_fov_deg = std::max(report.fov_deg, profile.min_fov_deg) / 2};
  // A claim that it has just narrowed, and goes on seeing past, still holds.
  precedent.claimed_m =
      std::max({precedent.claimed_m - kFadeMps * step_s, report.range_m, profile.min_range_m});
  precedent.claimed_half_deg =
      std::max(precedent.claimed_half_deg - kFadeDegPerS * step_s, reach.half_fov_deg);
  reach.claimed_m = precedent.claimed_m;
  precedent.claimed_m = std::min(precedent.claimed_m, kLongestClaimM);
  reach.claimed_half_deg = precedent.claimed_half_deg;
  reach.symmetric = ahead.has_value();
  reach.belied = is_belied(reach, listed);
  SecondGreatest farthest;
  SecondGreatest confirmed;
  SecondGreatest widest;
  for (const Listed& object : listed) {
    farthest.add(norm_squared(object.offset));
    if (!object.confirmed) continue;
    confirmed.add(norm_squared(object.offset));
    if (reach.half_fov_deg < 180)
      widest.add(degrees_off(reach.ahead, object.offset) -
                 object.radius_m / (norm(object.offset) + 0.1F) / kRadiansPerDegree);
  }
  reach.range_m = std::max({report.range_m, profile.min_range_m, std::sqrt(confirmed.second)});
  reach.listed_m = std::max(std::sqrt(farthest.second), profile.min_range_m);
  precedent.confirmed_m = std::max(precedent.confirmed_m - kFadeMps * step_s, std::sqrt(confirmed.second));
  precedent.longest = std::max({precedent.longest * (1 - kRoomFadePerS * step_s),
                                static_cast<float>(listed.size()), kShortestFullList});
  reach.room = static_cast<int>(std::lround(precedent.longest) - std::ssize(listed));
  if (report.sector_is_partial) {
    // With neither range nor field, its gateway says that the list may lack a part. No sender can claim that.
    const bool excused = report.range_m == 0 && report.fov_deg == 0;
    reach.range_m = excused ? 0 : std::max(report.range_m, profile.min_range_m);
    if (excused || (ahead && report.heading()) || reach.half_fov_deg >= 180) return reach;
    // With no heading its sector lies nowhere. Beside its ground, it answers only for an enrolled field.
    const Reach seen = field_seen(listed);
    reach.ahead = seen.ahead;
    reach.symmetric = false;
    reach.half_fov_deg = 2 * seen.half_fov_deg <= profile.min_fov_deg ? seen.half_fov_deg : 0;
    return reach;
  }
  if (reach.half_fov_deg >= 180 || (ahead && widest.second <= reach.half_fov_deg + kSeenPastDeg))
    return reach;

  // It sees outside its claimed field. Either its heading is wrong, or the field is wider than it says.
  const Reach seen = field_seen(listed);
  if (!ahead || seen.half_fov_deg <= reach.half_fov_deg + kSeenPastDeg) {
    reach.ahead = seen.ahead;
    reach.symmetric = false;
    reach.half_fov_deg = seen.half_fov_deg;
  } else {
    reach.half_fov_deg = widest.second;
  }
  if (reach.half_fov_deg > kBehindDeg && seen.half_fov_deg > report.fov_deg / 2 + kSeenPastDeg)
    reach.half_fov_deg = 180;
  return reach;
}

BlindCircle blind_circle_of(float sensor_height_m, std::span<const Listed> listed, float step_s,
                            Precedent& precedent) {
  const float widest_m = std::min(kBlindHeights * sensor_height_m, kWidestBlindM);
  const auto learn = [&](bool large, float& inward_m) {
    float seen_m = 0;
    for (const Listed& object : listed) {
      if (object.confirmed && object.standing && (large || !object.large))
        seen_m = std::max(seen_m, widest_m - norm(object.offset));
    }
    inward_m += std::max((seen_m - inward_m) * step_s / kShownAfterS, -kInwardFadeMps * step_s);
    return widest_m - inward_m - kInwardMarginM;
  };
  return {learn(true, precedent.inward_large_m), learn(false, precedent.inward_m)};
}

}  // namespace harborline::sight
