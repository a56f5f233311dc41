#include "fusion/shadows.h"

#include <cstring>
#include <utility>

#include "fusion/compass.h"
#include "fusion/vectorised.h"

namespace harborline::fusion {
namespace {

// An object with this share of another's height is no lower than it.
constexpr float kTallShare = 0.72F;
// Boxes are raised by this. A near one hides many times as much of a far object, and a far one little more.
constexpr float kHeightMarginM = 0.15F;
// The shares between which a view tests one of the optics.
constexpr float kPlainShare = 0.9F;
constexpr float kHiddenShare = 0.55F;

constexpr int kRays = 16;
constexpr int kLeastOpenRays = 5;  // With fewer, the box is hidden by every account.
constexpr std::size_t kPadding = 32;
// Boxes whose rays are cast together. One box's steps each wait for the last, and different boxes' overlap.
constexpr std::size_t kBatch = 32;
constexpr float kBearingsPerTurn = 65536;
constexpr float kDepthsPerM = 64;
constexpr std::uint16_t kNowhere = 0xFFFF;
constexpr int kWhole = 256;

// What a ray has met.
enum Met : std::int32_t { kBox = 1, kWide = 2, kPerson = 4, kTallBox = 8, kTallWide = 16, kTallPerson = 32 };
constexpr int kTallShift = 3;

struct alignas(64) Rays {
  template <class T>
  using Lanes = std::array<T, kRays>;

  Lanes<float> x, y, length_m;
  Lanes<std::int32_t> angle;  // Each ray's share of the outline as the sensor sees it, unscaled.
  Lanes<std::int32_t> met;
  Lanes<std::int32_t> level;  // Up to which the box is hidden, in kWhole of its height.
};

struct Occluder {
  Vec2 centre;
  Vec2 axis;
  float half_length = 0;
  float half_width = 0;
  float radius = 0;
  float rise_m = 0;   // Of its top above the sensor.
  float reach_m = 0;  // It stops a ray this far off, even one that has already arrived.
  std::int32_t if_hit = 0;
  std::int32_t if_near = 0;
};

HARBORLINE_VECTORISED void aim(Rays& rays, Vec2 centre, Vec2 diagonal) {
  const float range_m = norm(centre);
  for (int ray = 0; ray < kRays; ++ray) {
    const Vec2 end = centre + diagonal * (static_cast<float>(2 * ray + 1) / kRays - 1);
    rays.length_m[ray] = norm(end) + 0.01F;
    const float per_m = 1 / rays.length_m[ray];
    rays.x[ray] = end.x * per_m;
    rays.y[ray] = end.y * per_m;
    rays.angle[ray] = 1 + static_cast<std::int32_t>(std::min(square(range_m * per_m), 16.0F) * kWhole);
    rays.met[ray] = rays.level[ray] = 0;
  }
}

// Returns how many rays have yet met nothing that surely stops them.
HARBORLINE_VECTORISED int shade(Rays& __restrict rays, const Occluder& given, float sensor_height_m,
                                float levels_per_m) {
  // A copy, since a field that is loaded only for some rays would stop the loop vectorising.
  const Occluder occluder = given;
  const float along = dot(occluder.centre, occluder.axis);
  const float across = cross(occluder.centre, occluder.axis);
  int open = 0;
  for (int ray = 0; ray < kRays; ++ray) {
    const Vec2 way{rays.x[ray], rays.y[ray]};
    const float per_along = 1 / (dot(way, occluder.axis) + 1e-9F);
    const float per_across = 1 / (cross(way, occluder.axis) + 1e-9F);
    const float length = std::abs(occluder.half_length * per_along);
    const float width = std::abs(occluder.half_width * per_across);
    const float enters = std::max(along * per_along - length, across * per_across - width);
    const float leaves = std::min(along * per_along + length, across * per_across + width);
    const bool hit =
        (enters <= leaves) & (leaves > 0) & (enters < std::max(rays.length_m[ray], occluder.reach_m));
    const bool near =
        (std::abs(cross(way, occluder.centre)) < occluder.radius) & (dot(way, occluder.centre) > 0);
    rays.met[ray] |= (hit ? occluder.if_hit : 0) | (near ? occluder.if_near : 0);

    // A box hides most at its near edge if it stands above the sensor, and at its far edge if below.
    const float edge = std::min(std::max(occluder.rise_m > 0 ? enters : leaves, 0.3F), rays.length_m[ray]);
    const float level = (sensor_height_m + occluder.rise_m * rays.length_m[ray] / edge) * levels_per_m;
    const auto hidden = static_cast<std::int32_t>(std::min(std::max(level, 0.0F), float{kWhole}));
    rays.level[ray] = std::max(rays.level[ray], hit ? hidden : 0);
    open += ((rays.met[ray] & kTallBox) == 0) | (rays.level[ray] < kWhole / 2);
  }
  return open;
}

// A sensor may count an outline by its length or by its angle, so this takes the lesser. Rays that have met
// any of `stops` are hidden, and the others up to their level, masked by `levels`.
HARBORLINE_VECTORISED float share_shown(const Rays& rays, std::int32_t stops, std::int32_t levels) {
  std::int32_t by_length = 0;
  std::int32_t by_angle = 0;
  std::int32_t angle = 0;
  for (int ray = 0; ray < kRays; ++ray) {
    const std::int32_t shown = (rays.met[ray] & stops) != 0 ? 0 : kWhole - (rays.level[ray] & levels);
    by_length += shown;
    by_angle += shown * rays.angle[ray];
    angle += rays.angle[ray];
  }
  return std::min(static_cast<float>(by_length) / kRays,
                  static_cast<float>(by_angle) / static_cast<float>(angle)) /
         kWhole;
}

HARBORLINE_VECTORISED void take_bearings(Shadows::Columns& boxes) {
  const float* xs = boxes.x.data();
  const float* ys = boxes.y.data();
  const float* axis_x = boxes.axis_x.data();
  const float* axis_y = boxes.axis_y.data();
  const float* half_lengths = boxes.half_length.data();
  const float* half_widths = boxes.half_width.data();
  const float* radii = boxes.radius.data();
  std::uint16_t* firsts = boxes.first.data();
  std::uint16_t* spans = boxes.span.data();
  std::uint16_t* nearest = boxes.nearest.data();
  const std::size_t count = boxes.x.size();
#pragma GCC ivdep
  for (std::size_t index = 0; index < count; ++index) {
    const Vec2 centre{xs[index], ys[index]};
    const Vec2 axis{axis_x[index], axis_y[index]};
    const float range = norm(centre) + 0.01F;
    const float along = dot(centre, axis);
    const float across = cross(centre, axis);
    const float near_m = norm({std::max(std::abs(along) - half_lengths[index], 0.0F),
                               std::max(std::abs(across) - half_widths[index], 0.0F)});
    // Two neighbouring corners, to the right of and beyond the centre. The other two mirror them.
    const Vec2 lengthwise = Vec2{-across, along} * (half_lengths[index] / range);
    const Vec2 crosswise = Vec2{along, across} * (half_widths[index] / range);
    const Vec2 a = lengthwise + crosswise;
    const Vec2 b = lengthwise - crosswise;
    const float one = turns_of(a.x, range + a.y);
    const float two = turns_of(b.x, range + b.y);
    const float three = turns_of(-a.x, range - a.y);
    const float four = turns_of(-b.x, range - b.y);
    const float wide = turns_of(radii[index], std::max(range - radii[index], 0.0F));
    const float first = std::min(std::min(std::min(one, two), std::min(three, four)), -wide);
    const float last = std::max(std::max(std::max(one, two), std::max(three, four)), wide);
    firsts[index] = static_cast<int>((turns_of(centre.x, centre.y) + first + 2) * kBearingsPerTurn);
    spans[index] = static_cast<int>((near_m > 0 ? last - first : 1) * (kBearingsPerTurn - 1));
    nearest[index] = static_cast<int>(std::min(near_m * kDepthsPerM, float{kNowhere}));
  }
}

HARBORLINE_VECTORISED void mark_overlaps(const Shadows::Columns& boxes, std::size_t subject,
                                         std::uint16_t depth, std::uint8_t* __restrict marks) {
  const std::uint16_t* firsts = boxes.first.data();
  const std::uint16_t* spans = boxes.span.data();
  const std::uint16_t* nearest = boxes.nearest.data();
  const std::uint16_t first = firsts[subject];
  const std::uint16_t span = spans[subject];
  const std::size_t count = boxes.first.size();
  for (std::size_t index = 0; index < count; ++index) {
    marks[index] = ((static_cast<std::uint16_t>(firsts[index] - first) <= span) |
                    (static_cast<std::uint16_t>(first - firsts[index]) <= spans[index])) &
                   (nearest[index] < depth);
  }
  marks[subject] = 0;
}

// From the centre to the corner that is farthest to the right, as the sensor sees it.
Vec2 diagonal_of(const Box& box) {
  const Vec2 side = Vec2{box.centre.y, -box.centre.x} * (1 / norm(box.centre));
  const Vec2 flank{box.axis.y, -box.axis.x};
  return box.axis * std::copysign(box.size.length / 2, dot(box.axis, side)) +
         flank * std::copysign(box.size.width / 2, dot(flank, side)) + side * (box.margin_m / 2);
}

float wide_radius_m(const Box& box) {
  return box.matter == Matter::kVehicle ? (box.size.length + box.size.width) / 4 + box.margin_m : 0;
}

Occluder occluder_of(const Box& box, float radius_m, const Box& subject, float sensor_height_m) {
  // Some sensors order objects by their centres, so a long one is hidden by those that stand along it.
  const bool nearer =
      (box.matter != Matter::kWall) & (norm_squared(box.centre) < norm_squared(subject.centre));
  const int copies = 1 | (box.size.height > kTallShare * subject.size.height) << kTallShift;
  return {box.centre,
          box.axis,
          box.size.length / 2 + box.margin_m + box.overhang_m,
          box.size.width / 2 + box.margin_m,
          radius_m,
          box.size.height + kHeightMarginM - sensor_height_m,
          std::numeric_limits<float>::max() * nearer,
          copies * (box.matter == Matter::kPerson ? kPerson : kBox),
          copies * kWide * nearer};
}

Exposure sum_up(const Rays& rays, Optics optics) {
  const std::int32_t wide = optics.wide_shadows ? kWide : 0;
  const std::int32_t stops = kBox | wide | (optics.people_hide ? kPerson : 0);
  Exposure exposure{share_shown(rays, stops, 0), share_shown(rays, wide << kTallShift, ~0),
                    share_shown(rays, stops << kTallShift, 0)};
  exposure.roomy = exposure.flat == 1 && share_shown(rays, kBox | kWide | kPerson, 0) > kPlainShare;
  const auto tests = [&](Met doubted) {
    return share_shown(rays, kBox | doubted, 0) < kHiddenShare &&
           share_shown(rays, (stops | kPerson) & ~doubted, 0) > kPlainShare &&
           share_shown(rays, doubted << kTallShift, 0) < kHiddenShare;
  };
  if (tests(kWide)) exposure.test = Exposure::Test::kWideShadows;
  if (tests(kPerson)) exposure.test = Exposure::Test::kPeopleHide;
  return exposure;
}

}  // namespace

void Shadows::project(float sensor_height_m) {
  sensor_height_m_ = sensor_height_m;
  const std::size_t padded = (boxes_.size() + kPadding - 1) / kPadding * kPadding;
  Columns& all = columns_;
  for (auto* column :
       {&all.x, &all.y, &all.axis_x, &all.axis_y, &all.half_length, &all.half_width, &all.radius})
    column->resize(padded);
  for (auto* column : {&all.first, &all.span, &all.nearest}) column->resize(padded);
  in_the_way_.resize(std::max(in_the_way_.size(), kBatch * padded));
  for (std::size_t index = 0; index < boxes_.size(); ++index) {
    const Box& box = boxes_[index];
    all.x[index] = box.centre.x;
    all.y[index] = box.centre.y;
    all.axis_x[index] = box.axis.x;
    all.axis_y[index] = box.axis.y;
    all.half_length[index] = box.size.length / 2 + box.margin_m + box.overhang_m;
    all.half_width[index] = box.size.width / 2 + box.margin_m;
    all.radius[index] = wide_radius_m(box);
  }
  take_bearings(all);
  for (std::size_t index = 0; index < padded; ++index) {
    if (index >= boxes_.size() || boxes_[index].matter == Matter::kNone) all.nearest[index] = kNowhere;
  }
}

float Shadows::half_span_turns(std::size_t box) const {
  return static_cast<float>(columns_.span[box]) / (2 * kBearingsPerTurn);
}

void Shadows::expose(std::span<const std::uint16_t> boxes, Optics optics, std::vector<Exposure>& out) {
  out.assign(boxes.size(), {});
  for (std::size_t first = 0; first < boxes.size(); first += kBatch)
    expose_batch(boxes.subspan(first, std::min(kBatch, boxes.size() - first)), optics, &out[first]);
}

void Shadows::expose_batch(std::span<const std::uint16_t> boxes, Optics optics, Exposure* out) {
  struct Open {
    std::uint32_t index;  // In the batch.
    std::uint32_t next_in_the_way;
  };
  std::array<Rays, kBatch> rays;
  std::array<Open, kBatch> open;
  const auto marks_of = [&](std::size_t index) { return &in_the_way_[index * columns_.first.size()]; };
  for (std::size_t index = 0; index < boxes.size(); ++index)
    aim(rays[index], boxes_[boxes[index]].centre, diagonal_of(boxes_[boxes[index]]));
  for (std::uint32_t index = 0; index < boxes.size(); ++index) {
    const float depth_m = std::max(rays[index].length_m.front(), rays[index].length_m.back());
    mark_overlaps(columns_, boxes[index], static_cast<std::uint16_t>(depth_m * kDepthsPerM), marks_of(index));
    open[index] = {index, 0};
  }

  // Each pass casts one more shadow on every box that is neither hidden nor done.
  for (std::size_t count = boxes.size(); count > 0;) {
    for (const auto [index, from] : std::span(open).first(std::exchange(count, 0))) {
      const std::uint8_t* marks = marks_of(index);
      const void* mark = std::memchr(marks + from, 1, boxes_.size() - from);
      if (mark == nullptr) {
        out[index] = sum_up(rays[index], optics);
        continue;
      }
      const auto box = static_cast<std::uint32_t>(static_cast<const std::uint8_t*>(mark) - marks);
      const Box& subject = boxes_[boxes[index]];
      const Occluder occluder = occluder_of(boxes_[box], columns_.radius[box], subject, sensor_height_m_);
      open[count] = {index, box + 1};
      count += shade(rays[index], occluder, sensor_height_m_, kWhole / subject.size.height) >= kLeastOpenRays;
    }
  }
}

}  // namespace harborline::fusion
