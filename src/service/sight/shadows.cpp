#include "sight/shadows.h"

#include <bit>
#include <cstring>

namespace harborline::sight {
namespace {

// Margins for the errors in the places of a box and of the sensor.
constexpr float kWideM = 0.3F;
constexpr float kWiderM = 0.8F;
constexpr float kMostWidening = 20 * kBearingsPerDegree;
constexpr float kMostRound = 70 * kBearingsPerDegree;
// A box is tall if it has this share of the object's height.
constexpr float kTallShare = 0.75F;
constexpr float kTallerM = 0.8F;
// The heights of the rows of rays, as shares of the object's.
constexpr float kLowerRow = 0.33F;
constexpr float kMiddleRow = 0.55F;
constexpr float kTopRow = 0.9F;

using Rays = std::uint32_t;  // One bit for each ray, spread evenly over an object's bearings.
constexpr int kRayCount = 32;
constexpr int kLeastOpenRays = 8;

// The rays between two bearings, counted from the object's first.
Rays rays_between(int from, int to, float rays_per_bearing) {
  const auto below = [&](int bearing) {
    const float rays =
        std::clamp(static_cast<float>(bearing) * rays_per_bearing + 0.5F, 0.0F, float{kRayCount});
    return (std::uint64_t{1} << static_cast<int>(rays)) - 1;
  };
  return static_cast<Rays>(below(to) & ~below(from));
}

std::uint16_t angle_of(float width_m, float range_m, float most) {
  return static_cast<std::uint16_t>(std::min(width_m / range_m * kBearingsPerRadian, most));
}

std::uint16_t decimetres(float range_m) {
  return static_cast<std::uint16_t>(std::min(range_m, 6000.0F) * 10);
}

}  // namespace

void Shadows::stand(float sensor_height_m) {
  sensor_height_m_ = sensor_height_m;
  chords_.clear();
  firsts_.clear();
  spans_.clear();
  nearest_dm_.clear();
}

void Shadows::add(const Box& box) {
  const Vec2 side{-box.axis.y, box.axis.x};
  const Vec2 half{box.size.length / 2, box.size.width / 2};
  const Vec2 eye{-dot(box.centre, box.axis), -dot(box.centre, side)};
  const Vec2 gap{std::abs(eye.x) - half.x, std::abs(eye.y) - half.y};
  const Vec2 along = box.axis * std::copysign(half.x, eye.x);
  const Vec2 across = side * std::copysign(half.y, eye.y);
  // Facing an end or a side, the sensor sees that alone. Otherwise it sees the diagonal.
  const Vec2 one = box.centre + (gap.x > 0 ? along - across : along + across);
  const Vec2 other = box.centre + (gap.x > 0 && gap.y <= 0 ? along + across : across - along);
  add_chord(one, other, norm({std::max(gap.x, 0.0F), std::max(gap.y, 0.0F)}), box);
}

void Shadows::add_wall(Vec2 from, Vec2 to, float height_m) {
  const Vec2 stretch = to - from;
  const float nearest = std::clamp(-dot(from, stretch) / (norm_squared(stretch) + 1e-6F), 0.0F, 1.0F);
  add_chord(from, to, norm(from + stretch * nearest),
            {.centre = from + stretch * 0.5F,
             .size = {0, 0, std::min(height_m, 1000.0F)},
             .matter = Matter::kWall});
}

void Shadows::add_chord(Vec2 right, Vec2 left, float near_m, const Box& box) {
  if (cross(right, left) < 0) std::swap(right, left);
  const float range_m = norm(box.centre) + 0.1F;
  const Bearing first = bearing_of(right);
  const Chord chord{right,
                    left,
                    near_m,
                    std::sqrt(std::max(norm_squared(right), norm_squared(left))),
                    box.size.height,
                    first,
                    static_cast<Bearing>(
                        std::clamp<int>(static_cast<Bearing>(bearing_of(left) - first + 64) - 64, 1, 32767)),
                    bearing_of(box.centre),
                    angle_of(kWideM, range_m, kMostWidening),
                    angle_of(kWiderM + box.slack_m, range_m, kMostWidening),
                    angle_of(box.size.length / 2, range_m, kMostRound),
                    box.matter};
  const int centre = turn_between(first, chord.centre);
  const int from = std::min(-chord.wider, centre - chord.round);
  const int to = std::max(chord.span + chord.wider, centre + chord.round);
  chords_.push_back(chord);
  firsts_.push_back(static_cast<Bearing>(first + from));
  spans_.push_back(static_cast<Bearing>(std::min(to - from, 65535)));
  nearest_dm_.push_back(box.matter == Matter::kNone ? UINT16_MAX : decimetres(near_m));
}

bool Shadows::expose(std::size_t box, Exposure& exposure) {
  const Chord object = chords_[box];
  const std::size_t count = chords_.size();
  const std::uint16_t far_dm = decimetres(object.far_m);
  overlaps_.assign(count + sizeof(std::uint64_t), 0);
  {
    std::uint8_t* __restrict overlaps = overlaps_.data();
    const std::uint16_t* firsts = firsts_.data();
    const std::uint16_t* spans = spans_.data();
    const std::uint16_t* nearest_dm = nearest_dm_.data();
    for (std::size_t index = 0; index < count; ++index) {
      overlaps[index] = ((static_cast<Bearing>(object.first - firsts[index]) <= spans[index]) |
                         (static_cast<Bearing>(firsts[index] - object.first) <= object.span)) &
                        (nearest_dm[index] < far_dm);
    }
    overlaps[box] = 0;
  }

  const float rays_per_bearing = kRayCount / static_cast<float>(object.span);
  const auto middle = static_cast<Bearing>(object.first + object.span / 2);
  std::array<Rays, kRuleCount> hidden{};
  const auto shade = [&](const Chord& chord) {
    const int from = turn_between(middle, chord.first + chord.span / 2) + object.span / 2 - chord.span / 2;
    const int to = from + chord.span;
    // One ray, through the middle of their common bearings, tells which of the two is in front.
    const float through = 0.5F * static_cast<float>(std::clamp<int>(from, 0, object.span) +
                                                    std::clamp<int>(to, 0, object.span));
    const Vec2 end = object.right + (object.left - object.right) * (through * rays_per_bearing / kRayCount);
    const float end_m = norm(end);
    const float slant = cross(end, chord.left - chord.right);
    const float met_m =
        slant > 1e-3F ? std::clamp(end_m * cross(chord.right, chord.left) / slant, chord.near_m, chord.far_m)
                      : chord.far_m;
    if (met_m >= end_m) return;

    const Rays exact = rays_between(from, to, rays_per_bearing);
    const Rays wide = rays_between(from - chord.wide, to + chord.wide, rays_per_bearing);
    if (chord.matter == Matter::kDoubtful) {
      hidden[kDoubtful] |= exact;
      return;
    }
    const float rise_m = chord.height_m - sensor_height_m_;
    const float level = (sensor_height_m_ + rise_m * end_m / std::max(met_m, 0.3F)) / object.height_m;
    const bool tall = chord.height_m > kTallShare * object.height_m;
    if (chord.matter == Matter::kPerson) {
      hidden[kPeople] |= wide;
      return;
    }
    if (chord.matter == Matter::kWall && level < kLowerRow) return;
    const Rays wider = rays_between(from - chord.wider, to + chord.wider, rays_per_bearing);
    const int centre = from + turn_between(chord.first, chord.centre);
    const auto hide = [&](Rule rule, Rays rays, bool applies) { hidden[rule] |= applies ? rays : 0; };
    hide(kFlat, exact, true);
    hide(kFlatWide, wide, true);
    hide(kFlatWider, wider, true);
    hide(kRound, exact | rays_between(centre - chord.round, centre + chord.round, rays_per_bearing), true);
    hide(kTall, exact, tall);
    hide(kTallWider, wider, tall);
    hide(kAboveSensor, exact, rise_m > -0.1F);
    hide(kLowerThird, exact, level > kLowerRow);
    hide(kMiddle, exact, level > kMiddleRow);
    hide(kMiddleWider, wider, level > kMiddleRow);
    hide(kTop, exact, level > kTopRow);
    hide(kTopWider, wider, level > kTopRow);
    hide(kIfTaller, wide, level + kTallerM * end_m / (std::max(met_m, 0.3F) * object.height_m) > kMiddleRow);
    hide(kPeople, exact, true);
    hide(kWallsWider, wider, chord.matter == Matter::kWall);
  };
  for (std::size_t start = 0; start < count; start += sizeof(std::uint64_t)) {
    std::uint64_t word = 0;
    std::memcpy(&word, &overlaps_[start], sizeof word);
    for (; word != 0; word &= word - 1) {
      shade(chords_[start + std::countr_zero(word) / 8]);
      if (std::popcount(hidden[kTall] & hidden[kTop]) > kRayCount - kLeastOpenRays) return false;
    }
  }

  for (std::size_t rule = 0; rule < kRuleCount; ++rule)
    exposure.shares[rule] = static_cast<float>(std::popcount(~hidden[rule])) / kRayCount;
  const int centre = turn_between(object.first, object.centre);
  const Rays central = rays_between(centre - object.span / 8, centre + object.span / 8, rays_per_bearing);
  const auto share_of_centre = [&](Rule rule) {
    return static_cast<float>(std::popcount(central & ~hidden[rule])) /
           static_cast<float>(std::popcount(central | 1));
  };
  exposure.flat_centre = share_of_centre(kFlatWide);
  exposure.tall_centre = share_of_centre(kTallWider);
  exposure.people_centre = share_of_centre(kPeople);
  exposure.span_deg = static_cast<float>(object.span) / kBearingsPerDegree;
  return true;
}

}  // namespace harborline::sight
