// The table of a region's tracks: predict, spawn, merge and prune.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "city/area.h"
#include "tracker/keep_if.h"
#include "tracker/roll_call.h"
#include "tracker/search.h"

namespace harborline::tracker {

// Ids are the same in every region that tracks an object. One is the cluster's incarnation, a count, and the
// region that gave it. A region counts on from the latest id that it has heard, so all can tell the older.
class IdSource {
 public:
  IdSource(RegionId region, std::size_t regions);

  ObjectId next();
  void hear(ObjectId id) {
    if (is_older(last(), id)) catch_up_with(id);
  }
  // What a commit saves.
  ObjectId last() const {
    return awaited_ && is_older(ObjectId{last_}, *awaited_) ? *awaited_ : ObjectId{last_};
  }
  void proposed() { proposed_ = last(); }
  void committed();
  // Skips the ids that the last leader may have given after it saved this one.
  void resume_after(ObjectId saved);
  // And those of so many later leaders, which saved nothing.
  void skip_leaders(std::uint32_t leaders);
  // Gives only the counts with this remainder, since the region's other engines give the rest.
  void take_share(std::uint32_t share, std::uint32_t shares) {
    std::tie(share_, shares_) = std::pair(share, shares);
  }
  // After a restore nobody knows how far the count had gone, so it goes on under other first bits.
  void belong_to(std::uint32_t incarnation) { band_ = incarnation << (32 - kBandBits); }
  // Counts wrap.
  static bool is_older(ObjectId one, ObjectId other) {
    return static_cast<std::int32_t>((raw(one) - raw(other)) << kBandBits) < 0;
  }

 private:
  void catch_up_with(ObjectId id);

  // Each more doubles the restores after which an id may return, and halves the time until counts wrap.
  static constexpr int kBandBits = 2;
  std::uint32_t band_ = 0;
  std::uint32_t step_;
  std::uint32_t last_;
  // The next leader skips only so far from what was saved, so a count beyond this waits for a commit.
  std::optional<ObjectId> limit_;
  std::optional<ObjectId> awaited_;
  std::optional<ObjectId> proposed_;
  std::uint32_t share_ = 0;
  std::uint32_t shares_ = 1;
};

class Tracks {
 public:
  Tracks(RegionId region, std::size_t regions) : ids_(region, regions) {}

  Track& operator[](Slot slot) { return tracks_[slot]; }
  const Track& operator[](Slot slot) const { return tracks_[slot]; }
  // By slot, for a loop that would otherwise read the vector again after each write.
  Track* data() { return tracks_.data(); }
  bool holds(Slot slot, std::uint16_t generation) const { return tracks_[slot].generation == generation; }
  Slot find(ObjectId id) const;
  void expect_find(ObjectId id) const { by_id_.prefetch(id); }
  std::size_t slots() const { return tracks_.size(); }
  std::span<const Slot> in_id_order() const { return order_; }
  IdSource& ids() { return ids_; }
  const IdSource& ids() const { return ids_; }

  Vec2 velocity(Slot slot) const { return high_of(motions_[slot]); }
  Vec2 position(Slot slot, Instant time) const { return forecast(time)[slot]; }
  using Forecast = tracker::Forecast;
  Forecast forecast(Instant time) const {
    return {tracks_.data(), motions_.data(), reaches_m_, in_seconds(time - epoch_)};
  }
  // Starts to fetch what every search reads.
  void expect_search() const {
    hint_items(motions_);
    hint_items(reaches_m_);
  }
  // Lists the tracks that reach into `bounds` at that time.
  void near(const Bounds& bounds, Instant time, std::vector<Slot>& out) const {
    list_near(forecast(time), bounds, out);
  }
  // The same for those whose centres are within `radius_m`, apart from the tracks of these claims.
  void within(Vec2 centre, float radius_m, Instant time, std::vector<Slot>& out,
              std::span<const Claim> but = {}) const;

  // Those that were longer than any road vehicle as the last round ended. Some may have ended since.
  std::span<const Slot> trains() const { return trains_; }

  void place(Slot slot, Vec2 position, Vec2 velocity, Instant time) {
    motions_[slot] = carried(lanes_of(position, velocity), in_seconds(epoch_ - time));
  }
  // Takes place, velocity and covariance from the track's votes, unless none places it. It then coasts.
  void update_motion(Slot slot, Track& track);
  // The same for class, size, heading and reach, which change slowly enough to wait for the end of a round.
  void update_shape(Slot slot, Instant now);

  // Starts a track with no votes, under the claim's id if that is free. kNoSlot if the table is full.
  Slot spawn(const Claim& claim, Heading ahead, Instant time);
  // Notes the id that a sighting came with, if any. The track takes it if it is free, and older or the only
  // one in use. It is in use for so many rounds, until the sender's next sighting is overdue.
  void adopt(Slot slot, ObjectId id, std::uint8_t rounds = kRoundsIdKept) {
    Track& track = tracks_[slot];
    if ((id == ObjectId{}) | (id == track.id) || rename(slot, id))
      track.rounds_id_kept = std::max(track.rounds_id_kept, rounds);
  }
  // Ends the lesser of two tracks of one object.
  void merge(Slot one, Slot other);
  // Moves the epoch to `now`, ages every track, and prunes those that nobody has seen for long.
  void end_round(Instant now, const RollCall& roll);
  void retime(Duration later);
  // Reports may be going unheard, so for a while tracks live longer.
  void note_outage(Instant now) { outage_until_ = now + kTimeToReturn; }
  void prune_none_before(Instant time) { spared_until_ = time; }

 private:
  void enter(Slot slot, ObjectId id);
  void leave(Slot slot);
  bool rename(Slot slot, ObjectId id);
  void release(Slot slot);
  bool has_ended(const Track& track, Instant now) const;

  IdSource ids_;
  Instant epoch_;
  Instant outage_until_ = kLongAgo;
  Instant spared_until_ = kLongAgo;
  std::vector<Track> tracks_;
  // Each report searches these two, so they lie apart from the tracks.
  std::vector<Floats> motions_;
  std::vector<float> reaches_m_;
  absl::flat_hash_map<ObjectId, Slot> by_id_;
  std::vector<Slot> order_;
  std::vector<Slot> free_;
  std::vector<Slot> trains_;
};

inline void Tracks::update_motion(Slot slot, Track& track) {
  const Tally& tally = track.tally;
  if (!tally.has(kPlace)) return;
  const Floats variances = lesser(tally.variances() * (tally.ballot.seen > 0 ? 1 : 1 / kTrustSteps),
                                  Floats{kMostCoastingM2, square(track.parameters().speed_mps)});
  motions_[slot] = tally.motion_at(epoch_);
  track.covariance = {variances[kPlace], variances[kVelocity]};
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
