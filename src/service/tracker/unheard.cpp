#include "tracker/unheard.h"

#include "base/contains.h"
#include "tracker/associate.h"

namespace harborline::tracker {
namespace {

// How far a listing may come before and after it is due.
constexpr Duration kEarly = 50ms;
constexpr Duration kLate = 150ms;
// Each report lets the usual gap grow by this part of itself, so that a rate that falls is no loss for long.
constexpr int kGapGrowth = 8;
constexpr Duration kHabitMemory = 5s;
// One vehicle may see an object for this long before the next does.
constexpr Duration kComingIntoView = 1s;

// ETSI's CPM rules demand an object again after this time, or once it has come this far.
Duration period_of(const Claim& claim) {
  constexpr float kTravelM = 4;
  const float standing_s = claim.kind == ObjectClass::kPedestrian ? 0.5F : 1;
  return from_seconds(kTravelM / std::max(norm(claim.velocity), kTravelM / standing_s));
}

}  // namespace

void Changes::add(Change change, Instant now) {
  if (changes_.size() < kMaxClaims) changes_.push_back(change);
  until_ = now + kLongestInterval + kVoteGrace;
}

void Changes::note(const Voter& voter, const View& view, bool judged, const Associator& matches,
                   const Tracks& tracks, Instant now) {
  const bool has_last = view.measured - voter.measured < 2 * kLongestInterval;
  unknown_ = !judged && (unknown_ || !has_last);
  std::erase_if(changes_, [&](const Change& change) {
    return !tracks.holds(change.slot, change.generation) ||
           change.listed != (matches.claim_on(change.slot) >= 0) ||
           (judged && (now > until_ || tracks[change.slot].tally.ballot.seen >= 2));
  });
  if (judged || unknown_) return;
  until_ = now + kLongestInterval + kVoteGrace;
  for (const SeenVote& last : voter.sightings) {
    if (matches.last_vote(last.slot) == &last && matches.claim_on(last.slot) < 0) add({last, false}, now);
  }
  for (const Claim& claim : view.claims) {
    if (claim.slot != kNoSlot && !matches.was_listed(claim.slot))
      add({{claim.slot, tracks[claim.slot].generation}, true}, now);
  }
}

// A thinned sender may send nothing until an object is due, so long gaps may be its habit.
void LostListings::note_silence(Instant from, Instant to) {
  const Duration gap = to - from;
  if (gap <= 0s || gap > 2 * kLongestInterval) return;
  if (2 * gap > 3 * habitual_gap_ || gap > kLongestInterval + kLate) {
    silent_from_ = from - kComingIntoView;
    silent_to_ = to;
  }
  habitual_gap_ += from_seconds(seconds(gap - habitual_gap_) * seconds(gap) / seconds(kHabitMemory));
}

void LostListings::note(const Voter& voter, const View& view, const Associator& matches,
                        const Tracks& tracks) {
  std::erase_if(listings_, [&](const Listing& listing) {
    return !tracks.holds(listing.slot, listing.generation) || matches.claim_on(listing.slot) >= 0;
  });
  const Duration gap = view.measured - voter.measured;
  note_silence(voter.measured, view.measured);
  const Duration usual = std::exchange(
      usual_gap_,
      std::clamp(std::min(gap, usual_gap_ + usual_gap_ / kGapGrowth), kShortestInterval, kLongestInterval));
  if (2 * gap < 3 * usual || gap > 2 * kLongestInterval) return;

  for (const SeenVote& last : voter.sightings) {
    if (matches.last_vote(last.slot) != &last || matches.claim_on(last.slot) >= 0 ||
        contains(listings_, last.slot, &Listing::slot))
      continue;
    const Duration period = std::max(period_of(last.claim), usual);
    listings_.push_back({last, voter.measured - from_seconds(last.claim.age_s) + period, period});
  }
  const Instant first_lost = voter.measured + usual;
  const Instant last_lost = std::max(view.measured - usual, first_lost);
  for (Listing& listing : listings_) {
    if (listing.lost == kMostLostListings || last_lost < listing.due - kEarly ||
        first_lost > listing.due + kLate)
      continue;
    const Instant latest = std::clamp(listing.due + kEarly, first_lost, last_lost);
    listing.due = std::max(latest + listing.period, view.measured);
    ++listing.lost;
  }
  std::erase_if(listings_, [](const Listing& listing) { return listing.lost == 0; });
}

void LostListings::excuse(const View& view, Associator& matches, Changes& changes, Instant now) {
  std::erase_if(listings_, [&](const Listing& listing) {
    if (matches.claim_on(listing.slot) >= 0) return false;
    const bool overdue = view.measured > listing.due + kLate;
    if (overdue) {
      changes.add({listing, false}, now);
    } else {
      matches.excuse(listing.slot);
    }
    return overdue;
  });
}

}  // namespace harborline::tracker
