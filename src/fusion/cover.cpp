#include "fusion/cover.h"

#include <numeric>
#include <utility>

#include "fusion/vectorised.h"

namespace harborline::fusion {
namespace {

// Shadows are widened by this on each side, for the error in the places of the vehicle and the object that
// casts them. More blames fewer honest misses, and leaves more lies unwitnessed.
constexpr float kShadowMarginM = 0.13F;
constexpr float kThinShadowMarginM = 0.6F;  // Shared out over two more than the witnesses that see it.
constexpr float kHeightMarginM = 0.05F;
// The same for buildings, whose places are exact but not corrected for the fleet's common error.
constexpr float kWallMarginM = 0.45F;
// The least share of an object's width that must show, for each kind of sight.
constexpr float kOpenShare = 0.95F;
constexpr float kMostlyShare = 0.7F;
constexpr float kPartialShare = 0.35F;
// An object's middle surely shows if it shows from this share of its height.
constexpr float kHalfLevel = 0.42F;
// A rough shadow is centred on the object's middle, and this much wider than the object looks from afar.
constexpr float kRoughWidening = 1.1F;
constexpr float kOverShare = 0.73F;  // Of its area.
// Taller than any car or van.
constexpr float kTallM = 2.7F;
// A long object may reach into view from a centre this far beyond the range.
constexpr float kOverhangM = 5;
// No box casts a larger shadow than a real object of its family could.
constexpr std::array<Size, kFamilyCount> kLargest{
    {{2, 2, 2.2F}, {3, 1.3F, 2.2F}, {7, 2.4F, 3}, {20, 3, 4.5F}}};
// An object whose box nobody has measured casts the rough shadow of a large one of its family.
constexpr std::array<Size, kFamilyCount> kUnmeasured{{{0.7F, 0.7F}, {2.2F, 0.9F}, {5.4F, 2}, {17, 2.6F}}};

// No object comes nearer than this to the vehicle's centre line from the side.
constexpr float kLaneClearanceM = 2.2F;

constexpr float kSlopeSteps = 4000;
constexpr std::int16_t kNoShadow = -32768;
constexpr std::int16_t kLowShadow = 0;
constexpr std::int16_t kTallShadow = 1;
constexpr int kChunk = 32;  // Bins handled at once.

inline std::int32_t slope_of(float rise_m, float run_m) {
  return static_cast<std::int32_t>(std::min(std::max(rise_m / run_m * kSlopeSteps, -32000.0F), 32000.0F));
}

// Bins count from two turns back, so that they are never negative.
inline std::int32_t bin_of(float turns) { return static_cast<std::int32_t>((turns + 2) * Cover::kBins); }

// The bearings that a box spans, from that of its centre.
struct Extent {
  float first_turns;
  float last_turns;
  float half_span_m;
};

// The centre lies `along` and `across` the box's own axis from the vehicle.
[[gnu::always_inline]] inline Extent extent_of(float along, float across, float range, float half_length,
                                               float half_width) {
  // Two neighbouring corners, to the right of and beyond the centre. The other two mirror them.
  const Vec2 lengthwise = Vec2{-across, along} * (half_length / range);
  const Vec2 crosswise = Vec2{along, across} * (half_width / range);
  const Vec2 a = lengthwise + crosswise;
  const Vec2 b = lengthwise - crosswise;
  const float first = turns_of(a.x, range + a.y);
  const float second = turns_of(b.x, range + b.y);
  const float third = turns_of(-a.x, range - a.y);
  const float fourth = turns_of(-b.x, range - b.y);
  return {std::min(std::min(first, second), std::min(third, fourth)),
          std::max(std::max(first, second), std::max(third, fourth)), std::max(std::abs(a.x), std::abs(b.x))};
}

HARBORLINE_VECTORISED void project(Cover::Outlines& boxes, float sensor_height_m) {
  for (std::size_t lane = 0; lane < Cover::kBatch; ++lane) {
    const Vec2 centre{boxes.x[lane], boxes.y[lane]};
    const Vec2 axis{boxes.axis_x[lane], boxes.axis_y[lane]};
    const float half_length = boxes.half_length[lane];
    const float half_width = boxes.half_width[lane];
    const float range = norm(centre) + 0.01F;
    const float along = dot(centre, axis);
    const float across = cross(centre, axis);
    const float near = std::max(
        norm({std::max(std::abs(along) - half_length, 0.0F), std::max(std::abs(across) - half_width, 0.0F)}),
        0.5F);
    const Extent exact = extent_of(along, across, range, half_length, half_width);
    const Extent widened =
        extent_of(along, across, range, boxes.rough_half_length[lane], boxes.rough_half_width[lane]);
    const float bearing = turns_of(centre.x, centre.y);

    boxes.depth_m[lane] = near;
    boxes.range_m[lane] = range;
    boxes.half_span_m[lane] = exact.half_span_m;
    boxes.first_bin[lane] = bin_of(bearing + exact.first_turns);
    boxes.last_bin[lane] = bin_of(bearing + exact.last_turns);
    const float centred = turns_of(kRoughWidening * widened.half_span_m, range);
    boxes.first_rough_bin[lane] = bin_of(bearing + std::min(widened.first_turns, -centred));
    boxes.last_rough_bin[lane] = bin_of(bearing + std::max(widened.last_turns, centred));
    const float margin_bins = boxes.margin_m[lane] * kTurnsPerRadian * Cover::kBins / near;
    // NOLINTNEXTLINE(bugprone-incorrect-roundings): it is never negative, and lround doesn't vectorise.
    boxes.margin_bins[lane] = static_cast<std::int32_t>(margin_bins + 0.5F);
    // A box hides most at its near edge if it stands above the sensor, and at its far edge if below.
    const float shadow = boxes.height[lane] + kHeightMarginM - sensor_height_m;
    boxes.shadow_slope[lane] = slope_of(shadow, shadow > 0 ? near : 2 * range - near);
    const auto level = [&](float share) {
      const float rise = boxes.height[lane] * share - sensor_height_m;
      return slope_of(rise, rise > 0 ? range : near);
    };
    boxes.low_slope[lane] = level(0.25F);
    boxes.half_slope[lane] = level(kHalfLevel);
    boxes.middle_slope[lane] = level(0.5F);
    boxes.top_slope[lane] = level(0.75F);
  }
}

HARBORLINE_VECTORISED void draw(std::int16_t* horizon, int first_bin, int last_bin, std::int16_t slope) {
  for (int start = first_bin / kChunk * kChunk; start <= last_bin; start += kChunk) {
    std::int16_t* bins = horizon + start % Cover::kBins;
    const auto first = static_cast<std::int16_t>(first_bin - start);
    const auto last = static_cast<std::int16_t>(last_bin - start);
    for (std::int16_t bin = 0; bin < kChunk; ++bin) {
      bins[bin] = std::max(bins[bin], ((bin >= first) & (bin <= last)) ? slope : kNoShadow);
    }
  }
}

// Counts of an object's bins: those with no shadow, and those that show from each level of its height.
struct Exposure {
  std::int16_t free = 0;
  std::int16_t low = 0;
  std::int16_t half = 0;
  std::int16_t middle = 0;
  std::int16_t top = 0;
  std::int16_t roughly_free = 0;
  std::int16_t free_of_tall = 0;

  // In bins. Each level that shows stands for the band of heights round it.
  float area() const { return 0.125F * static_cast<float>(free + 2 * (low + middle) + 3 * top); }
};

HARBORLINE_VECTORISED Exposure expose(const std::int16_t* horizon, const std::int16_t* rough,
                                      const Cover::Outlines& boxes, std::size_t lane) {
  const int first_bin = boxes.first_bin[lane];
  const int last_bin = boxes.last_bin[lane];
  const auto low_slope = static_cast<std::int16_t>(boxes.low_slope[lane]);
  const auto half_slope = static_cast<std::int16_t>(boxes.half_slope[lane]);
  const auto middle_slope = static_cast<std::int16_t>(boxes.middle_slope[lane]);
  const auto top_slope = static_cast<std::int16_t>(boxes.top_slope[lane]);
  Exposure shown;
  for (int start = first_bin / kChunk * kChunk; start <= last_bin; start += kChunk) {
    const std::int16_t* bins = horizon + start % Cover::kBins;
    const std::int16_t* rough_bins = rough + start % Cover::kBins;
    const auto first = static_cast<std::int16_t>(first_bin - start);
    const auto last = static_cast<std::int16_t>(last_bin - start);
    for (std::int16_t bin = 0; bin < kChunk; ++bin) {
      const bool inside = (bin >= first) & (bin <= last);
      shown.free += inside & (bins[bin] == kNoShadow);
      shown.roughly_free += inside & (rough_bins[bin] == kNoShadow);
      shown.free_of_tall += inside & (rough_bins[bin] != kTallShadow);
      shown.low += inside & (bins[bin] < low_slope);
      shown.half += inside & (bins[bin] < half_slope);
      shown.middle += inside & (bins[bin] < middle_slope);
      shown.top += inside & (bins[bin] < top_slope);
    }
  }
  return shown;
}

// A refuted object casts no shadow. Nor does one that has only ever been a passing claim of someone else's.
bool casts_shadow(const Track& track, bool reported) {
  const Ballot& ballot = track.tally.ballot;
  if (ballot.denied()) return false;
  return reported || ballot.seen > 0 || track.existence.mean() > 0.6F;
}

}  // namespace

void Cover::outline(const Reach& reach, const Tracks& tracks, const Forecast& forecast) {
  const float radius_m = std::clamp(reach.range_m, 0.0F, kBandEdgesM.back()) + kOverhangM;
  forecast.around({}, radius_m, near_);
  tracks.prefetch(near_);
  const std::size_t count = near_.size();
  outlines_.resize(std::max(outlines_.size(), (count + kBatch - 1) / kBatch));
  for (std::size_t index = 0; index < count; ++index) {
    const Track& track = tracks[near_[index]];
    const Size& largest = kLargest[raw(family_of(track.kind))];
    const Size& roughly = track.measured ? track.size : kUnmeasured[raw(family_of(track.kind))];
    const Vec2 offset = forecast.offset(near_[index]);
    // With no known heading it lies along the vehicle's own road. Its rough shadow is as wide as if it
    // didn't.
    const Vec2 axis = track.has_heading ? kDirections[track.heading] : reach.ahead;
    const float length = std::min(roughly.length, largest.length);
    const float width = std::min(roughly.width, largest.width);
    const float room = track.has_heading ? 0 : 2 * (std::abs(cross(axis, offset)) - kLaneClearanceM);
    Outlines& boxes = outlines_[index / kBatch];
    const std::size_t lane = index % kBatch;
    boxes.x[lane] = offset.x;
    boxes.y[lane] = offset.y;
    boxes.axis_x[lane] = axis.x;
    boxes.axis_y[lane] = axis.y;
    boxes.rough_half_length[lane] = length / 2;
    boxes.rough_half_width[lane] = std::max(width, std::min(room, length)) / 2;
    boxes.height[lane] = std::min(track.size.height, largest.height);

    boxes.margin_m[lane] =
        kShadowMarginM + kThinShadowMarginM / static_cast<float>(2 + track.tally.ballot.seen);

    boxes.half_length[lane] = std::min(track.size.length, length) / 2;
    boxes.half_width[lane] = std::min(track.size.width, width) / 2;
  }
  for (std::size_t batch = 0; batch * kBatch < count; ++batch)
    project(outlines_[batch], reach.sensor_height_m);
}

// A counting sort, to the half metre.
void Cover::sort_by_depth() {
  std::array<std::uint16_t, 128> ends{};
  static_assert(kBandEdgesM.back() + kOverhangM < 64);
  const auto key = [&](std::size_t index) {
    return static_cast<int>(outlines_[index / kBatch].depth_m[index % kBatch] * 2);
  };
  for (std::size_t index = 0; index < near_.size(); ++index) ++ends[key(index)];
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  by_depth_.resize(near_.size());
  for (std::size_t index = 0; index < near_.size(); ++index)
    by_depth_[--ends[key(index)]] = static_cast<std::uint16_t>(index);
}

// A rough sensor orders objects by their centres, so a long one may be hidden by those that stand along it.
// They come after it in by_depth_, and have cast no shadow yet.
int Cover::bins_behind_nearer_centres(std::size_t rank) const {
  const Outlines& subject = outlines_[by_depth_[rank] / kBatch];
  const std::size_t own = by_depth_[rank] % kBatch;
  if (subject.height[own] <= kTallM) return 0;
  int bins = 0;
  for (const std::size_t index : std::span(by_depth_).subspan(rank + 1)) {
    const Outlines& boxes = outlines_[index / kBatch];
    const std::size_t lane = index % kBatch;
    if (boxes.depth_m[lane] > subject.range_m[own]) break;
    if (boxes.range_m[lane] > subject.range_m[own]) continue;
    for (const int turn : {-kBins, 0, kBins}) {
      bins += std::max(std::min(boxes.last_rough_bin[lane] + turn, subject.last_bin[own]) -
                           std::max(boxes.first_rough_bin[lane] + turn, subject.first_bin[own]),
                       0);
    }
  }
  return bins;
}

Sight Cover::sight_of(std::size_t rank, const Forecast& forecast) {
  const Outlines& boxes = outlines_[by_depth_[rank] / kBatch];
  const std::size_t lane = by_depth_[rank] % kBatch;
  const Exposure shown = expose(horizon_.data(), rough_.data(), boxes, lane);
  const auto width = static_cast<float>(boxes.last_bin[lane] - boxes.first_bin[lane] + 1);

  if (shown.top < kPartialShare * width) return Sight::kBlocked;
  if (!std::exchange(walls_gathered_, true)) walls_.gather(*city_, forecast.standpoint, kBandEdgesM.back());
  const int cut = walls_.lines_cut({boxes.x[lane], boxes.y[lane]}, kWallMarginM,
                                   kWallMarginM + boxes.half_span_m[lane] * (2 * kMostlyShare - 1));
  if (cut > 0) return cut == 1 ? Sight::kPartial : Sight::kBlocked;
  const float most = kMostlyShare * width;
  if (shown.roughly_free >= most && shown.roughly_free - bins_behind_nearer_centres(rank) >= most)
    return shown.free >= kOpenShare * width ? Sight::kOpen : Sight::kMostly;

  if (shown.free >= most) return Sight::kBeside;
  if (shown.free_of_tall < most) return Sight::kPartial;
  if (shown.area() >= kOverShare * width) return Sight::kOver;
  if (shown.half >= most) return Sight::kHalf;
  if (shown.middle >= most) return Sight::kMiddle;
  return shown.top >= most ? Sight::kPeeking : Sight::kPartial;
}

std::span<const Glimpse> Cover::survey(const City& city, const Reach& reach, const Associator& matches,
                                       const Tracks& tracks, const Forecast& forecast, bool reported_too) {
  city_ = &city;
  outline(reach, tracks, forecast);
  sort_by_depth();
  horizon_.fill(kNoShadow);
  rough_.fill(kNoShadow);
  walls_gathered_ = false;
  glimpses_.clear();
  const float range_m = std::min(reach.range_m, kBandEdgesM.back());
  for (std::size_t rank = 0; rank < by_depth_.size(); ++rank) {
    const std::size_t index = by_depth_[rank];
    const Slot slot = near_[index];
    const Outlines& boxes = outlines_[index / kBatch];
    const std::size_t lane = index % kBatch;
    const int claim = matches.claim_on(slot);
    // The vehicle's own body is claim 0, and a track inside it is a duplicate of that.
    if (claim == 0 || (tracks[slot].echo && claim < 0) || boxes.range_m[lane] < 1) continue;
    const int first = boxes.first_bin[lane];
    const int last = boxes.last_bin[lane];
    const bool wanted = claim == Associator::kUnclaimed || (reported_too && claim > 0);
    if (wanted && boxes.range_m[lane] <= range_m &&
        reach.faces(forecast.offset(slot),
                    static_cast<float>(last - first) * (kMostlyShare - 0.5F) / kBins)) {
      const Sight sight = sight_of(rank, forecast);
      if (sight != Sight::kBlocked)
        glimpses_.push_back(
            {slot, sight, band_of(boxes.range_m[lane]), boxes.range_m[lane] <= reach.proven_m});
    }
    if (!casts_shadow(tracks[slot], claim > 0)) continue;
    const int margin = boxes.margin_bins[lane];
    const auto slope = static_cast<std::int16_t>(boxes.shadow_slope[lane]);
    draw(horizon_.data(), first - margin, last + margin, slope);
    draw(rough_.data(), boxes.first_rough_bin[lane] - margin, boxes.last_rough_bin[lane] + margin,
         boxes.height[lane] > kTallM ? kTallShadow : kLowShadow);
  }
  return glimpses_;
}

}  // namespace harborline::fusion
