#include "tracker/scene.h"

#include "base/vectorised.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tracker/scene.cpp"
#include <hwy/foreach_target.h>

#include "tracker/rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace harborline::tracker::HWY_NAMESPACE {
namespace {

constexpr const Track& kTrack = kAny<Track>;
constexpr const Ballot& kBallot = kTrack.tally.ballot;
constexpr const SceneObject& kObject = kAny<SceneObject>;

constexpr int microseconds(Duration span) { return static_cast<int>(span.count()); }

// All who cover it, less one reporter. Those who miss it may include its last reporter, or the vehicle that
// speaks for its reporter.
Counts witnesses_of(const Rows<Track>& track) {
  const Masks reporter_counted =
      (track[kBallot.seen] + track[kTrack.tally.seconders] > 0) | (track[kTrack.tally.reporters] == 0);
  return max(track[kBallot.seen] + track[kBallot.covered] - (1 & reporter_counted), 0);
}

// A miss makes a witness, but bears nothing out: two sightings must not turn verified because a third vehicle
// looks and sees nothing.
Masks is_borne_out(const Rows<Track>& track, Points velocity, Counts witnesses, Counts since_three_us) {
  const auto say_of = [&](Sort sort) {
    return (track[kTrack.other_sort] == +sort) & track[kTrack.tally.names.sorts[sort]];
  };
  const Counts otherwise = (say_of(kVehicles) | say_of(kPeople)) / Names::kNamesClass;
  const Counts seen = min(track[kBallot.seen] - otherwise, track[kBallot.agreeing[kPlace]]);
  const Counts missed = track[kBallot.missed];
  const Counts needed = since_three_us < microseconds(kThirdMayLapse) ? each(2) : each(3);
  const Masks outlasts_doubt = (missed == 0) | (track[kTrack.rounds_corroborated] >= +kRoundsToBeHeard);
  const Masks adrift = (track[kBallot.agreeing[kVelocity]] < 2) &
                       ((norm_squared(velocity) > square(kUnprovedMps)) |
                        (track[kTrack.covariance.velocity] > square(kUnknownVelocityMps)));
  return (witnesses - otherwise >= 2) & (seen >= needed) &
         (seen > missed + track[kTrack.yet_to_speak] + track[kTrack.unheard_missed]) & outlasts_doubt &
         (track[kTrack.rounds] >= +kRoundsToBeHeard) & (track[kTrack.belief.committed] > kVerifiedAbove) &
         ~adrift & track[kTrack.shown_by_several] & ~track[kTrack.rests_on_outvoted];
}

// A driver may ignore what is refuted, so what three vehicles have lately seen never is.
Masks is_disproved(const Rows<Track>& track, Counts since_three_us) {
  const Counts refuting = track[kBallot.refuting];
  return (refuting >= 2) &
         (refuting > track[kBallot.seen] + track[kTrack.yet_to_speak] + track[kTrack.unheard_seen]) &
         (reals(track[kBallot.nats]) >= kRefutingNats * kStepsPerNat) &
         (track[kTrack.belief.committed] < kRefutedBelow) & (track[kTrack.rounds_unrefutable] == 0) &
         (since_three_us >= microseconds(kCorroboration));
}

}  // namespace

HWY_FLATTEN void describe(const Forecast forecast, std::span<const Slot> slots, Instant now, bool degraded,
                          SceneObject* objects) {
  for (std::size_t first = 0; first < slots.size(); first += kLanes) {
    const std::size_t count = std::min(kLanes, slots.size() - first);
    Rows<Track> track(count, [&](std::size_t lane) { return &forecast.tracks[slots[first + lane]]; });
    Rows<Motion> motion(count, [&](std::size_t lane) {
      return reinterpret_cast<const Motion*>(&forecast.motions[slots[first + lane]]);
    });
    track.load(kTrack.seen, kTrack.tally.names.sorts);
    motion.load();
    const Points velocity = motion[kAny<Motion>.velocity];
    const Counts witnesses = witnesses_of(track) & each(!degraded);
    const Masks decidable = (witnesses >= 2) & track[kTrack.belief.is_committed];
    const Counts since_three_us = track.since(kTrack.seen_by_three, now);
    const Masks verified = decidable & is_borne_out(track, velocity, witnesses, since_three_us);
    const Masks refuted = decidable & is_disproved(track, since_three_us);
    const Reals since_s = reals(track.since(kTrack.seen, now)) * 1e-6F;
    const Reals acceleration = look_up(kByFamily, track[kTrack.family], &FamilyParameters::acceleration_mps2);
    const Reals variance =
        max(track[kTrack.covariance.position],
            square(reals(track[kTrack.stated_sigma]) / kStatedSigmaStepsPerM)) +
        square(since_s) * (track[kTrack.covariance.velocity] + square(acceleration * since_s / 2));

    static_assert(raw(Status::kUnverified) == 0 && kRefutedBelow < kVerifiedAbove);
    Rows<SceneObject> object(count, [&](std::size_t lane) { return &objects[first + lane]; });
    object.clear();
    object.set(kObject.id, track[kTrack.id]);
    object.set(kObject.kind, track[kTrack.kind]);
    object.set(kObject.status, (verified & +raw(Status::kVerified)) | (refuted & +raw(Status::kRefuted)));
    object.set(kObject.witnesses, min(witnesses, UINT8_MAX));
    object.set(kObject.position, motion[kAny<Motion>.position] + velocity * forecast.time_s);
    object.set(kObject.velocity, velocity);
    object.set(kObject.heading_deg, reals(track[kTrack.heading]) * degrees_of(1));
    for (const auto side : {&Size::length, &Size::width, &Size::height})
      object.set(kObject.size.*side, track[kTrack.shown_size.*side]);
    object.set(kObject.existence, track[kTrack.belief.committed]);
    object.set(kObject.age_s, max(since_s, 0.0F));
    object.set(kObject.sigma_m, min(sqrt(variance + square(kSharedSigmaM)), kMostSigmaM));
    object.set(kObject.borne_out, verified & track[kTrack.borne_out]);
    object.store();
  }
}

}  // namespace harborline::tracker::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harborline::tracker {

HWY_EXPORT(describe);

namespace {

HARBORLINE_VECTORISED void find_cells(const Forecast tracks, const Area& area,
                                      std::int32_t* __restrict cells) {
  const auto* motion = reinterpret_cast<const float*>(tracks.motions);
  for (std::size_t slot = 0; slot < tracks.reaches_m.size(); ++slot, motion += 4)
    cells[slot] = area.cell_at(Vec2{motion[0], motion[1]} + Vec2{motion[2], motion[3]} * tracks.time_s);
}

// In rising order of id. Valid until the thread's next call.
std::vector<Slot>& slots_inside(const Tracks& tracks, const Area& area, Instant now) {
  area.expect();
  std::array<std::int32_t, kMaxTracks + kMostLanes> cells;
  find_cells(tracks.forecast(now), area, cells.data());
  thread_local std::vector<Slot> slots;
  slots.assign(tracks.in_id_order().begin(), tracks.in_id_order().end());
  keep_if(slots, [&](Slot slot) {
    const Track& track = tracks[slot];
    return area.has_cell(cells[slot]) ||
           (is_extensive(track.shown_size) &&
            area.meets({tracks.position(slot, now), track.axis(), track.shown_size}));
  });
  return slots;
}

}  // namespace

bool shows(const Track& track, Instant now) {
  const bool believed =
      (track.belief.committed > kVerifiedAbove) & (track.belief.working.affirmed > kRoundsToLinger);
  return (track.tally.reporters + track.rounds_to_show > 0) |
         (now - track.seen <= kUnbelievedLinger + believed * (kBelievedLinger - kUnbelievedLinger));
}

bool cut_scene(Tracks& tracks, const Area& area, Instant now, bool degraded,
               std::vector<SceneObject>& objects) {
  std::vector<Slot>& slots = slots_inside(tracks, area, now);
  const Forecast forecast = tracks.forecast(now);
  for (const Slot slot : slots) forecast.tracks[slot].hint_standing();
  keep_if(slots, [&](Slot slot) { return shows(forecast.tracks[slot], now); });
  objects.resize(slots.size());
  HWY_DYNAMIC_DISPATCH(describe)(forecast, slots, now, degraded, objects.data());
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
  std::array<int, kMaxTracks> generations;  // Of the tracks that are inside.
  std::fill_n(generations.begin(), tracks.slots(), -1);
  for (const Slot slot : slots_inside(tracks, area, now)) generations[slot] = tracks[slot].generation;
  const auto is_inside = [&](const Subject& vote) { return generations[vote.slot] == vote.generation; };
  for (const Voter& voter : voters.all()) hint_items(voter.subjects);
  for (const Voter& voter : voters.all()) {
    // Its sightings may show for longer than they have weight.
    if (now > std::max(voter.expires, voter.stands_until) ||
        !(area.contains(voter.standpoint) || std::ranges::any_of(voter.subjects, is_inside)))
      continue;
    const bool on_probation = voter.stamp.value_or(Stamp{}).on_probation;
    if (voter.stamp && !on_probation && now <= voter.expires) {
      out.push_back({voter.sender.vehicle, voter.stamp, voter.standpoint});
    } else {
      out.push_back({voter.sender.vehicle, std::nullopt, voter.standpoint,
                     on_probation ? Cause::kProbation : voter.why_unweighed(now)});
    }
  }
}

void weigh_existence(Tracks& tracks, float rounds) {
  for (const Slot slot : tracks.in_id_order()) tracks[slot].hint_standing();
  for (const Slot slot : tracks.in_id_order()) {
    Track& track = tracks[slot];
    Belief& belief = track.belief;
    // A new track's first commit counts a whole round, however soon it comes.
    const float share = (belief.is_committed ? rounds : 1) / kTrustSteps;
    const float affirmed = static_cast<float>(track.tally.ballot.seen_trust) * share;
    // Votes that only count heads disprove nothing, but a claim that they outnumber earns no belief.
    const Ballot& ballot = track.tally.ballot;
    const int undecided = ballot.seen >= 3 && ballot.missed >= ballot.seen ? ballot.seen_trust : 0;
    // The first to report to a new leader miss what they would have left to its many witnesses.
    if ((undecided > 0) & track.inherited & (track.rounds <= 2 * kRoundsToBeHeard)) continue;
    const int against = std::max(ballot.covered_trust, undecided);
    const float denied = static_cast<float>(against) * share;
    // Each round of votes fades the older ones by its own weight.
    const float kept = kExistenceMemory / (kExistenceMemory + affirmed + denied);
    belief.working = {(belief.working.affirmed + affirmed) * kept, (belief.working.denied + denied) * kept};
    if (track.rounds_unwitnessed > kRoundsUnwitnessed)
      belief.working.affirmed *= 1 - (1 - kUnwitnessedKept) * rounds;
    belief.proposed = belief.working.packed();
    // Those who have left count for as long as their evidence does.
    const float voting =
        static_cast<float>(ballot.seen_trust + against) * (Belief::kWitnessSteps / kTrustSteps);
    const float lately = voting + (static_cast<float>(belief.witnesses) - voting) * kept;
    belief.witnesses = static_cast<std::uint8_t>(std::clamp(std::max(voting, lately), 1.0F, 255.0F));
  }
}

void commit_existence(Tracks& tracks) {
  for (const Slot slot : tracks.in_id_order()) tracks[slot].belief.commit();
}

}  // namespace harborline::tracker
#endif
