#include "fusion/inheritance.h"

#include "fusion/family.h"

namespace harborline::fusion {
namespace {

// A track may have been carried on for this much too long or too short a time. More survives longer outages
// with a wrong clock, and gives more beliefs to the next vehicle in the lane.
constexpr Duration kMostMisdated = 2s;
constexpr auto kMostMisdatedS = static_cast<float>(seconds(kMostMisdated));
static_assert(kLongLost - 500ms > kMostMisdated, "a track is long lost even to a report that comes late");
// A track that was carried on for no longer is still carried by a leader that takes over a second later.
constexpr Duration kSafelyCarried = 1300ms;
// How far from its path an object may be at once, and how hard a vehicle may have turned or braked since.
constexpr float kOffPathM = 2.5F;
constexpr float kOffCourseMps = 3;
constexpr float kManoeuvreMps2 = 5;

// As a share of what is allowed, so over 1 means another object.
float misfit(const Claim& sighting, Instant measured, Slot slot, const Tracks& tracks) {
  const Vec2 velocity = tracks.velocity(slot);
  const Vec2 offset = sighting.position - tracks.position(slot, tracks.since_epoch_s(measured));
  const float misdated_s =
      std::clamp(dot(offset, velocity) / (norm_squared(velocity) + 1), -kMostMisdatedS, kMostMisdatedS);
  const float unseen_s =
      std::min(std::abs(static_cast<float>(seconds(measured - tracks[slot].seen))) + std::abs(misdated_s),
               kMostMisdatedS);
  const float swerve_mps = is_small(family_of(sighting.kind)) ? 0 : kManoeuvreMps2 * unseen_s;
  const float off_path = norm(offset - velocity * misdated_s) / (kOffPathM + swerve_mps * unseen_s / 2);
  const float off_course = norm(sighting.velocity - velocity) / (kOffCourseMps + swerve_mps);
  return std::max(off_path, sighting.has_velocity ? off_course : 0);
}

// If so, it may seem too old to the next leader, which would leave it where it was saved.
bool was_carried_far(Slot slot, Instant now, const Tracks& tracks) {
  const Duration carried = now - tracks[slot].seen - kLongLost;
  return tracks[slot].inherited && carried > kSafelyCarried &&
         norm(tracks.velocity(slot)) * static_cast<float>(seconds(carried)) > kOffPathM;
}

}  // namespace

Inheritance::Inheritance(const Tracks& tracks) {
  for (const Slot slot : tracks.in_id_order())
    bequests_.push_back({slot, tracks[slot].id, tracks[slot].seen});
}

void Inheritance::pass_to(Slot slot, const Claim& sighting, Instant measured, bool newly_heard,
                          Tracks& tracks) {
  Track& heir = tracks[slot];
  open_ |= newly_heard && was_carried_far(slot, measured, tracks);
  if (heir.tally.reporters > 0 || heir.existence.affirmed + heir.existence.denied > 0) return;
  std::erase_if(bequests_, [&](const Bequest& bequest) {
    const Track& track = tracks[bequest.slot];
    return track.id != bequest.id || track.seen != bequest.seen || track.superseded;
  });
  Track* best = nullptr;
  float least = 1;
  for (const Bequest& bequest : bequests_) {
    Track& track = tracks[bequest.slot];
    if (bequest.slot == slot || family_of(track.kind) != family_of(sighting.kind)) continue;
    const float share = misfit(sighting, measured, bequest.slot, tracks);
    // Of a track and its newborn twin, the one with the evidence matters.
    const float cost = share - (track.existence.affirmed + track.existence.denied) / Existence::kMemory;
    if (share > 1 || cost > least) continue;
    least = cost;
    best = &track;
  }
  if (best == nullptr) return;
  const bool long_lost = measured - best->seen > kMostMisdated;
  // Two tracks that were saved a moment ago are where they belong, and the rule for twins settles them.
  if (heir.inherited && !long_lost) return;
  best->superseded = true;
  heir.existence = best->existence;
  if (long_lost && !newly_heard) return;
  open_ |= long_lost;
  heir.pending_existence = best->pending_existence;
  heir.committed_existence = best->committed_existence;
  heir.ever_committed = heir.pending = true;
}

}  // namespace harborline::fusion
