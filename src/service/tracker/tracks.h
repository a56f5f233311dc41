// The table of a region's tracks: predict, spawn, merge and prune.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "city/area.h"
#include "tracker/marks.h"
#include "tracker/track.h"

namespace harborline::tracker {

// Ids are the same in every region that tracks an object. One is a count, and then the region that gave it.
// A region counts on from the latest id that it has heard, so of two ids for one object all can tell the
// older.
class IdSource {
 public:
  IdSource(RegionId region, std::size_t regions);

  ObjectId next();
  void hear(ObjectId id) {
    if (is_older(ObjectId{last_}, id)) last_ = (raw(id) & ~(step_ - 1)) | (last_ & (step_ - 1));
  }
  ObjectId last() const { return ObjectId{last_}; }
  // Skips the ids that the last leader may have given after it saved this one.
  void resume_after(ObjectId saved);
  // Counts wrap.
  static bool is_older(ObjectId one, ObjectId other) {
    return static_cast<std::int32_t>(raw(one) - raw(other)) < 0;
  }

 private:
  std::uint32_t step_;
  std::uint32_t last_;
};

class Tracks {
 public:
  Tracks(RegionId region, std::size_t regions) : ids_(region, regions) {}

  Track& operator[](Slot slot) { return tracks_[slot]; }
  const Track& operator[](Slot slot) const { return tracks_[slot]; }
  bool holds(Slot slot, std::uint16_t generation) const { return tracks_[slot].generation == generation; }
  // Asks for all of a track but the sums that only a vote needs.
  void hint_standing(Slot slot) const { hint(&tracks_[slot], offsetof(Track, tally.position)); }
  Slot find(ObjectId id) const;
  std::size_t slots() const { return tracks_.size(); }
  std::span<const Slot> in_id_order() const { return order_; }
  IdSource& ids() { return ids_; }
  const IdSource& ids() const { return ids_; }

  Vec2 velocity(Slot slot) const { return {vx_[slot], vy_[slot]}; }
  Vec2 position(Slot slot, Instant time) const {
    return Vec2{x_[slot], y_[slot]} + velocity(slot) * in_seconds(time - epoch_);
  }
  // The same for many slots. Valid until the next spawn.
  struct Forecast {
    const float *x, *y, *vx, *vy;
    // No sighting farther than this from the centre, less its own reach, is in the gate.
    const float* reach_m;
    float time_s;

    Vec2 operator[](Slot slot) const { return {x[slot] + vx[slot] * time_s, y[slot] + vy[slot] * time_s}; }
  };
  Forecast forecast(Instant time) const {
    return {x_.data(), y_.data(), vx_.data(), vy_.data(), reach_.data(), in_seconds(time - epoch_)};
  }
  // Lists the tracks that reach into `bounds` at that time.
  void near(const Bounds& bounds, Instant time, std::vector<Slot>& out);
  // Marks the slots whose tracks are in `area` at that time. Valid until the next of these two calls.
  const Marks& inside(const Area& area, Instant time);

  void place(Slot slot, Vec2 position, Vec2 velocity, Instant time);
  // Takes place, velocity and covariance from the track's votes, if it has any.
  void update_motion(Slot slot);
  // The same for class, size, heading and reach, which change slowly enough to wait for the end of a round.
  void update_shape(Slot slot, Instant now);

  // Starts a track with no votes, under the claim's id if that is free. kNoSlot if the table is full.
  Slot spawn(const Claim& claim, Heading ahead, Instant time);
  // Notes the id that a sighting came with, if any. The track takes it if it is free, and older or the only
  // one in use.
  void adopt(Slot slot, ObjectId id);
  // Ends the lesser of two tracks of one object.
  void merge(Slot one, Slot other);
  // Moves the epoch to `now`, ages every track, and prunes those that nobody has seen for long.
  void end_round(Instant now);
  // Reports may be going unheard, so for a while tracks live longer.
  void note_outage(Instant now) { outage_until_ = now + kTimeToReturn; }
  void prune_none_before(Instant time) { spared_until_ = time; }

 private:
  void enter(Slot slot, ObjectId id);
  void leave(Slot slot);
  void release(Slot slot);
  bool has_ended(const Track& track, Instant now) const;

  IdSource ids_;
  Instant epoch_;
  Instant outage_until_ = kLongAgo;
  Instant spared_until_ = kLongAgo;
  std::vector<Track> tracks_;
  // Motion at the epoch, apart from the rest, since every report reads all of it.
  std::vector<float> x_;
  std::vector<float> y_;
  std::vector<float> vx_;
  std::vector<float> vy_;
  std::vector<float> reach_;
  absl::flat_hash_map<ObjectId, Slot> by_id_;
  std::vector<Slot> order_;
  std::vector<Slot> free_;
  Marks marks_;
  std::vector<std::int32_t> cells_;
};

inline void Tracks::place(Slot slot, Vec2 position, Vec2 velocity, Instant time) {
  const Vec2 at_epoch = position + velocity * in_seconds(epoch_ - time);
  x_[slot] = at_epoch.x;
  y_[slot] = at_epoch.y;
  vx_[slot] = velocity.x;
  vy_[slot] = velocity.y;
}

inline void Tracks::update_motion(Slot slot) {
  Track& track = tracks_[slot];
  const Tally& tally = track.tally;
  if (tally.reporters == 0) return;
  const Vec2 motion = vector_of(tally.velocity.mean());
  const Vec2 position = tally.position_at(epoch_, motion);
  const float scale = tally.ballot.seen > 0 ? 1 : 1 / kTrustSteps;
  track.covariance = {std::min(tally.position.variance() * scale, kMostCoastingM2),
                      std::min(tally.velocity.variance() * scale, square(track.parameters().speed_mps))};
  x_[slot] = position.x;
  y_[slot] = position.y;
  vx_[slot] = motion.x;
  vy_[slot] = motion.y;
}

// The square of a track's gate at that time, before the sighting's own variance is added.
inline float squared_gate(const Track& track, Vec2 velocity, Instant time) {
  // What stood still has turned no corner.
  const float most = track.restored && norm_squared(velocity) > square(kHeadingFromSpeedMps)
                         ? kMostRestoredM2
                         : kMostCoastingM2;
  return square(track.parameters().gate_m) + kGateVariances * std::min(track.variance_at(time), most);
}

}  // namespace harborline::tracker
