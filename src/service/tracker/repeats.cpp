#include "tracker/repeats.h"

namespace harborline::tracker {
namespace {

// Whether they are like vehicles on the same ground, where there is room for only one.
bool are_one_vehicle(const Claim& one, const Claim& other) {
  const Family family = one.family();
  if (is_small(family) || family != other.family() || one.own_body || other.own_body || one.stacked ||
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
         (!one.has_velocity || !other.has_velocity || move_alike(one.velocity, other.velocity));
}

// A vehicle that is listed in the wrong place may come to lie on another, and the judge needs its track.
bool may_be_moved(const Claim& claim, bool just_now, Instant time, const Associator& matches,
                  Tracks& tracks) {
  thread_local std::vector<Slot> near;
  tracks.near(Bounds::around(claim.position, kMovedWithinM), time, near);
  return std::ranges::any_of(near, [&](Slot slot) {
    const Track& track = tracks[slot];
    return matches.claim_on(slot) < 0 && track.tally.ballot.seen >= 2 && track.family == claim.family() &&
           (!just_now || matches.was_listed(slot));
  });
}

}  // namespace

bool is_repeat(const Claim& claim, const View& view, const Associator& matches, Tracks& tracks) {
  const Family family = claim.family();
  const float spot_m = kByFamily[raw(family)].merge_m;
  int tracked = 0;
  bool doubled = false;
  for (const Claim& other : view.claims) {
    const float apart_m2 = norm_squared(other.position - claim.position);
    const float reach_m = other.size.length + other.size.width + kLongestCarM;
    if ((other.slot == kNoSlot) | (apart_m2 > square(reach_m))) continue;
    // Only a like sighting can stand for it. People at a bus's door are not that bus.
    tracked += other.family() == family && apart_m2 < square(spot_m);
    doubled |= are_one_vehicle(claim, other);
  }
  return tracked >= kMostOnOneSpot ||
         (doubled && !may_be_moved(claim, true, view.instant(), matches, tracks));
}

bool tells_apart(Rivals rivals, const View& view, const Associator& matches, Tracks& tracks) {
  const int other = matches.claim_on(rivals.other);
  if (other < 0) return false;
  const Claim& claim = view.claims[matches.claim_on(rivals.taken)];
  return !are_one_vehicle(claim, view.claims[other]) ||
         may_be_moved(claim, false, view.instant(), matches, tracks);
}

}  // namespace harborline::tracker
