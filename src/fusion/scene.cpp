#include "fusion/scene.h"

namespace harborline::fusion {
namespace {

// Each round of votes fades older ones by its weight over this. More rides out a witness's lapse, and is
// slower to change its mind.
constexpr float kExistenceMemory = 10;
constexpr float kVerifiedAbove = 0.65F;
// With only two vehicles seeing it now, it takes the belief that a third has lately seen it too.
constexpr float kVerifiedByTwoAbove = 0.72F;
constexpr float kRefutedBelow = 0.4F;
// How long an object stays in the scene after its last sighting, if it was believed and if it wasn't. More
// bridges occlusions, and keeps what has gone.
constexpr Duration kBelievedLinger = 600ms;
constexpr Duration kDoubtedLinger = 300ms;
// A new leader skips the ids that the last may have given out since it saved.
constexpr std::uint32_t kIdsSkipped = 2 * kMaxTracks;

Status status_of(const Track& track, int witnesses) {
  if (witnesses < 2 || !track.ever_committed) return Status::kUnverified;
  const Ballot& ballot = track.tally.ballot;
  const float existence = track.committed_existence;
  if (ballot.seen >= 2 && ballot.seen > ballot.missed &&
      existence > (ballot.seen > 2 ? kVerifiedAbove : kVerifiedByTwoAbove)) {
    return Status::kVerified;
  }
  return ballot.denied() && existence < kRefutedBelow ? Status::kRefuted : Status::kUnverified;
}

bool shows(const Track& track, Instant now) {
  return track.tally.reporters > 0 ||
         now - track.seen <= (track.committed_existence > kVerifiedAbove ? kBelievedLinger : kDoubtedLinger);
}

// Copied whole, since every commit holds every track.
struct SavedTrack {
  ObjectId id;
  Vec2 position;
  PackedVec2 velocity;
  PackedSize size;
  Heading heading;
  std::uint8_t affirmed;
  std::uint8_t denied;
  std::uint8_t age;
  std::uint8_t traits;  // The class, plus kHasHeading.
};
static_assert(sizeof(SavedTrack) == 24);
constexpr std::uint8_t kHasHeading = 8;
constexpr float kExistenceSteps = 255 / kExistenceMemory;
constexpr float kAgeStepsPerS = 100;

float rounded(float evidence) {
  return static_cast<float>(quantise<std::uint8_t>(evidence, kExistenceSteps)) / kExistenceSteps;
}

}  // namespace

void cut_scene(const Tracks& tracks, const Area& area, Instant now, bool degraded,
               std::vector<SceneObject>& objects) {
  objects.clear();
  const float since_epoch_s = tracks.since_epoch_s(now);
  const auto inside = [&](Slot slot) { return area.contains(tracks.position(slot, since_epoch_s)); };
  thread_local std::vector<Slot> selected;
  tracks.select(tracks.in_id_order(), inside, selected);
  for (const Slot slot : selected) {
    if (!shows(tracks[slot], now)) continue;
    const Track& track = tracks[slot];
    const Ballot& ballot = track.tally.ballot;
    const int witnesses = degraded ? 0 : std::max(ballot.seen - 1, 0) + ballot.missed;
    objects.push_back({.id = track.id,
                       .kind = track.kind,
                       .status = status_of(track, witnesses),
                       .witnesses = static_cast<std::uint8_t>(std::min(witnesses, 255)),
                       .position = tracks.position(slot, since_epoch_s),
                       .velocity = tracks.velocity(slot),
                       .heading_deg = degrees_of(track.heading),
                       .size = track.size,
                       .existence = track.committed_existence,
                       .age_s = static_cast<float>(seconds(now - track.seen))});
  }
}

void list_contributors(const Voters& voters, const Tracks& tracks, const Area& area, Instant now,
                       std::vector<Contributor>& out) {
  out.clear();
  const float since_epoch_s = tracks.since_epoch_s(now);
  const auto inside = [&](const Vote& vote) {
    return area.contains(tracks.position(vote.slot, since_epoch_s)) && tracks.holds(vote.slot, vote.object);
  };
  for (const Voter& voter : voters.all()) {
    if (now - voter.heard <= kVoteLifetime &&
        (area.contains(voter.standpoint) || std::ranges::any_of(voter.votes, inside))) {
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
    const float kept = kExistenceMemory / (kExistenceMemory + affirmed + denied);
    track.existence = {(track.existence.affirmed + affirmed) * kept,
                       (track.existence.denied + denied) * kept};
    // Scenes use exactly what a restore would.
    track.pending_existence =
        Existence{rounded(track.existence.affirmed), rounded(track.existence.denied)}.mean();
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

void save_tracks(const Tracks& tracks, Instant now, Writer& writer) {
  writer(tracks.next_id());
  writer.varint(tracks.in_id_order().size());
  const float since_epoch_s = tracks.since_epoch_s(now);
  for (const Slot slot : tracks.in_id_order()) {
    const Track& track = tracks[slot];
    const SavedTrack saved{
        track.id,
        tracks.position(slot, since_epoch_s),
        PackedVec2::of(tracks.velocity(slot)),
        track.measured ? PackedSize::of(track.size) : PackedSize{},
        track.heading,
        quantise<std::uint8_t>(track.existence.affirmed, kExistenceSteps),
        quantise<std::uint8_t>(track.existence.denied, kExistenceSteps),
        quantise<std::uint8_t>(static_cast<float>(seconds(now - track.seen)), kAgeStepsPerS),
        static_cast<std::uint8_t>(raw(track.kind) | (track.has_heading ? kHasHeading : 0))};
    writer.append(&saved, sizeof saved);
  }
}

void restore_tracks(Reader& reader, Instant saved_at, Tracks& tracks) {
  std::uint32_t next_id = 0;
  reader(next_id);
  const std::uint64_t count = reader.varint();
  if (count > kMaxTracks) return reader.fail();
  const ByteView bytes = reader.take(count * sizeof(SavedTrack));
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(SavedTrack)) {
    SavedTrack saved{};
    std::memcpy(&saved, &bytes[offset], sizeof saved);
    const Claim claim{.position = saved.position,
                      .velocity = saved.velocity.value(),
                      .size = saved.size,
                      .kind = static_cast<ObjectClass>(saved.traits & ~kHasHeading),
                      .heading = saved.heading,
                      .has_heading = (saved.traits & kHasHeading) != 0};
    if (claim.kind > ObjectClass::kLast || !std::isfinite(norm_squared(saved.position))) return reader.fail();
    tracks.set_next_id(raw(saved.id));
    const Slot slot = tracks.start(claim, saved_at);
    if (slot == kNoSlot) return reader.fail();
    Track& track = tracks[slot];
    track.seen = saved_at - from_seconds(static_cast<float>(saved.age) / kAgeStepsPerS);
    track.existence = {static_cast<float>(saved.affirmed) / kExistenceSteps,
                       static_cast<float>(saved.denied) / kExistenceSteps};
    track.committed_existence = track.pending_existence = track.existence.mean();
    track.ever_committed = track.pending = true;
  }
  tracks.set_next_id(next_id + kIdsSkipped);
}

}  // namespace harborline::fusion
