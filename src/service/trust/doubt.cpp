#include "trust/doubt.h"

#include <algorithm>

#include "trust/look.h"

namespace harborline::trust {

bool Doubt::is_within(float range_m, Vec2 place, const Absence& absent) const {
  if (absent.only && norm(place - absent.only->centre) > absent.only->radius_m + range_m) return false;
  return city_.served_area(absent.region).comes_within(range_m, place);
}

bool Doubt::may_be_seen(Vec2 place, float within_m) const {
  return std::ranges::any_of(
      missing_, [&](const Absence& absent) { return is_within(absent.range_m + within_m, place, absent); });
}

bool Doubt::may_be_denied(Vec2 place, float within_m) const {
  return std::ranges::any_of(
      missing_, [&](const Absence& absent) { return is_within(kLookRangeM + within_m, place, absent); });
}

}  // namespace harborline::trust
