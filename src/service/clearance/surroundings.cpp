#include "clearance/surroundings.h"

#include "base/vectorised.h"
#include "clearance/parameters.h"
#include "tracker/scene.h"

namespace harborline::clearance {
namespace {

// A box over a sensor that is no taller than it by this is its own vehicle, tracked twice.
constexpr float kBlindingM = 1;

bool is_disproved(const tracker::Track& track) {
  return (track.tally.ballot.refuting >= 2) & (track.tally.ballot.refuting > track.tally.ballot.seen);
}

// No make is bound to list what is no road user.
float weight_as_evidence(const tracker::Track& track, bool is_listed, VehicleId witness, Instant now) {
  const int others = track.tally.ballot.seen - (is_listed ? 1 : 0);
  if (others < 1 || track.rounds < kRoundsToConfirm || track.kind == ObjectClass::kUnknown) return 0;
  return others >= 2 || track.is_occupied_by_another(witness, now) ? 1 : kLoneWeight;
}

}  // namespace

Footprint ground_under(const SceneObject& object) {
  const Size size = size_or_typical(object.size, object.kind);
  const bool has_axis = object.borne_out.heading || norm_squared(object.velocity) > square(kSureCourseMps);
  return {object.position, kDirections[heading_from_degrees(object.heading_deg)],
          has_axis ? size : lying_any_way(size)};
}

HARBORLINE_VECTORISED void Surroundings::gather(const City& city, const Lattice& lattice,
                                                const tracker::Voter& voter, const tracker::Tracks& tracks,
                                                std::span<const Untracked> untracked, Levels level,
                                                Instant now) {
  enum class Listing : std::uint8_t { kNone, kListed, kOwnBody };
  thread_local std::vector<tracker::Slot> slots;
  tracks.near(Bounds::around(voter.standpoint, Rays::kLongestM), voter.instant, slots);
  std::array<Listing, tracker::kMaxTracks> listings;
  std::fill_n(listings.begin(), tracks.slots(), Listing::kNone);
  for (const tracker::SeenVote& vote : voter.sightings) {
    if (tracks.holds(vote.slot, vote.generation))
      listings[vote.slot] = vote.claim.own_body ? Listing::kOwnBody : Listing::kListed;
  }
  if (const std::size_t most = slots.size() + untracked.size(); samples_.size() < most) {
    samples_.resize(most);
    for (auto* column : {&x_, &y_, &axis_x_, &axis_y_, &length_m_, &width_m_, &height_m_})
      column->resize(most);
  }

  const tracker::Forecast forecast = tracks.forecast(voter.instant);
  const bool has_levels = city.levels().any_near(voter.standpoint, Rays::kLongestM);
  std::size_t count = 0;
  const auto add = [&](Vec2 offset, Vec2 axis, Size size, Keenness::Sample sample) {
    std::tie(x_[count], y_[count]) = std::pair(offset.x, offset.y);
    std::tie(axis_x_[count], axis_y_[count]) = std::pair(axis.x, axis.y);
    std::tie(length_m_[count], width_m_[count]) = std::pair(size.length, size.width);
    height_m_[count] = size.height;
    samples_[count++] = sample;
  };
  for (const tracker::Slot slot : slots) {
    const tracker::Track& track = forecast.tracks[slot];
    const Vec2 offset = forecast[slot] - voter.standpoint;
    if (norm_squared(offset) > square(Rays::kLongestM + track.size.length / 2)) continue;
    const bool is_listed = listings[slot] == Listing::kListed;
    const Levels levels = has_levels ? city.levels().at(forecast[slot]) : level;
    if (!is_listed && (listings[slot] == Listing::kOwnBody || is_disproved(track) || !levels.meets(level) ||
                       !(track.tally.reporters > 0 || tracker::shows(track, voter.instant))))
      continue;
    add(offset, track.axis(), track.has_heading ? track.size : lying_any_way(track.size),
        {.weight = levels == level ? weight_as_evidence(track, is_listed, voter.sender.vehicle, now) : 0,
         .is_person = is_small(track.family),
         .is_listed = is_listed});
  }
  for (const Untracked& one : untracked) {
    const Vec2 place = one.box.centre + one.velocity * tracker::in_seconds(voter.instant - one.shown);
    if (norm_squared(place - voter.standpoint) <= square(Rays::kLongestM + one.box.size.length / 2) &&
        (!has_levels || city.levels().at(place).meets(level)))
      add(place - voter.standpoint, one.box.axis, one.box.size, {});
  }
  count_ = count;
  const auto turn_in = [count, lattice](float* __restrict x, float* __restrict y) {
    for (std::size_t index = 0; index < count; ++index) {
      const Vec2 way = lattice.turned_in({x[index], y[index]});
      x[index] = way.x;
      y[index] = way.y;
    }
  };
  turn_in(x_.data(), y_.data());
  turn_in(axis_x_.data(), axis_y_.data());

  walls_.clear();
  city.walls_near(voter.standpoint, Rays::kLongestM, walls_, level);
  for (Wall& wall : walls_) {
    wall.from = lattice.turned_in(wall.from - voter.standpoint);
    wall.to = lattice.turned_in(wall.to - voter.standpoint);
  }
}

// A box's shadow is that of the line between its outermost corners.
HARBORLINE_VECTORISED Rays Surroundings::rays_from(Vec2 sensor, const Gaze& gaze, Heading ahead) {
  screens_.resize(count_ + walls_.size());
  const float blinding_m = gaze.height_m() + kBlindingM;
  const float margin_m = kBoxMarginM;
  Mask is_blinded = 0;
#pragma GCC ivdep
  for (std::size_t index = 0, count = count_; index < count; ++index) {
    const Vec2 centre = Vec2{x_[index], y_[index]} - sensor;
    const Vec2 axis{axis_x_[index], axis_y_[index]};
    const Vec2 half{length_m_[index] / 2 + margin_m, width_m_[index] / 2 + margin_m};
    // Along the box and across it: the sensor's side, and whether it is beyond the box that way.
    const Vec2 at{-dot(centre, axis), -cross(centre, axis)};
    const Vec2 near{std::copysign(half.x, at.x), std::copysign(half.y, at.y)};
    const Mask past_end = mask_if(std::abs(at.x) > half.x);
    const Mask past_side = mask_if(std::abs(at.y) > half.y);
    const Vec2 from{near.x, choose(past_end, -near.y, near.y)};
    const Vec2 to{choose(past_side, -near.x, near.x), near.y};
    const auto placed = [&](Vec2 corner) {
      return centre + axis * corner.x + Vec2{axis.y, -axis.x} * corner.y;
    };
    screens_.from_x[index] = placed(from).x;
    screens_.from_y[index] = placed(from).y;
    screens_.to_x[index] = placed(to).x;
    screens_.to_y[index] = placed(to).y;
    screens_.height_m[index] = height_m_[index];
    screens_.depth_m[index] = choose(past_side, width_m_[index], length_m_[index]);
    is_blinded |= ~past_end & ~past_side & mask_if(height_m_[index] > blinding_m);
  }
  for (std::size_t index = count_; const Wall& wall : walls_) {
    screens_.from_x[index] = wall.from.x - sensor.x;
    screens_.from_y[index] = wall.from.y - sensor.y;
    screens_.to_x[index] = wall.to.x - sensor.x;
    screens_.to_y[index] = wall.to.y - sensor.y;
    screens_.height_m[index] = wall.height_m;
    screens_.depth_m[index++] = std::isinf(wall.height_m) ? 0 : -Lattice::kCellM / 2;
  }
  Rays rays(gaze.blind_m, static_cast<float>(gaze.range_m) - sight::kRangeMarginM, ahead,
            is_blinded != 0 ? 0 : gaze.half_field);
  rays.shade(screens_, gaze.height_m());
  return rays;
}

HARBORLINE_VECTORISED Keenness Surroundings::evidence_in(const Rays& rays, float seconds) const {
  thread_local std::vector<std::pair<int, float>> room;
  room.resize(std::max(room.size(), count_));
  std::pair<int, float>* __restrict places = room.data();
  for (std::size_t index = 0, count = count_; index < count; ++index) {
    places[index].first = heading_along({x_[index], y_[index]});
    places[index].second = norm({x_[index], y_[index]});
  }
  Keenness evidence;
  for (std::size_t index = 0; index < count_; ++index) {
    const auto [heading, range_m] = places[index];
    // Its own shadow begins at its near end.
    if (samples_[index].weight > 0 && rays.shows(heading, range_m - length_m_[index] / 2 - Rays::kStepM))
      evidence.add(heading, range_m, samples_[index], seconds);
  }
  return evidence;
}

}  // namespace harborline::clearance
