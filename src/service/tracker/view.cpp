#include "tracker/view.h"

#include <absl/container/flat_hash_map.h>

#include <span>

#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

constexpr int kQuarterTurn = kDirections.size() / 4;

float variance_of(float sigma_m, float squared_range_m, const SensorProfile& profile) {
  const float sigma = std::min(std::max(sigma_m, profile.min_sigma_m), profile.max_sigma_m);
  return square(sigma) + square(kSigmaFloorM) + square(kSigmaFloorPerM) * squared_range_m;
}

std::uint8_t stated_error(float variance) {
  Ints below{};
  for (const Floats sigmas_m : std::bit_cast<std::array<Floats, 4>>(kStatedSigmasM))
    below -= sigmas_m * sigmas_m < variance;
  return std::min<std::uint8_t>(below[0] + below[1] + below[2] + below[3], kStatedSigmasM.size() - 1);
}

// A box is the ground that it covers, however its sides are named.
void put_length_first(Claim& claim) {
  if (claim.size.width <= std::max(claim.size.length, kShortestGroupM)) return;
  const float widest_m = kSidewaysWidths * typical_size(claim.kind).width;
  // With no class, only what could be a vehicle is turned. A barrier may well be wider than it is long.
  const bool sideways = claim.kind == ObjectClass::kUnknown
                            ? claim.size.length > kShortestGroupM && claim.size.width > kShortestCarM
                            : claim.size.length > 0 && claim.size.width > widest_m;
  if (!sideways) return;
  std::swap(claim.size.length, claim.size.width);
  const bool turns_left = cross(kDirections[claim.heading], claim.velocity) > 0;
  claim.heading += turns_left ? -kQuarterTurn : kQuarterTurn;
}

// Its word, unless its size is that of the other sort of road user. No size tells a person, a bicycle and a
// motorcycle apart.
ObjectClass own_class(const Report& report) {
  const float length_m = report.size.length;
  const bool is_stated = report.kind != ObjectClass::kUnknown;
  if (length_m == 0) return is_stated ? report.kind : ObjectClass::kCar;
  const bool suits = is_small(family_of(report.kind)) == (length_m < kShortestCarM);
  return apparent_class(suits ? report.kind : ObjectClass::kUnknown, length_m);
}

Claim own_body(const Report& report, const SensorProfile& profile, const View& view, float north_deg) {
  const ObjectClass kind = own_class(report);
  const std::optional<float> heading_deg = report.heading();
  const std::optional<float> speed_mps = report.speed();
  const float radians = std::remainder(heading_deg.value_or(0) + north_deg, 360.0F) * kRadiansPerDegree;
  const bool has_velocity = speed_mps && (heading_deg || *speed_mps == 0);
  return {.position = view.standpoint,
          .velocity = has_velocity ? direction_at(radians) * *speed_mps : Vec2{},
          .size = box_of(report.size, kind),
          .variance = variance_of(report.sigma_m, 0, profile),
          .kind = kind,
          .heading = view.ahead,
          .stated_error = stated_error(square(report.sigma_m)),
          .has_velocity = has_velocity,
          .has_heading = heading_deg.has_value(),
          .has_height = report.size.height > 0,
          .own_body = true,
          .sure = true};
}

// No street has more, and every further one would be priced against all the others' tracks. Those that
// stay must stand for those that go, so each family is counted apart.
void drop_heaps(std::vector<Claim>& claims, Vec2 standpoint) {
  absl::flat_hash_map<std::tuple<int, int, Family>, int> counts(claims.size());
  std::erase_if(claims, [&](const Claim& claim) {
    const Vec2 cell = (claim.position - standpoint) * (1 / kHeapCellM);
    return ++counts[{static_cast<int>(std::floor(cell.x)), static_cast<int>(std::floor(cell.y)),
                     claim.family()}] > kMostInACell;
  });
}

}  // namespace

HARBORLINE_VECTORISED void View::realign(const Alignment& to) {
  // One turn undoes the old alignment and makes the new.
  const Vec2 turn =
      turned({to.turn_rad, 1}, {-alignment.turn_rad, 1}) * (1 / (1 + square(alignment.turn_rad)));
  const Vec2 moved = standpoint + to.shift - alignment.shift;
  for (Claim& claim : claims) claim.position = moved + turned(claim.position - standpoint, turn);
  standpoint = moved;
  alignment = to;
}

HARBORLINE_VECTORISED void place_report(const Identity& sender, const Report& report, Vec2 position,
                                        float north_deg, Instant measured, View& view) {
  view.sender = {sender.vehicle, sender.group, sender.thinned, sender.on_trial};
  view.measured = measured;
  view.alignment = {};
  view.weight = 1;
  view.standpoint = position;
  view.ahead = heading_from_degrees(report.heading().value_or(0) + north_deg);
  view.displaced = false;
  view.follows_loss = report.follows_loss;
  view.misses.clear();
  view.sight.clear();
  view.claims.clear();
  if (sender.station == Station::kVehicle)
    view.claims.push_back(own_body(report, sender.profile, view, north_deg));
  const Vec2 north = direction_at(north_deg * kRadiansPerDegree);
  for (const Detection& object : report.objects) {
    Claim& claim = view.claims.emplace_back();
    claim.position = position + turned(object.offset, north);
    claim.velocity = turned(object.velocity.value_or(Vec2{}), north);
    claim.size = box_of(object.size, object.kind);
    claim.variance = variance_of(object.sigma_m, norm_squared(object.offset), sender.profile);
    claim.stated_error = stated_error(square(object.sigma_m) + square(report.sigma_m));
    claim.confidence = object.confidence;
    claim.kind = object.kind;
    claim.has_velocity = object.velocity.has_value();
    claim.has_heading = object.heading_deg.has_value();
    claim.has_height = object.size.height > 0;
    claim.heading = heading_from_degrees(object.heading_deg.value_or(0) + north_deg);
    claim.sure = object.confidence >= sender.profile.min_confidence;
    claim.senders_id = object.id;
    put_length_first(claim);
  }
  if (view.claims.size() > kLongReport) drop_heaps(view.claims, position);
}

}  // namespace harborline::tracker
