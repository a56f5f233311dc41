#include "fusion/listers.h"

#include "city/city.h"

namespace harborline::fusion {
namespace {

Standpoint standpoint_of(const tracker::Voter& voter) {
  const auto body = std::ranges::find_if(voter.sightings, [](const tracker::SeenVote& vote) {
    return vote.claim.own_body && vote.claim.has_heading;
  });
  if (body == voter.sightings.end()) return {voter.standpoint, std::nullopt};
  return {voter.standpoint, kDirections[body->claim.heading]};
}

}  // namespace

std::vector<trust::Lister> listers_of(const tracker::Tracker& tracker, const trust::Look& look,
                                      Instant instant) {
  const tracker::Tracks& tracks = tracker.tracks();
  const tracker::Sender& judged = tracker.voter().sender;
  const tracker::Slot slot = tracks.find(look.object);
  const auto is_on_it = [&](const tracker::SeenVote& vote) {
    return vote.slot == slot && tracks.holds(slot, vote.generation);
  };
  std::vector<trust::Lister> listers;
  for (const tracker::Voter& voter : tracker.voters().all()) {
    if (voter.sender.vehicle == judged.vehicle ||
        norm_squared(voter.standpoint - look.reference.position) > square(kTrackingMarginM))
      continue;
    const auto vote = std::ranges::find_if(voter.sightings, is_on_it);
    if (vote == voter.sightings.end()) continue;
    const bool is_independent =
        voter.sender.group != judged.group && (!voter.sender.on_trial || judged.on_trial);
    trust::Lister& lister = listers.emplace_back();
    lister.standpoint = standpoint_of(voter);
    lister.is_witness = voter.counted && is_independent && vote->standing >= tracker::Standing::kWitness;
    for (const tracker::SeenVote& other : voter.sightings) {
      if (!tracks.holds(other.slot, other.generation) || is_small(family_of(other.claim.kind))) continue;
      const Vec2 moved = tracks.position(other.slot, instant) - tracks.position(other.slot, voter.instant);
      if (other.claim.own_body) {
        lister.standpoint.place = voter.standpoint + moved;
      } else if (other.slot != slot) {
        lister.vehicles.push_back(other.claim.position + moved);
      }
    }
  }
  return listers;
}

void mark_stacked(const LevelIndex& map, tracker::View& view) {
  if (!map.any_near(view.standpoint, kTrackingMarginM)) return;
  for (tracker::Claim& claim : view.claims) claim.stacked = !map.at(claim.position).is_one();
}

}  // namespace harborline::fusion
