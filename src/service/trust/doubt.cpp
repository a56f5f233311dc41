#include "trust/doubt.h"

#include <algorithm>
#include <limits>

#include "trust/look.h"
#include "trust/parameters.h"

namespace harborline::trust {
namespace {

constexpr float kAnyRangeM = std::numeric_limits<float>::infinity();
// A place that is asked about lies this near to the way that its object has just come.
constexpr float kSameObjectM = 1;
constexpr float kJustComeS = 0.5F;

}  // namespace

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

int Doubt::less_the_late(int needed, const auto& says_so) const {
  return std::max(needed, 1) - static_cast<int>(std::ranges::count_if(late_, says_so));
}

bool Doubt::may_be_seen(Vec2 place, float within_m, int needed) const {
  needed = less_the_late(needed, [&](const LateWitness& one) { return one.lists(place, within_m); });
  return are_in_reach(needed, place, within_m, kAnyRangeM);
}

bool Doubt::may_be_denied(Vec2 place, float within_m, int needed) const {
  needed = less_the_late(needed, [&](const LateWitness& one) { return one.may_deny(place); });
  return are_in_reach(needed, place, within_m, kLookRangeM);
}

// A sighting that is out of place may be seconded on a track of its own.
bool Doubt::covers(Lie lie, Vec2 place, float within_m, int needed) const {
  if (lie == Lie::kHidden) return may_be_denied(place, within_m, needed);
  const float apart_m = lie == Lie::kPhantom ? 0 : kFarthestMoveM;
  needed = less_the_late(needed, [&](const LateWitness& one) { return one.lists(place, apart_m); });
  return are_in_reach(needed, place, within_m, kAnyRangeM);
}

bool Doubt::bears_on(Vec2 place, float within_m) const {
  return may_be_seen(place, within_m) || std::ranges::any_of(late_, [&](const LateWitness& one) {
           return norm(place - one.standpoint) <= kLookRangeM + within_m;
         });
}

}  // namespace harborline::trust
