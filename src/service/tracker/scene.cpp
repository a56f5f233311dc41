#include "tracker/scene.h"

#include "base/batch.h"
#include "base/masks.h"
#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

// What a scene needs to know of a track. A busy segment cuts a hundred frames a second, so tracks are weighed
// in batches, and nothing here may branch.
struct Evidence {
  int seen, missed, covered, nats;  // Of the ballot.
  int seen_otherwise, reporters, seconders, may_yet_second, may_yet_deny;
  int rounds, rounds_corroborated, rounds_to_show, rounds_unrefutable;
  int since_seen_us, since_three_us;
  int is_committed, is_adrift, is_seconded;
  float committed, affirmed;
  float position_variance, velocity_variance;
  float acceleration_mps2;
};

struct Showing {
  Mask shown;
  int status, witnesses;
  float age_s, sigma_m;
};

// Up to half an hour.
constexpr int microseconds(Duration span) {
  return static_cast<int>(std::min<Duration>(span, 30min).count());
}

Evidence evidence_of(const Track& track, Vec2 velocity, Instant now) {
  const Tally& tally = track.tally;
  return {tally.ballot.seen,
          tally.ballot.missed,
          tally.ballot.covered,
          tally.ballot.nats,
          track.seen_otherwise(),
          tally.reporters,
          tally.seconders,
          track.may_yet_second(),
          track.may_yet_deny(),
          track.rounds,
          track.rounds_corroborated,
          track.rounds_to_show,
          track.rounds_unrefutable,
          microseconds(now - track.seen),
          microseconds(now - track.seen_by_three),
          track.belief.is_committed,
          !tally.ballot.bears_out(kVelocity) && (norm_squared(velocity) > square(kUnprovedMps) ||
                                                 track.covariance.velocity > square(kUnknownVelocityMps)),
          track.shown_by_several && !track.rests_on_outvoted,
          track.belief.committed,
          track.belief.working.affirmed,
          std::max(track.covariance.position, square(track.stated_sigma / kStatedSigmaStepsPerM)),
          track.covariance.velocity,
          track.parameters().acceleration_mps2};
}

Mask is_shown(const Evidence& track) {
  const Mask believed = mask_if(track.committed > kVerifiedAbove) & mask_if(track.affirmed > kRoundsToLinger);
  const int linger_us = choose(believed, microseconds(kBelievedLinger), microseconds(kDoubtedLinger));
  return mask_if(track.reporters + track.rounds_to_show > 0) | mask_if(track.since_seen_us <= linger_us);
}

// All who cover it, less one reporter. Those who miss it may include its last reporter, or the vehicle that
// speaks for its reporter.
int witnesses_of(const Evidence& track) {
  const Mask reporter_counted = mask_if(track.seen + track.seconders > 0) | mask_if(track.reporters == 0);
  return std::max(track.seen + track.covered - (1 & reporter_counted), 0);
}

// A miss makes a witness, but bears nothing out: two sightings must not turn verified because a third vehicle
// looks and sees nothing.
Mask is_borne_out(const Evidence& track, int witnesses) {
  const int seen = track.seen - track.seen_otherwise;
  const int needed = choose(mask_if(track.since_three_us < microseconds(kThirdMayLapse)), 2, 3);
  const Mask outlasts_doubt =
      mask_if(track.missed == 0) | mask_if(track.rounds_corroborated >= kRoundsToBeHeard);
  return mask_if(witnesses - track.seen_otherwise >= 2) & mask_if(seen >= needed) &
         mask_if(seen > track.missed + track.may_yet_deny) & outlasts_doubt &
         mask_if(track.rounds >= kRoundsToBeHeard) & mask_if(track.committed > kVerifiedAbove) &
         mask_if(track.is_adrift == 0) & mask_if(track.is_seconded != 0);
}

// A driver may ignore what is refuted, so what three vehicles have lately seen never is.
Mask is_disproved(const Evidence& track) {
  return mask_if(track.covered >= 2) & mask_if(track.covered > track.seen + track.may_yet_second) &
         mask_if(static_cast<float>(track.nats) >= kRefutingNats * kStepsPerNat) &
         mask_if(track.committed < kRefutedBelow) & mask_if(track.rounds_unrefutable == 0) &
         mask_if(track.since_three_us >= microseconds(kCorroboration));
}

Showing showing_of(const Evidence& track, Mask trusted) {
  static_assert(raw(Status::kUnverified) == 0 && kRefutedBelow < kVerifiedAbove);
  const int witnesses = witnesses_of(track) & trusted;
  const Mask decidable = mask_if(witnesses >= 2) & mask_if(track.is_committed != 0);
  const float since_s = static_cast<float>(track.since_seen_us) * 1e-6F;
  const float variance = track.position_variance +
                         Covariance{0, track.velocity_variance}.growth(since_s, track.acceleration_mps2);
  return {is_shown(track),
          decidable & ((is_borne_out(track, witnesses) & raw(Status::kVerified)) |
                       (is_disproved(track) & raw(Status::kRefuted))),
          std::min(witnesses, 255), std::max(since_s, 0.0F),
          std::min(std::sqrt(variance + square(kSharedSigmaM)), float{kMostSigmaM})};
}

}  // namespace

bool shows(const Track& track, Instant now) { return is_shown(evidence_of(track, {}, now)) != 0; }

HARBORLINE_VECTORISED bool cut_scene(Tracks& tracks, const Area& area, Instant now, bool degraded,
                                     std::vector<SceneObject>& objects) {
  thread_local std::vector<Slot> slots;
  slots.assign(tracks.in_id_order().begin(), tracks.in_id_order().end());
  keep_if(slots, tracks.inside(area, now));
  objects.resize(slots.size());
  SceneObject* __restrict end = objects.data();
  const Tracks::Forecast forecast = tracks.forecast(now);
  for (const Slot slot : std::span(slots).first(std::min(slots.size(), 2 * kBatchLanes)))
    forecast.tracks[slot].hint_standing();
  Batch<Evidence> evidence;
  Batch<Showing> showings;
  for (std::span<const Slot> rest = slots; !rest.empty();) {
    const std::span<const Slot> batch = rest.first(std::min(rest.size(), kBatchLanes));
    rest = rest.subspan(batch.size());
    for (std::size_t lane = 0; lane < batch.size(); ++lane)
      evidence.set(lane,
                   evidence_of(forecast.tracks[batch[lane]], high_of(forecast.at_epoch(batch[lane])), now));
    for (const Slot slot : batch) hint(forecast.tracks[slot].shown_size);
    showings.map(evidence, [trusted = mask_if(!degraded)](const Evidence& track) {
      return showing_of(track, trusted);
    });
    for (std::size_t lane = 0; lane < batch.size(); ++lane) {
      const Track& track = forecast.tracks[batch[lane]];
      forecast.tracks[lane + kBatchLanes < rest.size() ? rest[lane + kBatchLanes] : 0].hint_standing();
      const Showing showing = showings[lane];
      const Floats motion = forecast.motion(batch[lane]);
      const bool verified = showing.status == raw(Status::kVerified);
      *end = {.id = track.id,
              .kind = track.kind,
              .status = static_cast<Status>(showing.status),
              .witnesses = static_cast<std::uint8_t>(showing.witnesses),
              .position = low_of(motion),
              .velocity = high_of(motion),
              .heading_deg = degrees_of(track.heading),
              .size = track.shown_size,
              .existence = track.belief.committed,
              .age_s = showing.age_s,
              .sigma_m = showing.sigma_m,
              .borne_out = verified ? track.borne_out : BorneOut{}};
      end += showing.shown & 1;
    }
  }
  objects.resize(end - objects.data());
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
  const Tracks::Inside inside = tracks.inside(area, now);
  const auto is_inside = [&](const Subject& vote) {
    return inside(vote.slot) && tracks.holds(vote.slot, vote.generation);
  };
  for (const Voter& voter : voters.all()) hint_items(voter.subjects);
  for (const Voter& voter : voters.all()) {
    // Its sightings may show for longer than they have weight.
    if (now <= std::max(voter.expires, voter.stands_until) &&
        (area.contains(voter.standpoint) || std::ranges::any_of(voter.subjects, is_inside)))
      out.push_back(
          {voter.sender.vehicle, now <= voter.expires ? voter.stamp : std::nullopt, voter.standpoint});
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
    const float denied = static_cast<float>(std::max(ballot.covered_trust, undecided)) * share;
    // Each round of votes fades the older ones by its own weight.
    const float kept = kExistenceMemory / (kExistenceMemory + affirmed + denied);
    belief.working = {(belief.working.affirmed + affirmed) * kept, (belief.working.denied + denied) * kept};
    if (track.rounds_unwitnessed > kRoundsUnwitnessed)
      belief.working.affirmed *= 1 - (1 - kUnwitnessedKept) * rounds;
    belief.proposed = belief.working.packed();
    belief.is_proposed = true;
  }
}

void commit_existence(Tracks& tracks) {
  for (const Slot slot : tracks.in_id_order()) {
    Belief& belief = tracks[slot].belief;
    belief.committed = Existence::of(belief.proposed).mean();
    belief.is_committed = belief.is_proposed;
  }
}

}  // namespace harborline::tracker
