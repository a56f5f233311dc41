// A report has over a hundred looks, so they are copied into columns, sixteen at a time, and the rules are
// applied to all sixteen at once. Nothing here may branch on a look.
#include "trust/occluders.h"

#include "base/masks.h"
#include "base/vectorised.h"
#include "trust/survey.h"

namespace harborline::trust {
namespace {

using sight::Matter;
using sight::Shadows;

// No box casts a larger shadow than a real object of its family could.
constexpr ByFamily<Size> kLargest{{{2, 2, 2.2F}, {3, 1.3F, 2.2F}, {7, 2.4F, 3}, {22, 3, 4.5F}}};
// How far an unmeasured object may reach beyond its class's usual box.
constexpr ByFamily<float> kUnmeasuredSlackM{0, 0, 0.2F, 2};
constexpr float kLeastHeightShare = 0.65F;
constexpr float kOwnHalfLengthM = 2;
constexpr float kOverlapM = 0.3F;

struct alignas(64) Figures {
  Shadows::Lanes<float> x, y, axis_x, axis_y, length, width, height;
  Shadows::Lanes<std::int32_t> kind, traits;
};

// The bits of a look's traits.
enum Trait : std::int32_t { kOwn = 1, kRefuted = 2, kSolid = 4, kMissed = 8, kSeen = 16 };

void copy_look(const Look& look, std::size_t lane, Figures& figures) {
  const Ballot& others = look.others;
  const bool listed = lists(look);
  const Figure& figure = listed && others.seen == 0 ? look.claim : look.reference;
  figures.x[lane] = figure.position.x;
  figures.y[lane] = figure.position.y;
  figures.axis_x[lane] = figure.axis.x;
  figures.axis_y[lane] = figure.axis.y;
  figures.length[lane] = figure.size.length;
  figures.width[lane] = figure.size.width;
  figures.height[lane] = figure.size.height;
  figures.kind[lane] = raw(figure.kind);
  const bool solid = listed | (others.seen >= 2) | (look.since_witnessed_s < kShadowLingersS);
  figures.traits[lane] = (look.listing == Listing::kOwnBody) * kOwn + is_refuted(others) * kRefuted +
                         solid * kSolid + (others.missed > 0) * kMissed + (others.seen > 0) * kSeen;
}

// A look-up in a short table, as a chain of choices, which has vector instructions.
template <std::size_t kCount>
auto pick(int index, auto value_at) {
  auto value = value_at(0);
#pragma GCC unroll 8
  for (int other = 1; other < int{kCount}; ++other)
    value = choose(mask_if(index == other), value_at(other), value);
  return value;
}

template <std::size_t kCount>
Size pick_size(int index, const std::array<Size, kCount>& sizes) {
  return {pick<kCount>(index, [&](int at) { return sizes[at].length; }),
          pick<kCount>(index, [&](int at) { return sizes[at].width; }),
          pick<kCount>(index, [&](int at) { return sizes[at].height; })};
}

// A refuted box casts no shadow, and one vehicle's word makes none for a vehicle that doesn't see it.
int matter_of(int traits, int family) {
  const int small = mask_if(family <= raw(Family::kTwoWheeler));
  const int solid = (raw(Matter::kPerson) & small) | (raw(Matter::kVehicle) & ~small);
  const int doubtful = raw(Matter::kDoubtful) & ~small & mask_if((traits & kMissed) == 0);
  return choose(mask_if((traits & kSolid) != 0), solid, doubtful) &
         mask_if((traits & (kOwn | kRefuted)) == 0);
}

// The result has bit 0 for a witnessed overlap, and bit 1 for another.
int make_boxes(const Figures& __restrict figures, int count, Vec2 sensor, Vec2 road, float own_length_m,
               Shadows::Boxes& __restrict boxes) {
  int overlaps = 0;
#pragma GCC unroll 1
  for (int lane = 0; lane < int{Shadows::kLanes}; ++lane) {
    const Size given{figures.length[lane], figures.width[lane], figures.height[lane]};
    const int traits = figures.traits[lane];
    // With neither class nor box, it may well be a car.
    const int unknown = mask_if(figures.kind[lane] == raw(ObjectClass::kUnknown));
    const int kind = figures.kind[lane] | (raw(ObjectClass::kCar) & unknown & mask_if(given.length == 0));
    const int by_length = (raw(Family::kCar) & mask_if(given.length >= kShortestCarM)) |
                          (raw(Family::kLarge) & mask_if(given.length >= kLongestCarM));
    const int family =
        (by_length & unknown) | pick<kObjectClassCount>(kind, [](int at) { return int{raw(kFamilies[at])}; });
    const Size typical = pick_size(kind, kTypicalSizes);
    const Size largest = pick_size(family, kLargest);
    // A box far too low for its class is another object's.
    const float height_m = choose(mask_if(given.height > 0), given.height, typical.height);
    const Mask measured = mask_if(given.length > 0) & mask_if(height_m > kLeastHeightShare * typical.height);
    const float slack_m =
        choose(measured, 0.0F, pick<kFamilyCount>(family, [](int at) { return kUnmeasuredSlackM[at]; }));
    const float whole_m =
        std::min(choose(measured, given.length, typical.length) + 2 * slack_m, float{largest.length});
    const float width_m = std::min(choose(measured & mask_if(given.width > 0), given.width, typical.width),
                                   float{largest.width});

    // With no known heading it lies along the vehicle's own road.
    const Vec2 own_axis{figures.axis_x[lane], figures.axis_y[lane]};
    const float unoriented = choose(mask_if(norm_squared(own_axis) > 0), 0.0F, 1.0F);
    const Vec2 axis = own_axis + road * unoriented;
    const Vec2 centre = Vec2{figures.x[lane], figures.y[lane]} - sensor;
    // In the vehicle's own lane, too long a box must not swallow the sensor.
    const float along_m = std::abs(dot(centre, axis));
    const float clearance_m = std::abs(cross(centre, axis)) - (width_m / 2 + kOverlapM);
    const float cut_m = std::min(whole_m, 2 * (along_m - kOwnHalfLengthM));
    const float length_m =
        choose(mask_if(clearance_m < 0) & mask_if(along_m > kOwnHalfLengthM + 1), cut_m, whole_m);

    const int matter = matter_of(traits, family) & mask_if(lane < count);
    const int holds_sensor =
        mask_if(clearance_m < 0) & mask_if(along_m < length_m / 2) & mask_if(lane < count);
    const int foreign = mask_if((traits & kOwn) == 0) | mask_if(length_m > 2 * own_length_m);
    const int witnessed = mask_if(matter == raw(Matter::kVehicle)) & mask_if((traits & kSeen) != 0);
    overlaps |= holds_sensor & foreign & (2 + witnessed);
    boxes.x[lane] = centre.x;
    boxes.y[lane] = centre.y;
    boxes.axis_x[lane] = axis.x;
    boxes.axis_y[lane] = axis.y;
    boxes.half_length[lane] = length_m / 2;
    boxes.half_width[lane] = width_m / 2;
    boxes.height_m[lane] =
        std::min(std::max(choose(measured, height_m, typical.height), 0.5F), largest.height);
    boxes.slack_m[lane] = slack_m / 2 + unoriented * (length_m - width_m) / 4;
    boxes.matter[lane] = matter & ~holds_sensor;
  }
  return overlaps;
}

}  // namespace

HARBORLINE_VECTORISED Overlap add_occluders(const Examination& examination, float own_length_m,
                                            Shadows& shadows) {
  const Vec2 road = examination.ahead != Vec2{} ? examination.ahead : Vec2{1, 0};
  Figures figures{};
  int overlaps = 0;
  for (std::span<const Look> rest = examination.looks; !rest.empty();) {
    const std::size_t count = std::min(rest.size(), Shadows::kLanes);
    for (std::size_t lane = 0; lane < count; ++lane) copy_look(rest[lane], lane, figures);
    overlaps |= make_boxes(figures, static_cast<int>(count), examination.position, road, own_length_m,
                           shadows.add_block(count));
    rest = rest.subspan(count);
  }
  return {(overlaps & 1) != 0, (overlaps & 2) != 0};
}

}  // namespace harborline::trust
