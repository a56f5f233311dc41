#include "fusion/align.h"

namespace harborline::fusion {
namespace {

// The unknowns are shift x, shift y, turn and lead, scaled so that a unit of each moves a typical object 1 m.
using Column [[gnu::vector_size(4 * sizeof(float))]] = float;
constexpr float kLeverM = 35;
constexpr float kLeverMps = 8;
// In matches. More holds the estimate steady when matches are few, and follows a jump more slowly.
constexpr float kInertia = 3;
// The pull towards no correction, as a share of the matches. Without it the fleet could drift off together.
constexpr float kAnchorShare = 0.02F;
constexpr float kLeastAnchor = 0.15F;

// No detector places an object better than this, whatever sigma it claims.
constexpr float kSigmaFloorM = 0.25F;
constexpr float kSigmaFloorPerM = 0.004F;
// Gives the best possible sighting a strength of about 250.
constexpr float kStrengthSquareM = 18;

std::uint8_t precision(float sigma_m, float squared_range_m, const SensorProfile& profile) {
  const float sigma = std::min(std::max(sigma_m, profile.min_sigma_m), profile.max_sigma_m);
  const float variance = square(sigma) + square(kSigmaFloorM) + square(kSigmaFloorPerM) * squared_range_m;
  return std::max<std::uint8_t>(quantise<std::uint8_t>(kStrengthSquareM / variance, 1), 1);
}

// A box with a length is whole.
PackedSize box_of(Size given, ObjectClass kind) {
  return given.length > 0 ? PackedSize::of(size_or_typical(given, kind)) : PackedSize{};
}

// A report doesn't name its sender's class.
ObjectClass class_by_length(float length_m) {
  if (length_m >= kLongestCarM) return ObjectClass::kTruck;
  return length_m > 0 && length_m < kShortestCarM ? ObjectClass::kMotorcycle : ObjectClass::kCar;
}

// Solves a symmetric positive definite system, which needs no pivoting.
Column solve(std::array<Column, 4> matrix, Column values) {
  for (std::size_t pivot = 0; pivot < 4; ++pivot) {
    for (std::size_t row = 0; row < 4; ++row) {
      if (row == pivot) continue;
      const float factor = matrix[row][pivot] / matrix[pivot][pivot];
      matrix[row] -= factor * matrix[pivot];
      values[row] -= factor * values[pivot];
    }
  }
  for (std::size_t row = 0; row < 4; ++row) values[row] /= matrix[row][row];
  return values;
}

Alignment bounded(Alignment alignment) {
  if (!std::isfinite(alignment.shift.x + alignment.shift.y + alignment.turn_rad + alignment.lead_s))
    return {};
  const float shift_m = norm(alignment.shift);
  if (shift_m > kMostShiftM) alignment.shift = alignment.shift * (kMostShiftM / shift_m);
  alignment.turn_rad = std::clamp(alignment.turn_rad, -kMostTurnRad, kMostTurnRad);
  alignment.lead_s = std::clamp(alignment.lead_s, -kMostLagS, kMostLeadS);
  return alignment;
}

}  // namespace

void place_report(const Report& report, const SensorProfile& profile, Vec2 position, float north_deg,
                  View& view) {
  const Vec2 north = direction_at(north_deg * kRadiansPerDegree);
  const float heading_deg = std::remainder(report.heading_deg + north_deg, 360.0F);
  const ObjectClass own_kind = class_by_length(report.size.length);
  view.standpoint = position;
  view.displaced = false;
  view.claims.resize(1 + report.objects.size());
  Claim* claim = view.claims.data();
  *claim = {.position = position,
            .velocity = direction_at(heading_deg * kRadiansPerDegree) * report.speed_mps,
            .size = box_of(report.size, own_kind),
            .kind = own_kind,
            .stance = Stance::kIs,
            .heading = heading_from_degrees(heading_deg),
            .has_velocity = true,
            .has_heading = true,
            .strength = precision(report.sigma_m, 0, profile)};
  for (const Detection& object : report.objects) {
    *++claim = {.position = position + turned(object.offset, north),
                .velocity = turned(object.velocity.value_or(Vec2{}), north),
                .size = box_of(object.size, object.kind),
                .kind = object.kind,
                .stance = Stance::kSaw,
                .heading = heading_from_degrees(object.heading_deg.value_or(report.heading_deg) + north_deg),
                .has_velocity = object.velocity.has_value(),
                .has_heading = object.heading_deg.has_value(),
                .strength = precision(object.sigma_m, norm_squared(object.offset), profile)};
  }
}

void realign(const Alignment& from, const Alignment& to, View& view) {
  const Vec2 shift = to.shift - from.shift;
  const float turn_rad = to.turn_rad - from.turn_rad;
  const float lead_s = to.lead_s - from.lead_s;
  for (Claim& claim : view.claims) {
    const Vec2 offset = claim.position - view.standpoint;
    claim.position += shift + Vec2{offset.y, -offset.x} * turn_rad + claim.velocity * lead_s;
  }
  view.standpoint = view.claims.front().position;
}

Alignment refit(const Alignment& current, const View& view, const Associator& matches, const Tracks& tracks,
                const Forecast& forecast, float tolerance_m) {
  std::array<Column, 4> normal{};
  Column pull{};
  for (std::size_t index = 0; index < view.claims.size(); ++index) {
    const Slot slot = matches.slot_of(index);
    if (slot == kNoSlot || tracks[slot].tally.ballot.seen == 0) continue;
    const Claim& claim = view.claims[index];
    const Vec2 miss = forecast.standpoint + forecast.offset(slot) - claim.position;
    const Vec2 lever = (claim.position - view.standpoint) * (1 / kLeverM);
    const Vec2 motion = claim.velocity * (1 / kLeverMps);
    const float support = tracks[slot].tally.ballot.seen == 1 ? 0.5F : 1;
    const float weight = support / square(1 + norm_squared(miss) / square(tolerance_m));
    const Column east{1, 0, lever.y, motion.x};
    const Column north{0, 1, -lever.x, motion.y};
    for (std::size_t row = 0; row < 4; ++row)
      normal[row] += weight * east[row] * east + weight * north[row] * north;
    pull += weight * miss.x * east + weight * miss.y * north;
  }
  const Column held{current.shift.x, current.shift.y, current.turn_rad * kLeverM, current.lead_s * kLeverMps};
  const float anchor = kLeastAnchor + kAnchorShare * normal[0][0];
  for (std::size_t row = 0; row < 4; ++row) {
    normal[row][row] += kInertia + anchor;
    pull[row] -= anchor * held[row];
  }
  const Column step = solve(normal, pull);
  return bounded({current.shift + Vec2{step[0], step[1]}, current.turn_rad + step[2] / kLeverM,
                  current.lead_s + step[3] / kLeverMps});
}

Support support_for(const View& view, const Associator& matches, const Tracks& tracks,
                    const Forecast& forecast, float tolerance_m) {
  Support support;
  for (std::size_t index = 0; index < view.claims.size(); ++index) {
    const Slot slot = matches.slot_of(index);
    if (slot == kNoSlot) continue;
    const Vec2 miss = forecast.standpoint + forecast.offset(slot) - view.claims[index].position;
    if (norm_squared(miss) >= square(tolerance_m)) continue;
    const int seen = tracks[slot].tally.ballot.seen;
    support = {support.total + seen, std::max(support.greatest, seen)};
  }
  return support;
}

}  // namespace harborline::fusion
