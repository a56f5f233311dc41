#include "tracker/accounts.h"

#include "tracker/disputes.h"

namespace harborline::tracker {
namespace {

// A sender's places give a velocity after the first, and rule out others after the second. Less lets a false
// velocity pass for longer, and more is later to bear out a true one.
constexpr float kGivenAfterS = 0.25F;
constexpr float kProvedAfterS = 0.45F;

}  // namespace

void Accounts::gather(const Voters& voters, const Tracks& tracks, Instant now) {
  shelves_.assign(tracks.slots(), {});
  std::uint32_t room = 0;
  for (const Slot slot : tracks.in_id_order()) {
    shelves_[slot] = {
        .first = room, .generation = tracks[slot].generation, .outvoted = is_outvoted(tracks[slot])};
    room += tracks[slot].tally.reporters;
  }
  accounts_.resize(room);
  const Tracks::Forecast present = tracks.forecast(now);
  for (const Voter& voter : voters.all()) {
    if (!voter.counted) continue;
    const float ago_s = in_seconds(now - voter.instant);
    const bool outvoted =
        kLeastLosses <=
        std::ranges::count_if(std::span(voter.subjects).first(voter.sightings.size()), [&](Subject one) {
          return shelves_[one.slot].outvoted && shelves_[one.slot].generation == one.generation;
        });
    for (const SeenVote& vote : voter.sightings) {
      if (vote.standing < Standing::kWitness || !tracks.holds(vote.slot, vote.generation)) continue;
      const Claim& claim = vote.claim;
      Shelf& shelf = shelves_[vote.slot];
      accounts_[shelf.first + shelf.count++] = {
          .group = voter.sender.group,
          .offset = claim.position - low_of(carried(present.motion(vote.slot), -ago_s)),
          .velocity = vote.course.told.value_or(claim.velocity),
          .axis = claim.has_heading ? kDirections[claim.heading] : Vec2{},
          .size = {claim.size.length, claim.size.width, claim.has_height ? claim.size.height : 0},
          .kind = claim.kind,
          .own_body = claim.own_body,
          .on_trial = vote.standing == Standing::kOnTrial,
          .outvoted = outvoted,
          .has_velocity = vote.course.told || vote.course.watched_s > kGivenAfterS,
          .moves_so = vote.course.watched_s > kProvedAfterS};
    }
  }
}

}  // namespace harborline::tracker
