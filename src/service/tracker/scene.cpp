#include "tracker/scene.h"

#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

// What follows joins its tests with & and |, since no processor could predict them from object to object.

// All who cover it, less one reporter. Those who miss it may include its last reporter, or the vehicle that
// speaks for its reporter.
int witnesses_of(const Tally& tally) {
  const Ballot& ballot = tally.ballot;
  const bool reporter_counted = (ballot.seen > 0) | (tally.reporters == 0) | (tally.seconders > 0);
  return std::max(ballot.seen + ballot.covered - reporter_counted, 0);
}

// A miss makes a witness, but bears nothing out: two sightings must not turn verified because a third vehicle
// looks and sees nothing.
bool borne_out(const Track& track, int witnesses, Instant now) {
  const Ballot& ballot = track.tally.ballot;
  const int otherwise = track.seen_otherwise();
  const int seen = ballot.seen - otherwise;
  const bool lapse = now - track.seen_by_three < kThirdMayLapse;
  const bool outlasts_doubt = (ballot.missed == 0) | (track.rounds_corroborated >= kRoundsToBeHeard);
  return (witnesses - otherwise >= 2) & (seen >= 3 - lapse) & (seen > ballot.missed) & outlasts_doubt &
         (track.rounds >= kRoundsToBeHeard) & (track.belief.committed > kVerifiedAbove);
}

// A driver may ignore what is refuted, so what three vehicles have lately seen never is.
bool disproved(const Track& track, Instant now) {
  const Ballot& ballot = track.tally.ballot;
  return (ballot.covered >= 2) & (ballot.covered > ballot.seen) &
         (static_cast<float>(ballot.nats) >= kRefutingNats * kStepsPerNat) &
         (track.belief.committed < kRefutedBelow) & (now - track.seen_by_three >= kCorroboration);
}

Status status_of(const Track& track, int witnesses, Instant now) {
  static_assert(raw(Status::kUnverified) == 0 && kRefutedBelow < kVerifiedAbove);
  const bool decidable = (witnesses >= 2) & track.belief.is_committed;
  return static_cast<Status>(decidable * (borne_out(track, witnesses, now) * raw(Status::kVerified) +
                                          disproved(track, now) * raw(Status::kRefuted)));
}

}  // namespace

bool shows(const Track& track, Instant now) {
  const bool believed =
      (track.belief.committed > kVerifiedAbove) & (track.belief.working.affirmed > kRoundsToLinger);
  const Duration linger = believed ? kBelievedLinger : kDoubtedLinger;
  return (track.tally.reporters > 0) | (track.rounds_to_show > 0) | (now - track.seen <= linger);
}

HARBORLINE_VECTORISED bool cut_scene(Tracks& tracks, const Area& area, Instant now, bool degraded,
                                     std::vector<SceneObject>& objects) {
  const Marks& inside = tracks.inside(area, now);
  thread_local std::vector<Slot> slots;
  slots.assign(tracks.in_id_order().begin(), tracks.in_id_order().end());
  keep_if(slots, [&](Slot slot) { return inside[slot] != 0; });
  objects.clear();
  const auto fetch = [&](std::size_t index) { tracks.hint_standing(slots[index]); };
  visit_fetching(slots.size(), fetch, [&](std::size_t index) {
    const Slot slot = slots[index];
    const Track& track = tracks[slot];
    if (!shows(track, now)) return;
    const int witnesses = degraded ? 0 : witnesses_of(track.tally);
    objects.push_back(
        {.id = track.id,
         .kind = track.kind,
         .status = status_of(track, witnesses, now),
         .witnesses = static_cast<std::uint8_t>(std::min(witnesses, 255)),
         .position = tracks.position(slot, now),
         .velocity = tracks.velocity(slot),
         .heading_deg = degrees_of(track.heading),
         .size = track.size,
         .existence = track.belief.committed,
         .age_s = std::max(in_seconds(now - track.seen), 0.0F),
         .sigma_m = std::min(std::sqrt(track.variance_at(now) + square(kSharedSigmaM)), kMostSigmaM)});
  });
  if (objects.size() <= kMaxSceneObjects) return true;
  const auto worth = [](const SceneObject& object) {
    return std::tuple(object.status == Status::kVerified, object.existence, -object.age_s, object.id);
  };
  std::ranges::nth_element(objects, objects.begin() + kMaxSceneObjects, std::greater{}, worth);
  objects.resize(kMaxSceneObjects);
  std::ranges::sort(objects, {}, &SceneObject::id);
  return false;
}

void list_contributors(const Voters& voters, Tracks& tracks, const Area& area, Instant now,
                       std::vector<Contributor>& out) {
  out.clear();
  const Marks& inside = tracks.inside(area, now);
  const auto is_inside = [&](const Vote& vote) {
    return inside[vote.slot] && tracks.holds(vote.slot, vote.generation);
  };
  for (const Voter& voter : voters.all()) {
    if (now <= voter.expires &&
        (area.contains(voter.standpoint) || std::ranges::any_of(voter.sightings, is_inside) ||
         std::ranges::any_of(voter.misses, is_inside)))
      out.push_back({voter.sender.vehicle, voter.stamp, voter.standpoint});
  }
}

void weigh_existence(Tracks& tracks, float rounds) {
  for (const Slot slot : tracks.in_id_order()) {
    Track& track = tracks[slot];
    Belief& belief = track.belief;
    // A new track's first commit counts a whole round, however soon it comes.
    const float share = (belief.is_committed ? rounds : 1) / kTrustSteps;
    const float affirmed = static_cast<float>(track.tally.ballot.seen_trust) * share;
    const float denied = static_cast<float>(track.tally.ballot.covered_trust) * share;
    // Each round of votes fades the older ones by its own weight.
    const float kept = kExistenceMemory / (kExistenceMemory + affirmed + denied);
    belief.working = {(belief.working.affirmed + affirmed) * kept, (belief.working.denied + denied) * kept};
    if (track.rounds_unwitnessed > kRoundsUnwitnessed)
      belief.working.affirmed *= 1 - (1 - kUnwitnessedKept) * rounds;
    // Scenes use exactly what a restore would.
    belief.proposed = Existence::of(belief.working.packed()).mean();
    belief.is_proposed = true;
  }
}

void commit_existence(Tracks& tracks) {
  for (const Slot slot : tracks.in_id_order()) {
    Belief& belief = tracks[slot].belief;
    belief.committed = belief.proposed;
    belief.is_committed = belief.is_proposed;
  }
}

}  // namespace harborline::tracker
