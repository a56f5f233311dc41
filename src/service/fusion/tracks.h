// The objects that a region knows of.
#pragma once

#include <span>

#include "base/prefetch.h"
#include "base/time.h"
#include "city/area.h"
#include "fusion/slots.h"

namespace harborline::fusion {

// More lets a region hold a denser crowd, and lets a flood of phantoms slow each report more.
inline constexpr std::size_t kMaxTracks = 8192;
// A track outlives its last sighting by this much. More keeps ids through gaps and shows a phantom's return
// to the same witnesses, and costs time on ghosts.
inline constexpr Duration kTrackLifetime = 1300ms;
// An outage keeps a track for this long, the most that a save holds. A restored one that may be far out of
// date counts as unseen for as long.
inline constexpr Duration kLongLost = 2550ms;
// After an outage, a track has this long to be seen again.
inline constexpr Duration kTimeToReturn = 500ms;
// A vehicle keeps its spot this long without claiming it again.
inline constexpr Duration kSpotLifetime = 500ms;
// More forgives the last vehicle that still sees a hard object, and one that goes on claiming what has gone.
inline constexpr Duration kCorroboration = 4s;
// By this many rounds from its birth, each vehicle in view of a track has had a report in which to deny it.
inline constexpr std::uint8_t kRoundsToBeHeard = 2;
// What some vehicle doubts is verified only once three sightings have stood at the ends of this many rounds,
// which one report's ghost seldom does. More holds out against longer ghosts, and is slower to verify.
inline constexpr std::uint8_t kRoundsToOutlastDoubt = 2;
// Two ends of rounds have a whole round between them, and so a scene on the feed.
inline constexpr std::uint8_t kRoundsOwed = 2;

// The existence Beta, in rounds of one full witness. The uniform prior is kept apart, so that it never fades.
struct Existence {
  float affirmed = 0;
  float denied = 0;

  float mean() const { return (kPrior + affirmed) / (2 * kPrior + affirmed + denied); }
  static constexpr float kPrior = 0.25F;
  // Each round of votes fades older ones by its weight over this. More rides out a witness's lapse, and is
  // slower to change its mind.
  static constexpr float kMemory = 10;
};

// As it is committed.
struct PackedExistence {
  static constexpr float kSteps = 255 / Existence::kMemory;
  std::uint8_t affirmed = 0;
  std::uint8_t denied = 0;

  static PackedExistence of(Existence belief) {
    return {quantise<std::uint8_t>(belief.affirmed, kSteps), quantise<std::uint8_t>(belief.denied, kSteps)};
  }
  Existence value() const {
    return {static_cast<float>(affirmed) / kSteps, static_cast<float>(denied) / kSteps};
  }
  void fields(auto& io) { io(affirmed, denied); }
};

// What scenes and shadows read of a track comes first, up to the tally's `box`.
struct alignas(kCacheLineBytes) Track {
  Instant seen;
  ObjectId id{};  // Zero in a free slot.
  ObjectClass kind{};
  Heading heading = 0;
  bool has_heading = false;
  bool measured = false;     // Its size comes from boxes, and not from its class.
  bool echo = false;         // It stands for a sighting as reported, which was fused farther off.
  bool named = false;        // Its class is a detector's, and not a guess from a vehicle's own size.
  std::uint8_t strides = 0;  // The steps from which its velocity has been derived. It saturates.
  std::uint8_t rounds = 0;   // Since birth. It saturates.
  Size size;
  Existence existence;
  float pending_existence = 0.5F;
  float committed_existence = 0.5F;

  VehicleId occupant{};  // The connected vehicle that this object is, while occupied().
  Instant occupied_until;
  // Until then it is no vehicle's phantom: three witnesses have lately seen it, and outnumbered the rest.
  Instant corroborated_until;
  // The object that this track's only reporter stopped listing, close by, just as this track began.
  ObjectId split_from{};
  bool ever_committed = false;
  bool pending = false;
  bool inherited : 1 = false;   // From the last leader, and its vehicles have yet to be heard.
  bool superseded : 1 = false;  // Since its last sighting, one on its spot has gone to another track.
  // Counts down from a sighting's arrival, however late. The track shows until it reaches zero.
  std::uint8_t rounds_owed : 2 = 0;
  std::uint8_t rounds_corroborated : 2 = 0;  // Since it last was not corroborated. It saturates.
  std::uint8_t rounds_apart = 0;  // Counts down from a report that listed both it and another on its spot.
  Tally tally;
  Vec2 derived_velocity;  // Stands in for the velocity that a sighting lacks.

  ObjectClass apparent_kind() const { return apparent_class(kind, size.length); }
  bool occupied(Instant now) const { return now < occupied_until; }
};

static_assert(sizeof(Track) <= 3 * kCacheLineBytes, "each vote fetches a whole track");
inline constexpr std::size_t kStandingBytes = 2 * kCacheLineBytes;
static_assert(offsetof(Track, tally.box) <= kStandingBytes);

// Where every slot's track is at one instant, from one standpoint. A free slot is far away.
struct Forecast {
  Vec2 standpoint;
  float since_epoch_s = 0;
  std::vector<float> x;
  std::vector<float> y;

  Vec2 offset(Slot slot) const { return {x[slot], y[slot]}; }
  // The slots less than `radius_m` from the place at this offset, in rising order.
  void around(Vec2 centre, float radius_m, std::vector<Slot>& out) const;
};

// Witnesses' votes on a track over the last seconds, and those of them that were misses in clear view.
struct RecentVotes {
  float all = 0;
  float missed = 0;

  void add_round(const Ballot& ballot);
};

class Tracks {
 public:
  Track& operator[](Slot slot) { return tracks_[slot]; }
  const Track& operator[](Slot slot) const { return tracks_[slot]; }
  bool holds(Slot slot, ObjectId id) const { return slot < tracks_.size() && tracks_[slot].id == id; }
  // These two fetch all of a track but what only counting a vote needs.
  void prefetch(std::span<const Slot> slots) const {
    for (const Slot slot : slots)
      harborline::prefetch(std::as_bytes(std::span(&tracks_[slot], 1)).first(kStandingBytes));
  }
  void hint_standing(Slot slot) const { hint(&tracks_[slot], kStandingBytes); }
  std::size_t slots() const { return tracks_.size(); }
  std::span<const Slot> in_id_order() const { return order_; }
  // Marks the slots whose tracks are in `area` at that time.
  void mark_inside(const Area& area, float since_epoch, Marks& out) const;
  // The same slots, in order of id.
  void list_inside(const Area& area, float since_epoch, std::vector<Slot>& out) const;

  float since_epoch_s(Instant time) const { return static_cast<float>(seconds(time - epoch_)); }
  // Exact enough that a vote leaves the sums as it found them, though the epoch has moved.
  double age_s(Instant time) const { return seconds(epoch_ - time); }
  Vec2 velocity(Slot slot) const { return {vx_[slot], vy_[slot]}; }
  Vec2 position(Slot slot, float since_epoch) const {
    return Vec2{x_[slot], y_[slot]} + velocity(slot) * since_epoch;
  }
  void forecast(Vec2 standpoint, Instant time, Forecast& out) const;

  // Starts a track with no votes. kNoSlot if the table is full.
  Slot start(const Claim& claim, Instant measured);
  // Adds a vote, or with a `sign` of -1 takes it out. `age_s` is age_s() of the vote's instant.
  void count(const Vote& vote, double age_s, int sign) {
    Tally& tally = tracks_[vote.slot].tally;
    tally.count(vote, age_s, sign);
    if (tally.reporters > 0 && affirms(vote.claim.stance))
      place(vote.slot, tally.position_at(0), tally.velocity());
  }
  // Lets a counted sighting shape the track's class and heading.
  void observe(const Vote& vote, Instant measured);
  // Learns from one vehicle's step between two sightings, in which that vehicle's lasting errors cancel.
  void derive_velocity(Slot slot, Vec2 stride_mps);

  // Moves the epoch to `now`, ends tracks that nobody has seen for long, and refreshes boxes and velocities.
  void end_round(Instant now);
  RecentVotes recent_votes(Slot slot) const {
    return slot < recent_votes_.size() ? recent_votes_[slot] : RecentVotes{};
  }
  void end_none_before(Instant time) { spared_until_ = time; }
  // Reports may be going unheard, so for a while a track ends only once it is long lost.
  void note_outage(Instant now) { lenient_until_ = now + kTimeToReturn; }

  // Track ids go on from here.
  std::uint32_t next_id() const { return next_id_; }
  void set_next_id(std::uint32_t id) { next_id_ = id; }

 private:
  void place(Slot slot, Vec2 position, Vec2 motion) {
    x_[slot] = position.x;
    y_[slot] = position.y;
    vx_[slot] = motion.x;
    vy_[slot] = motion.y;
  }
  void advance(Slot slot, Duration step);

  Instant epoch_;
  Instant spared_until_ = Instant::min();
  Instant lenient_until_ = Instant::min();
  std::uint32_t next_id_ = 1;
  std::vector<Track> tracks_;
  std::vector<RecentVotes> recent_votes_;  // By slot, as of the last round.
  // Motion at the epoch, apart from the rest: every report reads all of it.
  std::vector<float> x_;
  std::vector<float> y_;
  std::vector<float> vx_;
  std::vector<float> vy_;
  std::vector<Slot> order_;
  std::vector<Slot> free_;
};

}  // namespace harborline::fusion
