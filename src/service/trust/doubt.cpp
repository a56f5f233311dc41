#include "trust/doubt.h"

#include <algorithm>

#include "trust/look.h"

namespace harborline::trust {

bool Doubt::may_be_seen(Vec2 place, float within_m) const {
  return std::ranges::any_of(missing_, [&](const Absence& absent) {
    return city_.served_area(absent.region).comes_within(absent.range_m + within_m, place);
  });
}

bool Doubt::may_be_denied(Vec2 place, float within_m) const {
  return std::ranges::any_of(missing_, [&](const Absence& absent) {
    return city_.served_area(absent.region).comes_within(kLookRangeM + within_m, place);
  });
}

}  // namespace harborline::trust
