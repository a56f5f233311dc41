#include "fusion/regard.h"

namespace harborline::fusion {

trust::Regard regard_of(tracker::Tracker& tracker, const tracker::View& view, const trust::Look& look,
                        Instant now) {
  const tracker::Tracks& tracks = tracker.tracks();
  const tracker::Track& track = tracks[tracks.find(look.object)];
  if (!track.is_occupied_by_another(view.sender.vehicle, now)) return trust::Regard::kNone;
  const auto body = std::ranges::find_if(view.claims, &tracker::Claim::own_body);
  const tracker::Voter* other = tracker.voters().find(track.occupant);
  if (body == view.claims.end() || body->slot == tracker::kNoSlot || other == nullptr ||
      other->sender.group == view.sender.group)
    return trust::Regard::kNone;
  const auto is_on_it = [&](const tracker::Vote& vote) {
    return vote.slot == body->slot && tracks.holds(vote.slot, vote.generation);
  };
  if (std::ranges::any_of(other->sightings, is_on_it)) return trust::Regard::kNone;
  return std::ranges::any_of(other->misses, is_on_it) ? trust::Regard::kMisses : trust::Regard::kOmits;
}

}  // namespace harborline::fusion
