#include "fusion/scene.h"

namespace harborline::fusion {
namespace {

constexpr float kVerifiedAbove = 0.65F;
// An object that three saw stays verified for this long while one of them misses it. More rides out longer
// lapses, and keeps a witness whose view is blocked by something unknown.
constexpr Duration kThirdMayLapse = 300ms;
constexpr float kRefutedBelow = 0.4F;
// How surprising it must be that its doubters all miss a real object: about 1 in 90. More refutes fewer real
// people where sensors are poor, and leaves more phantoms unverified.
constexpr float kRefutingNats = 4.5F;
// How long an object stays in the scene after its last sighting, if it was believed and if it wasn't. More
// bridges occlusions, and keeps what has gone.
constexpr Duration kBelievedLinger = 600ms;
constexpr Duration kDoubtedLinger = 300ms;

// What follows joins its tests with & and |, since no processor could predict them from object to object.

// All who cover it, less one reporter. Those who miss it may include its last reporter, or the vehicle that
// speaks for its reporter.
int witnesses_of(const Tally& tally) {
  const Ballot& ballot = tally.ballot;
  const bool reporter_counted = (ballot.seen > 0) | (tally.reporters == 0) | (tally.seconders > 0);
  return std::max(ballot.seen + ballot.missed - reporter_counted, 0);
}

// Witnesses that see a vehicle where the track is a person, or the reverse. They bear out neither.
int seen_otherwise(const Track& track) {
  int vehicles = 0;
  int people = 0;
  for (std::size_t kind = raw(ObjectClass::kUnknown) + 1; kind < kObjectClassCount; ++kind)
    (is_small(kFamilies[kind]) ? people : vehicles) += track.tally.classes[kind];
  return vehicles * !confusable(track.kind, ObjectClass::kCar) +
         people * !confusable(track.kind, ObjectClass::kPedestrian);
}

// A miss makes a witness, but bears nothing out: two sightings must not turn verified because a third vehicle
// looks and sees nothing.
bool borne_out(const Track& track, int witnesses, Instant now) {
  const Ballot& ballot = track.tally.ballot;
  const int otherwise = track.named * seen_otherwise(track);
  const int seen = ballot.seen - otherwise;
  const bool lapse = now < track.corroborated_until - kCorroboration + kThirdMayLapse;
  const bool outlasts_doubt = (ballot.doubted == 0) | (track.rounds_corroborated >= kRoundsToOutlastDoubt);
  return (witnesses - otherwise >= 2) & (seen >= 3 - lapse) & (seen > ballot.doubted) & outlasts_doubt &
         (track.rounds >= kRoundsToBeHeard) & (track.committed_existence > kVerifiedAbove);
}

// A driver may ignore what is refuted, so what three vehicles have lately seen never is.
bool disproved(const Track& track, Instant now) {
  const Ballot& ballot = track.tally.ballot;
  return ballot.denied() & (static_cast<float>(ballot.surprise) >= kRefutingNats * kStrengthPerNat) &
         (track.committed_existence < kRefutedBelow) & (now >= track.corroborated_until);
}

Status status_of(const Track& track, int witnesses, Instant now) {
  static_assert(raw(Status::kUnverified) == 0 && kRefutedBelow < kVerifiedAbove);
  const bool decidable = (witnesses >= 2) & track.ever_committed;
  return static_cast<Status>(decidable * (borne_out(track, witnesses, now) * raw(Status::kVerified) +
                                          disproved(track, now) * raw(Status::kRefuted)));
}

bool shows(const Track& track, Instant now) {
  const Duration linger = track.committed_existence > kVerifiedAbove ? kBelievedLinger : kDoubtedLinger;
  return (track.tally.reporters > 0) | (track.rounds_owed > 0) |
         (!track.superseded & (now - track.seen <= linger));
}

}  // namespace

void cut_scene(const Tracks& tracks, const Area& area, Instant now, bool degraded,
               std::vector<SceneObject>& objects) {
  const float since_epoch_s = tracks.since_epoch_s(now);
  thread_local std::vector<Slot> selected;
  tracks.list_inside(area, since_epoch_s, selected);
  objects.resize(selected.size());
  SceneObject* end = objects.data();
  const Slot* slots = selected.data();
  const auto fetch = [&](std::size_t index) { tracks.hint_standing(slots[index]); };
  visit_fetching(selected.size(), fetch, [&](std::size_t index) {
    const Slot slot = slots[index];
    const Track& track = tracks[slot];
    const int witnesses = degraded ? 0 : witnesses_of(track.tally);
    *end = {.id = track.id,
            .kind = track.kind,
            .status = status_of(track, witnesses, now),
            .witnesses = static_cast<std::uint8_t>(std::min(witnesses, 255)),
            .position = tracks.position(slot, since_epoch_s),
            .velocity = tracks.velocity(slot),
            .heading_deg = degrees_of(track.heading),
            .size = track.size,
            .existence = track.committed_existence,
            .age_s = static_cast<float>(seconds(now - track.seen))};
    end += shows(track, now);
  });
  objects.resize(end - objects.data());
}

void list_contributors(const Voters& voters, const Tracks& tracks, const Area& area, Instant now,
                       std::vector<Contributor>& out) {
  out.clear();
  thread_local Marks marks;
  tracks.mark_inside(area, tracks.since_epoch_s(now), marks);
  const std::uint8_t* inside = marks.data();
  for (const Voter& voter : voters.all()) prefetch(std::span(voter.slots));
  const auto votes_inside = [&](const Voter& voter) {
    for (std::size_t index = 0; index < voter.slots.size(); ++index) {
      const Slot slot = voter.slots[index];
      if (inside[slot] && tracks.holds(slot, voter.votes[index].object)) return true;
    }
    return false;
  };
  for (const Voter& voter : voters.all()) {
    if (now - voter.heard <= kVoteLifetime && (area.contains(voter.standpoint) || votes_inside(voter))) {
      out.push_back({voter.vehicle, voter.stamp, voter.standpoint});
    }
  }
}

void weigh_existence(Tracks& tracks, float rounds) {
  for (const Slot slot : tracks.in_id_order()) {
    Track& track = tracks[slot];
    // A new track's first commit counts a whole round, however soon it comes.
    const float share = (track.ever_committed ? rounds : 1) / kFullWeight;
    const float affirmed = static_cast<float>(track.tally.ballot.seen_weight) * share;
    const float denied = static_cast<float>(track.tally.ballot.missed_weight) * share;
    const float kept = Existence::kMemory / (Existence::kMemory + affirmed + denied);
    track.existence = {(track.existence.affirmed + affirmed) * kept,
                       (track.existence.denied + denied) * kept};
    // Scenes use exactly what a restore would.
    track.pending_existence = PackedExistence::of(track.existence).value().mean();
    track.pending = true;
  }
}

void commit_existence(Tracks& tracks) {
  for (const Slot slot : tracks.in_id_order()) {
    Track& track = tracks[slot];
    track.committed_existence = track.pending_existence;
    track.ever_committed = track.pending;
  }
}

}  // namespace harborline::fusion
