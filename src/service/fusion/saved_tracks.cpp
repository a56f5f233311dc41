#include "fusion/saved_tracks.h"

namespace harborline::fusion {
namespace {

// A new leader skips the ids that the last may have given out since it saved.
constexpr std::uint32_t kIdsSkipped = 2 * kMaxTracks;
// A saved place and velocity only carry a track to its next sighting. Finer steps make every commit larger.
constexpr float kStepsPerM = 8;
constexpr float kStepsPerMps = 4;
constexpr float kAgeStepsPerS = 100;
constexpr std::uint8_t kHasHeading = 8;
// Tracks that seem no older than this are carried on by their age: an outage of 2 s, and the lease before it.
// Others stay where they were saved. More survives longer outages, and lets a wrong clock carry them too far.
constexpr Duration kLongestCarried = 2300ms;
// Tracks that seem older than this, or from the future, are long lost. More lets a leader publish a belief
// that its successor can't find again, and less degrades more first scenes.
constexpr Duration kSurelyRecent = 700ms;
constexpr Duration kClockSkew = 100ms;

// What is written as a step from the track before, which is near in both. The arithmetic wraps.
struct Spot {
  std::uint32_t id = 0;
  std::uint32_t x = 0;
  std::uint32_t y = 0;
};

// About 15 bytes. Every commit holds every track.
struct SavedTrack {
  std::uint32_t id_step = 0;
  std::int32_t x_step = 0;
  std::int32_t y_step = 0;
  std::int16_t vx = 0;
  std::int16_t vy = 0;
  PackedSize size;
  Heading heading = 0;
  PackedExistence existence;
  std::uint8_t age = 0;
  std::uint8_t traits = 0;  // The class, plus kHasHeading.

  void fields(auto& io) {
    io(Varint{id_step}, Varint{x_step}, Varint{y_step}, Varint{vx}, Varint{vy}, size, heading, existence, age,
       traits);
  }
};

std::uint32_t steps_of(float metres) {
  return quantise<std::int64_t>(std::clamp(metres, -kMaxCoordinateM, kMaxCoordinateM), kStepsPerM);
}

float metres_of(std::uint32_t steps) {
  return static_cast<float>(static_cast<std::int32_t>(steps)) / kStepsPerM;
}

}  // namespace

void save_tracks(const Tracks& tracks, Instant now, Writer& writer) {
  std::vector<SavedTrack> saved;
  saved.reserve(tracks.in_id_order().size());
  const float since_epoch_s = tracks.since_epoch_s(now);
  Spot last;
  for (const Slot slot : tracks.in_id_order()) {
    const Track& track = tracks[slot];
    const Vec2 position = tracks.position(slot, since_epoch_s);
    const Spot spot{raw(track.id), steps_of(position.x), steps_of(position.y)};
    saved.push_back(
        {.id_step = spot.id - last.id,
         .x_step = static_cast<std::int32_t>(spot.x - last.x),
         .y_step = static_cast<std::int32_t>(spot.y - last.y),
         .vx = quantise<std::int16_t>(tracks.velocity(slot).x, kStepsPerMps),
         .vy = quantise<std::int16_t>(tracks.velocity(slot).y, kStepsPerMps),
         .size = track.measured ? PackedSize::of(track.size) : PackedSize{},
         .heading = track.heading,
         .existence = PackedExistence::of(track.existence),
         .age = quantise<std::uint8_t>(static_cast<float>(seconds(now - track.seen)), kAgeStepsPerS),
         .traits = static_cast<std::uint8_t>(raw(track.kind) | (track.has_heading ? kHasHeading : 0))});
    last = spot;
  }
  writer(tracks.next_id(), saved);
}

void restore_tracks(Reader& reader, Duration age, Instant now, Tracks& tracks) {
  const bool recent = age >= -kClockSkew && age <= kSurelyRecent;
  const Instant saved_at = age > Duration{} && age <= kLongestCarried ? now - age : now;
  std::uint32_t next_id = 0;
  std::vector<SavedTrack> all;
  reader(next_id, all);
  Spot spot;
  for (const SavedTrack& saved : all) {
    spot = {spot.id + saved.id_step, spot.x + saved.x_step, spot.y + saved.y_step};
    const Claim claim{
        .position = {metres_of(spot.x), metres_of(spot.y)},
        .velocity = Vec2{static_cast<float>(saved.vx), static_cast<float>(saved.vy)} * (1 / kStepsPerMps),
        .size = saved.size,
        .kind = static_cast<ObjectClass>(saved.traits & ~kHasHeading),
        .heading = saved.heading,
        .has_heading = (saved.traits & kHasHeading) != 0};
    if (claim.kind > ObjectClass::kLast) return reader.fail();
    tracks.set_next_id(spot.id);
    const Slot slot = tracks.start(claim, saved_at);
    if (slot == kNoSlot) return reader.fail();
    Track& track = tracks[slot];
    track.seen =
        saved_at - (recent ? from_seconds(static_cast<float>(saved.age) / kAgeStepsPerS) : kLongLost);
    track.existence = saved.existence.value();
    track.committed_existence = track.pending_existence = track.existence.mean();
    track.ever_committed = track.pending = true;
    track.rounds = kRoundsToBeHeard;
    // Until its vehicles have been heard again, nothing says whether it or a twin is the better supported.
    track.rounds_apart = kRoundsToBeHeard + 1;
    track.inherited = true;
  }
  tracks.set_next_id(next_id + kIdsSkipped);
  // The last leader may have seen a track again after it saved it, and may still have the vehicles.
  tracks.end_none_before(std::max(now + kTimeToReturn, saved_at + kLongestCarried));
}

}  // namespace harborline::fusion
