#include "tracker/repeats.h"

namespace harborline::tracker {
namespace {

Family family_of(const Claim& claim) {
  return harborline::family_of(apparent_class(claim.kind, claim.size.length));
}

// Whether they are like vehicles on the same ground, where there is room for only one.
bool are_one_vehicle(const Claim& one, const Claim& other) {
  const Family family = family_of(one);
  if (is_small(family) || family != family_of(other) || one.own_body || other.own_body || one.stacked ||
      other.stacked)
    return false;
  const Vec2 offset = one.position - other.position;
  const Size size = size_or_typical(other.size, other.kind);
  const bool headed = one.has_heading && other.has_heading;
  const Vec2 axis = kDirections[other.heading];
  const bool overlap = headed && one.size.width > 0 && other.size.width > 0
                           ? box_holds(size, axis, offset, 0) || norm(offset) < size.width
                           : norm_squared(offset) < square(kByFamily[raw(family)].merge_m);
  return overlap &&
         std::abs(size_or_typical(one.size, one.kind).length - size.length) < kSameBoxShare * size.length &&
         (!headed || std::abs(cross(kDirections[one.heading], axis)) < kCrossingSine) &&
         (!one.has_velocity || !other.has_velocity ||
          norm_squared(one.velocity - other.velocity) < square(kLoneSpeedErrorMps));
}

}  // namespace

// A vehicle that is listed in the wrong place may come to lie on another, and the judge needs its track.
bool Repeats::may_be_moved(const Claim& claim, bool just_now) const {
  thread_local std::vector<Slot> near;
  tracks_.near(Bounds::around(claim.position, kMovedWithinM), view_.instant(), near);
  return std::ranges::any_of(near, [&](Slot slot) {
    const Track& track = tracks_[slot];
    return matches_.claim_on(slot) < 0 && track.tally.ballot.seen >= 2 && track.family == family_of(claim) &&
           (!just_now || matches_.was_listed(slot));
  });
}

bool Repeats::is_repeat(const Claim& claim) const {
  const float spot_m = kByFamily[raw(family_of(claim))].merge_m;
  int tracked = 0;
  bool doubled = false;
  for (const Claim& other : view_.claims) {
    if (other.slot == kNoSlot) continue;
    tracked += norm_squared(other.position - claim.position) < square(spot_m);
    doubled |= are_one_vehicle(claim, other);
  }
  return tracked >= kMostOnOneSpot || (doubled && !may_be_moved(claim, true));
}

bool Repeats::tells_apart(Rivals rivals) const {
  const int other = matches_.claim_on(rivals.other);
  if (other < 0) return false;
  const Claim& claim = view_.claims[matches_.claim_on(rivals.taken)];
  return !are_one_vehicle(claim, view_.claims[other]) || may_be_moved(claim, false);
}

}  // namespace harborline::tracker
