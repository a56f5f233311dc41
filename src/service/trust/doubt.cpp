#include "trust/doubt.h"

#include <algorithm>
#include <limits>

#include "trust/likeness.h"
#include "trust/parameters.h"

namespace harborline::trust {
namespace {

constexpr float kAnyRangeM = std::numeric_limits<float>::infinity();
// A place that is asked about lies this near to the way that its object has just come.
constexpr float kSameObjectM = 1;
constexpr float kJustComeS = 0.5F;

// How far two accounts differ in what the lie alters. It is zero if either leaves that out.
float difference(Lie lie, const Figure& one, const Figure& other) {
  switch (lie) {
    case Lie::kResized:
      return one.size.length > 0 && other.size.length > 0 ? std::abs(size_error(one, other)) : 0;
    case Lie::kReclassified:
      return confusable(one, other) ? 0 : 1;
    case Lie::kVelocity:
      return one.has_velocity && other.has_velocity ? norm(one.velocity - other.velocity) : 0;
    case Lie::kTurned:
      return std::abs(cross(one.axis, other.axis));
    default:
      return norm(one.position - other.position);
  }
}

}  // namespace

bool LateWitness::seconds(Lie lie, const Dispute& dispute, Instant disputed_at) const {
  const auto since_s = static_cast<float>(harborline::seconds(disputed_at - instant));
  const auto place_of = [&](const Sighting& one) { return one.claim.position + one.velocity * since_s; };
  const auto gap_m = [&](const Sighting& one) { return norm(place_of(one) - dispute.claim.position); };
  const auto nearest = std::ranges::min_element(sightings, {}, gap_m);
  if (nearest == sightings.end() || gap_m(*nearest) > kFarthestMoveM) return false;
  Figure own = nearest->claim;
  own.position = place_of(*nearest);
  return difference(lie, own, dispute.claim) < difference(lie, own, dispute.reference);
}

bool LateWitness::lists(Vec2 place, float within_m) const {
  return std::ranges::any_of(sightings, [&](const Sighting& one) {
    const Vec2 offset = one.position - place;
    const float ago_s =
        std::clamp(dot(offset, one.velocity) / (norm_squared(one.velocity) + 1e-6F), 0.0F, kJustComeS);
    return norm(offset - one.velocity * ago_s) <= kSameObjectM + within_m;
  });
}

bool LateWitness::may_deny(Vec2 place) const {
  return norm(place - standpoint) <= kLookRangeM && !lists(place, 0);
}

bool Doubt::are_in_reach(int needed, Vec2 place, float within_m, float most_range_m) const {
  if (needed <= 0) return true;
  for (const Absence& absent : missing_) {
    const float reach_m = std::min(absent.range_m, most_range_m) + within_m;
    if (absent.only && norm(place - absent.only->centre) > absent.only->radius_m + reach_m) continue;
    if (!city_.served_area(absent.region).comes_within(reach_m, place)) continue;
    if (!absent.only || (needed -= absent.only->vehicles) <= 0) return true;
  }
  return false;
}

int Doubt::count_late(const auto& says_so) const {
  return static_cast<int>(std::ranges::count_if(late_, says_so));
}

bool Doubt::may_be_seen(Vec2 place, float within_m, int needed) const {
  needed =
      std::max(needed, 1) - count_late([&](const LateWitness& one) { return one.lists(place, within_m); });
  return are_in_reach(needed, place, within_m, kAnyRangeM);
}

bool Doubt::may_be_denied(Vec2 place, float within_m, int needed) const {
  needed = std::max(needed, 1) - count_late([&](const LateWitness& one) { return one.may_deny(place); });
  return are_in_reach(needed, place, within_m, kLookRangeM);
}

bool Doubt::covers(Lie lie, Vec2 place, float within_m, int needed) const {
  return unheard_cover(lie, place, within_m, std::max(needed, 1) - late_seconders(lie, place));
}

// A sighting that is out of place may be seconded on a track of its own.
int Doubt::late_seconders(Lie lie, Vec2 place) const {
  return count_late([&](const LateWitness& one) {
    return lie == Lie::kHidden ? one.may_deny(place)
                               : one.lists(place, lie == Lie::kPhantom ? 0 : kFarthestMoveM);
  });
}

int Doubt::late_seconders(Lie lie, const Dispute& dispute) const {
  return count_late([&](const LateWitness& one) { return one.seconds(lie, dispute, instant_); });
}

bool Doubt::unheard_cover(Lie lie, Vec2 place, float within_m, int needed) const {
  return are_in_reach(needed, place, within_m, lie == Lie::kHidden ? kLookRangeM : kAnyRangeM);
}

bool Doubt::lacks_region_at(Vec2 place) const {
  return std::ranges::any_of(missing_, [&](const Absence& absent) {
    return !absent.only && city_.served_area(absent.region).contains(place);
  });
}

bool Doubt::bears_on(Vec2 place, float within_m) const {
  return may_be_seen(place, within_m) || std::ranges::any_of(late_, [&](const LateWitness& one) {
           return norm(place - one.standpoint) <= kLookRangeM + within_m;
         });
}

}  // namespace harborline::trust
