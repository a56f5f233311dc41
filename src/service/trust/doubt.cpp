#include "trust/doubt.h"

#include <algorithm>

#include "trust/look.h"

namespace harborline::trust {

bool Doubt::are_in_reach(int needed, Vec2 place, float within_m, float most_range_m) const {
  for (const Absence& absent : missing_) {
    const float reach_m = std::min(absent.range_m, most_range_m) + within_m;
    if (absent.only && norm(place - absent.only->centre) > absent.only->radius_m + reach_m) continue;
    if (!city_.served_area(absent.region).comes_within(reach_m, place)) continue;
    if (!absent.only || (needed -= absent.only->vehicles) <= 0) return true;
  }
  return false;
}

bool Doubt::may_be_denied(Vec2 place, float within_m, int needed) const {
  return are_in_reach(needed, place, within_m, kLookRangeM);
}

}  // namespace harborline::trust
