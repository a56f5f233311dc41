#include "fusion/tracks.h"

#include "fusion/vectorised.h"

namespace harborline::fusion {
namespace {

constexpr Vec2 kNowhere{1e9F, 1e9F};
// Below this speed a velocity says little of the way that an object faces.
constexpr float kHeadingFromSpeedMps = 2;
// One poor sensor may give a parked car this speed. More keeps a known heading longer in a slow turn.
constexpr float kLoneSpeedErrorMps = 3;
// A derived velocity is too noisy to give a heading before this many strides.
constexpr int kStridesToDerive = 4;
// The share of each round's strides that goes into a derived velocity. More follows a turn sooner, with more
// jitter.
constexpr float kVelocityGain = 0.25F;
constexpr float kWalkingGain = 0.12F;
// A settled velocity takes no stride as farther off than this: such a one joins two different objects.
constexpr float kWildestStrideMps = 8;

HARBORLINE_VECTORISED void extrapolate(const float* __restrict at, const float* __restrict speed,
                                       float* __restrict out, std::size_t count, float origin, float time_s) {
  for (std::size_t index = 0; index < count; ++index) out[index] = at[index] - origin + speed[index] * time_s;
}

HARBORLINE_VECTORISED void mark_near(const float* __restrict x, const float* __restrict y,
                                     std::uint8_t* __restrict marks, std::size_t count, Vec2 centre,
                                     float radius_m) {
  for (std::size_t index = 0; index < count; ++index)
    marks[index] = norm_squared(Vec2{x[index], y[index]} - centre) < square(radius_m);
}

HARBORLINE_VECTORISED void find_cells(const float* x, const float* y, const float* vx, const float* vy,
                                      std::int32_t* __restrict cells, std::size_t count, float time_s,
                                      const Area& area) {
  for (std::size_t index = 0; index < count; ++index)
    cells[index] = area.cell_at(Vec2{x[index], y[index]} + Vec2{vx[index], vy[index]} * time_s);
}

// Fewer notices sooner that an object is hard to see, and is swayed more by one vehicle's lapse.
constexpr float kVotesKeptPerRound = 1 - 1.0F / 150;

}  // namespace

void RecentVotes::add_round(const Ballot& ballot) {
  if (ballot.seen < 2) return;
  all = kVotesKeptPerRound * all + static_cast<float>(ballot.seen + ballot.missed);
  missed = kVotesKeptPerRound * missed + static_cast<float>(ballot.missed);
}

void Forecast::around(Vec2 centre, float radius_m, std::vector<Slot>& out) const {
  thread_local Marks marks;
  mark_near(x.data(), y.data(), clear_marks(marks, x.size()), x.size(), centre, radius_m);
  list_marked(marks, out);
}

void Tracks::mark_inside(const Area& area, float since_epoch, Marks& out) const {
  std::array<std::int32_t, kMaxTracks> cells;
  find_cells(x_.data(), y_.data(), vx_.data(), vy_.data(), cells.data(), slots(), since_epoch, area);
  area.has_cells(std::span(cells).first(slots()), clear_marks(out, slots()));
}

void Tracks::list_inside(const Area& area, float since_epoch, std::vector<Slot>& out) const {
  std::array<std::int32_t, kMaxTracks> cells;
  find_cells(x_.data(), y_.data(), vx_.data(), vy_.data(), cells.data(), slots(), since_epoch, area);
  out = order_;
  keep_if(out, [&](Slot slot) { return area.has_cell(cells[slot]); });
}

void Tracks::forecast(Vec2 standpoint, Instant time, Forecast& out) const {
  out.standpoint = standpoint;
  out.since_epoch_s = since_epoch_s(time);
  out.x.resize(slots());
  out.y.resize(slots());
  extrapolate(x_.data(), vx_.data(), out.x.data(), slots(), standpoint.x, out.since_epoch_s);
  extrapolate(y_.data(), vy_.data(), out.y.data(), slots(), standpoint.y, out.since_epoch_s);
}

Slot Tracks::start(const Claim& claim, Instant measured) {
  if (order_.empty()) epoch_ = measured;
  if (free_.empty()) {
    if (slots() == kMaxTracks) return kNoSlot;
    free_.push_back(static_cast<Slot>(slots()));
    tracks_.emplace_back();
    for (std::vector<float>* column : {&x_, &y_, &vx_, &vy_}) column->emplace_back();
  }
  const Slot slot = free_.back();
  free_.pop_back();
  // When ids wrap, the newest tracks go to the front.
  next_id_ += next_id_ == 0;
  const ObjectId id{next_id_++};
  const bool last = order_.empty() || tracks_[order_.back()].id < id;
  order_.insert(last
                    ? order_.end()
                    : std::ranges::lower_bound(order_, id, {}, [&](Slot other) { return tracks_[other].id; }),
                slot);
  tracks_[slot] = {.seen = measured,
                   .id = id,
                   .kind = claim.kind,
                   .heading = claim.heading,
                   .has_heading = claim.has_heading,
                   .measured = claim.size.length > 0,
                   .named = claim.stance == Stance::kSaw,
                   .size = size_or_typical(claim.size.value(), claim.kind),
                   .derived_velocity = claim.velocity};
  place(slot, claim.position - claim.velocity * since_epoch_s(measured), claim.velocity);
  return slot;
}

void Tracks::observe(const Vote& vote, Instant measured) {
  Track& track = tracks_[vote.slot];
  const Claim& claim = vote.claim;
  track.seen = std::max(track.seen, measured);
  track.superseded = false;
  track.rounds_owed = kRoundsOwed;
  const bool alone = track.tally.reporters == 1;
  if (!alone && (vote.weight == 0 || claim.outlier)) return;
  if (claim.kind != track.kind && claim.kind != ObjectClass::kUnknown && claim.stance == Stance::kSaw) {
    const auto& classes = track.tally.classes;
    if (alone || !track.named || track.kind == ObjectClass::kUnknown ||
        classes[raw(claim.kind)] > classes[raw(track.kind)]) {
      // A box that nobody still gives was measured of something else.
      track.measured &= track.tally.boxes > 0 || family_of(claim.kind) == family_of(track.kind);
      track.kind = claim.kind;
      if (!track.measured) track.size = typical_size(track.kind);
    }
  }
  track.named |= claim.stance == Stance::kSaw;
  // The way that a standing pedestrian faces is mostly noise, and following it would only cost scenes bytes.
  if (!claim.has_heading || (track.has_heading && track.kind == ObjectClass::kPedestrian)) return;
  // Detectors flip boxes end for end, so only the axis is followed: doubling folds a half turn away.
  const int off_axis = static_cast<std::int8_t>((claim.heading - track.heading) * 2) / 2;
  track.heading = track.has_heading ? static_cast<Heading>(track.heading + off_axis / 3) : claim.heading;
  track.has_heading = true;
}

void Tracks::derive_velocity(Slot slot, Vec2 stride_mps) {
  Track& track = tracks_[slot];
  track.strides += track.strides < 255;
  const bool walks = track.kind == ObjectClass::kPedestrian;
  const int sharers = 1 + track.tally.reporters / 2;
  const float steady = (walks ? kWalkingGain : kVelocityGain) / static_cast<float>(sharers);
  // The first strides are averaged. A pedestrian starts from rest, which is nearer the truth than one stride.
  const float gain = std::max(steady, 1 / static_cast<float>(track.strides + (walks ? kStridesToDerive : 0)));
  const Vec2 surprise = stride_mps - track.derived_velocity;
  const float share =
      track.strides > kStridesToDerive ? std::min(kWildestStrideMps / (norm(surprise) + 0.01F), 1.0F) : 1;
  track.derived_velocity += surprise * (gain * share);
}

void Tracks::advance(Slot slot, Duration step) {
  const auto step_s = static_cast<float>(seconds(step));
  Track& track = tracks_[slot];
  Tally& tally = track.tally;
  tally.x += tally.vx * seconds(step);
  tally.y += tally.vy * seconds(step);
  const Vec2 here = position(slot, step_s);
  const Vec2 motion = velocity(slot);
  if (tally.reporters > 0 && tally.velocities == tally.reporters) track.derived_velocity = motion;
  place(slot, here, motion);

  if (tally.ballot.seen >= 3 && tally.ballot.seen > tally.ballot.missed) {
    track.corroborated_until = epoch_ + kCorroboration;
    track.rounds_corroborated += track.rounds_corroborated < kRoundsToOutlastDoubt;
  } else if (epoch_ >= track.corroborated_until) {
    track.rounds_corroborated = 0;
  }
  // Only one vehicle's echo is ever put on a track, so a second witness has seen something there.
  if (tally.ballot.seen >= 2) track.echo = false;
  track.rounds += track.rounds < 255;
  track.rounds_owed -= track.rounds_owed > 0;
  track.rounds_apart -= track.rounds_apart > 0;
  track.inherited &= track.rounds_apart > 0 || tally.reporters == 0;
  if (tally.boxes > 0) {
    track.size = size_or_typical(tally.size(), track.kind);
    track.measured = true;
  }
  const float doubt = track.has_heading
                          ? square(kLoneSpeedErrorMps) / static_cast<float>(std::max<int>(tally.reporters, 1))
                          : 0;
  if (norm_squared(motion) > square(kHeadingFromSpeedMps) + doubt && tally.reporters > 0 &&
      (tally.velocities > 0 || track.strides > kStridesToDerive)) {
    track.heading = heading_along(motion);
    track.has_heading = true;
  }
}

void Tracks::end_round(Instant now) {
  const Duration step = now - epoch_;
  epoch_ = now;
  recent_votes_.resize(tracks_.size());
  const Duration lifetime = now < lenient_until_ ? kLongLost : kTrackLifetime;
  std::erase_if(order_, [&](Slot slot) {
    if (tracks_[slot].tally.reporters > 0 || now - tracks_[slot].seen <= lifetime || now < spared_until_) {
      advance(slot, step);
      recent_votes_[slot].add_round(tracks_[slot].tally.ballot);
      return false;
    }
    tracks_[slot] = {};
    recent_votes_[slot] = {};
    place(slot, kNowhere, {});
    free_.push_back(slot);
    return true;
  });
}

}  // namespace harborline::fusion
