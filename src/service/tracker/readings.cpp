#include "tracker/readings.h"

namespace harborline::tracker {

void excuse_other_readings(const View& view, const Tracks& tracks, const Accounts& accounts,
                           Associator& matches) {
  // Nobody has shown how it moves, nor do two find it where all expect it.
  const auto is_loose = [&](Slot slot) {
    const Ballot& ballot = tracks[slot].tally.ballot;
    return !is_small(tracks[slot].family) && (ballot.seen < 2 || ballot.covered > 0) &&
           std::ranges::none_of(accounts.of(slot, tracks[slot]), &Account::has_velocity);
  };
  const Instant instant = view.instant();
  thread_local std::vector<Slot> near;
  for (const Claim& claim : view.claims) {
    if (claim.has_velocity || claim.own_body || claim.slot == kNoSlot || !is_loose(claim.slot)) continue;
    const SeenVote* last = matches.last_vote(claim.slot);
    if (last != nullptr && last->course.watched_s > 0) continue;
    tracks.within(claim.position, kDeniedWithinM, instant, near, view.claims);
    for (const Slot slot : near) {
      const Track& track = tracks[slot];
      const float way_m = kFastestFollowedMps * std::abs(in_seconds(instant - track.seen));
      const Size reach{2 * way_m, claim.has_heading ? 0 : 2 * way_m};
      if (track.family == claim.family() &&
          box_holds(reach, kDirections[claim.heading], tracks.position(slot, instant) - claim.position,
                    kLaneM / 2) &&
          is_loose(slot))
        matches.excuse(slot);
    }
  }
}

}  // namespace harborline::tracker
