#include "fusion/cover.h"

#include <numeric>

namespace harborline::fusion {
namespace {

// Boxes are widened by this on each side, for the error in their places and the vehicle's. More blames fewer
// honest misses, and leaves more lies unwitnessed.
constexpr float kMarginM = 0.08F;
constexpr float kThinMarginM = 0.5F;  // Shared out over two more than the witnesses that see it.
// The same for buildings, whose places are exact but not corrected for the fleet's common error.
constexpr float kWallMarginM = 0.25F;
constexpr float kWallHeightM = 1000;
constexpr float kLeastShare = 0.4F;  // An object that shows less by every account is out of sight.
// The share of an object's width that must lie within the field of view.
constexpr float kInViewShare = 0.65F;
// A long object may reach into view from a centre this far beyond the range.
constexpr float kOverhangM = 5;
// No box casts a larger shadow than a real object of its family could.
constexpr std::array<Size, kFamilyCount> kLargest{
    {{2, 2, 2.2F}, {3, 1.3F, 2.2F}, {7, 2.4F, 3}, {20, 3, 4.5F}}};

// How far beyond its class's typical box each end of an unmeasured object may reach.
constexpr std::array<float, kFamilyCount> kGuessedOverhangM{0, 0, 0.3F, 2.5F};
constexpr float kBelievedExistence = 0.6F;
// More rides out the lapse of an occluder that only one vehicle sees, and lets what has gone hide a lie.
constexpr float kShadowLingersS = 0.4F;
constexpr float kOwnHalfLengthM = 2;
constexpr float kOverlapWidthM = 0.4F;     // Less than half of any vehicle's width.
constexpr float kLeastHeightShare = 0.7F;  // Of its class's.
constexpr float kLeastHeightM = 0.5F;

// A refuted object casts no shadow. Nor does one that no witness sees now, unless it was believed a moment
// ago. A vehicle's own word makes none against two others', though only one of them has a clear view.
Matter matter_of(const Track& track, bool reported, float unseen_s) {
  const Ballot& ballot = track.tally.ballot;
  const bool gone = (track.existence.mean() <= kBelievedExistence) | (unseen_s > kShadowLingersS);
  const bool disputed = (ballot.seen <= 1) & (ballot.missed >= 1) & (ballot.doubted >= 2);
  const bool none = ballot.denied() | (reported & disputed) | (!reported & (ballot.seen == 0) & gone);
  // With no branch, since none could be predicted.
  static_assert(raw(Matter::kNone) == 0 && raw(Matter::kPerson) + 1 == raw(Matter::kVehicle));
  return static_cast<Matter>(!none * (raw(Matter::kVehicle) - (track.kind == ObjectClass::kPedestrian)));
}

// Where nobody measures it now, its class says how large it may be.
Size size_of(const Track& track) {
  const bool unnamed = track.kind == ObjectClass::kUnknown;
  const bool outdated =
      track.tally.boxes == 0 && track.size.height < kLeastHeightShare * typical_size(track.kind).height;
  const Size size = unnamed && !track.measured ? typical_size(ObjectClass::kCar)
                    : outdated                 ? typical_size(track.kind)
                                               : track.size;
  const Size& largest = kLargest[raw(unnamed ? Family::kLarge : family_of(track.kind))];
  return {std::min(size.length, largest.length), std::min(size.width, largest.width),
          std::clamp(size.height, kLeastHeightM, largest.height)};
}

// With no known heading it lies along the vehicle's own road.
Box box_of(const Track& track, Vec2 offset, Vec2 ahead, bool reported, float unseen_s) {
  Box box{offset,
          track.has_heading ? kDirections[track.heading] : ahead,
          size_of(track),
          kMarginM + kThinMarginM / static_cast<float>(2 + track.tally.ballot.seen),
          matter_of(track, reported, unseen_s),
          track.measured ? 0 : kGuessedOverhangM[raw(family_of(track.kind))]};
  if (std::abs(cross(offset, box.axis)) > box.size.width / 2 + box.margin_m) return box;
  // In the vehicle's own lane, a guessed length must not swallow the sensor and so hide everything.
  const float gap_m = std::abs(dot(offset, box.axis)) - box.size.length / 2 - kOwnHalfLengthM;
  box.overhang_m = std::min(box.overhang_m, track.measured ? 0 : std::max(gap_m, -box.size.length / 4));
  if (gap_m < -kOwnHalfLengthM && !reported) box.matter = Matter::kNone;  // A second track of its own body.
  return box;
}

// Whether two witnesses see a vehicle where the sensor's own must be. With `own`, the sensor's took its
// track.
bool overlaps_sensor(const Track& track, Vec2 offset, const Reach& reach, bool own) {
  if (norm_squared(offset) > square(kLargest.back().length / 2) || track.tally.ballot.seen < 2 ||
      is_small(family_of(track.apparent_kind())))
    return false;
  if (own) return reach.length_m > 0 && track.size.length > 2 * reach.length_m;
  const Vec2 axis = track.has_heading ? kDirections[track.heading] : reach.ahead;
  return std::abs(dot(offset, axis)) < (track.size.length + kOwnHalfLengthM) / 2 &&
         std::abs(cross(offset, axis)) < track.size.width / 2 + kOverlapWidthM;
}

}  // namespace

void Cover::add_tracks(const Survey& survey, float range_m, const Associator& matches, const Tracks& tracks,
                       const Forecast& forecast) {
  const Reach reach = survey.reach;
  subjects_.resize(near_.size());
  std::uint16_t* subject = subjects_.data();
  std::uint16_t boxes = 0;
  bool hemmed_in = false;
  for (const Slot slot : near_) {
    const Track& track = tracks[slot];
    const Vec2 offset = forecast.offset(slot);
    const int claim = matches.claim_on(slot);
    hemmed_in |= overlaps_sensor(track, offset, reach, claim == 0);
    // The vehicle's own body is claim 0, and a track inside it is a duplicate of that.
    if (claim == 0 || (track.echo && claim < 0) || norm_squared(offset) < 1) continue;
    shadows_.add(box_of(track, offset, reach.ahead, claim > 0,
                        forecast.since_epoch_s - tracks.since_epoch_s(track.seen)));
    const bool wanted = (claim == Associator::kUnclaimed) | (survey.reported_too & (claim > 0));
    *subject = boxes;
    subject += wanted & (norm(offset) <= range_m);
    near_[boxes++] = slot;
  }
  hemmed_in_ = hemmed_in;
  subjects_.resize(subject - subjects_.data());
}

void Cover::add_walls(Vec2 standpoint) {
  for (const Wall& wall : walls_) {
    const float length_m = norm(wall.to - wall.from);
    if (length_m == 0) continue;
    shadows_.add({(wall.from + wall.to) * 0.5F - standpoint,
                  (wall.to - wall.from) * (1 / length_m),
                  {length_m, 0, kWallHeightM},
                  kWallMarginM,
                  Matter::kWall});
  }
}

std::span<const Glimpse> Cover::survey(const City& city, const Survey& survey, const Associator& matches,
                                       const Tracks& tracks, const Forecast& forecast) {
  const Reach& reach = survey.reach;
  const float range_m = std::clamp(reach.range_m, 0.0F, kBandEdgesM.back());
  forecast.around({}, range_m + kOverhangM, near_);
  tracks.prefetch(near_);
  walls_.clear();
  city.walls_near(forecast.standpoint, range_m + kOverhangM, walls_);
  shadows_.clear(near_.size() + walls_.size());
  add_tracks(survey, range_m, matches, tracks, forecast);
  add_walls(forecast.standpoint);
  shadows_.project(reach.sensor_height_m);

  if (reach.half_fov_turns < 0.5F) {
    keep_if(subjects_, [&](std::uint16_t index) {
      return reach.faces(forecast.offset(near_[index]),
                         (2 * kInViewShare - 1) * shadows_.half_span_turns(index));
    });
  }
  shadows_.expose(subjects_, survey.optics, exposures_);

  in_sight_.resize(subjects_.size());
  std::iota(in_sight_.begin(), in_sight_.end(), 0);
  keep_if(in_sight_, [&](std::uint16_t index) {
    const Exposure& exposure = exposures_[index];
    return (std::max(exposure.above, exposure.solid) >= kLeastShare) |
           (exposure.test != Exposure::Test::kNone);
  });
  glimpses_.resize(in_sight_.size());
  std::ranges::transform(in_sight_, glimpses_.begin(), [&](std::uint16_t index) {
    const Slot slot = near_[subjects_[index]];
    const float distance_m = norm(forecast.offset(slot));
    return Glimpse{slot, family_of(tracks[slot].apparent_kind()), band_of(distance_m),
                   distance_m <= reach.proven_m, exposures_[index]};
  });
  return glimpses_;
}

}  // namespace harborline::fusion
