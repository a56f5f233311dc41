#include "tracker/follow.h"

namespace harborline::tracker {
namespace {

// Whether the claim may be of what the sender saw once, in its last report. Only an id can say: by their
// places alone, two cars of a row or a platoon pass for one that moved.
bool may_follow(const Claim& claim, const SeenVote& last, float step_s) {
  const float step_m = norm(claim.position - last.claim.position);
  const bool walks = claim.kind == ObjectClass::kPedestrian;
  return (!walks || step_s > kShortestFollowedWalkS) && claim.senders_id == last.claim.senders_id &&
         family_of(claim.kind) == family_of(last.claim.kind) &&
         step_m < (walks ? kFastestFollowedWalkMps : kFastestFollowedMps) * step_s;
}

}  // namespace

void follow_strays(View& view, const Voter& voter, const Tracks& tracks, Associator& matches) {
  const float step_s = in_seconds(view.instant() - voter.instant);
  if (step_s > in_seconds(kLongestInterval)) return;
  const auto is_unproved = [&](Slot slot) { return !tracks[slot].tally.shapers().bears_out(kVelocity); };
  for (std::size_t index = 0; index < view.claims.size(); ++index) {
    Claim& claim = view.claims[index];
    if (!claim.senders_id || claim.has_velocity || claim.own_body ||
        (claim.slot != kNoSlot && (matches.was_listed(claim.slot) || !is_unproved(claim.slot))))
      continue;
    const SeenVote* nearest = nullptr;
    const auto apart = [&](const SeenVote& vote) {
      return norm_squared(claim.position - vote.claim.position);
    };
    for (const SeenVote& last : voter.sightings) {
      if (last.borrowed && last.claim.age_s == 0 && matches.last_vote(last.slot) == &last &&
          matches.claim_on(last.slot) < 0 && may_follow(claim, last, step_s) &&
          (nearest == nullptr || apart(last) < apart(*nearest)))
        nearest = &last;
    }
    if (nearest == nullptr) continue;
    claim.velocity = (claim.position - nearest->claim.position) * (1 / step_s);
    claim.has_velocity = claim.followed = true;
    if (claim.slot != kNoSlot || tracks[nearest->slot].tally.reporters > 0) continue;
    claim.slot = nearest->slot;
    matches.assign(view, index);
  }
}

}  // namespace harborline::tracker
