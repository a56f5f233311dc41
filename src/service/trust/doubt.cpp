#include "trust/doubt.h"

#include <algorithm>

namespace harborline::trust {
namespace {

// More allows for longer sensors, and lets one of them put more ground in doubt.
constexpr float kLongestSightM = 300;

}  // namespace

void Doubt::note_sight(float range_m) { sight_m_ = std::max(sight_m_, std::min(range_m, kLongestSightM)); }

bool Doubt::covers(Vec2 place, float within_m) const {
  if (!any()) return false;
  thread_local std::vector<RegionId> near;
  near.clear();
  // A region's tracked area already reaches that margin from its roads.
  city_.regions_near(place, sight_m_ + kHysteresisM + within_m - kTrackingMarginM, near);
  return std::ranges::find_first_of(near, missing_) != near.end();
}

}  // namespace harborline::trust
