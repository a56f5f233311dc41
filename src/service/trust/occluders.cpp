// A report has over a hundred looks, so they are copied into columns, sixteen at a time, and the rules are
// applied to all sixteen at once. Nothing here may branch on a look.
#include "trust/occluders.h"

#include "base/lanes.h"
#include "base/masks.h"
#include "base/ramp.h"
#include "base/vectorised.h"
#include "trust/survey.h"

namespace harborline::trust {
namespace {

using sight::Matter;
using sight::Shadows;

// One vehicle's word makes no box larger than a real object of its family could be: a group, or a tram.
constexpr ByFamily<Size> kLargest{{{8, 2, 2.2F}, {3, 1.3F, 2.2F}, {7, 2.4F, 3}, {60, 3, 4.5F}}};
// What an object may be that nobody is known to have measured. More refutes and catches less behind it.
constexpr ByFamily<Size> kLargestUnmeasured{
    {{0.6F, 0.6F, 1.7F}, {2.1F, 0.8F, 1.7F}, {5.3F, 2, 1.5F}, {19, 2.6F, 4}}};
// A car whose height no two witnesses give may be a van, which stands above a car's sensor. It is a low one
// for a make that loses so few objects behind cars, and a higher one from the second rate. Higher blames
// fewer for a truck behind a van, and catches fewer who hide one behind a car.
constexpr float kVanHeightM[]{1.7F, 1.9F};
constexpr float kLostBehindCars[]{0.008F, 0.02F};
// A box that may lie any way hides no more than the angle with this sine on each side.
constexpr float kWidestSine = 0.97F;
// How far an unmeasured object may reach beyond its class's usual box.
constexpr ByFamily<float> kUnmeasuredSlackM{0, 0, 0.2F, 2};
constexpr float kAboveTrafficM = 2;
constexpr float kLeastHeightShare = 0.65F;
constexpr float kOwnHalfLengthM = 2;
constexpr float kOverlapM = 0.3F;
constexpr float kSurelyMovingMps = 3;

struct alignas(64) Figures {
  Shadows::Lanes<float> x, y, axis_x, axis_y, length, width, height;
  Shadows::Lanes<std::int32_t> kind, traits;
};

// The bits of a look's traits.
enum Trait : std::int32_t { kOwn = 1, kRefuted = 2, kSolid = 4, kMissed = 8, kSeen = 16, kSized = 32 };

Vec2 road_of(const Examination& examination) {
  return examination.ahead != Vec2{} ? examination.ahead : Vec2{1, 0};
}

bool is_solid(const Look& look) {
  return lists(look) | (look.others.seen >= 2) | (look.since_witnessed_s < kShadowLingersS);
}

// A box far too low for its class may be another object's.
bool is_too_low(Size size, ObjectClass kind) {
  return size.height <= kLeastHeightShare * typical_size(kind).height;
}

// In the vehicle's own lane, too long a box must not swallow the sensor.
struct Clearing {
  float length_m;
  Mask holds_sensor;
};

Clearing clear_of_sensor(Vec2 centre, Vec2 axis, float whole_m, float width_m) {
  const float along_m = std::abs(dot(centre, axis));
  const Mask in_lane = mask_if(std::abs(cross(centre, axis)) < width_m / 2 + kOverlapM);
  const float cut_m = std::min(whole_m, 2 * (along_m - kOwnHalfLengthM));
  const float length_m = choose(in_lane & mask_if(along_m > kOwnHalfLengthM + 1), cut_m, whole_m);
  return {length_m, in_lane & mask_if(along_m < length_m / 2)};
}

// In a queue, each sees only its neighbours, and the rest cast doubtful votes against them. So a vehicle's
// box that the report lists stands until the votes would also count against it as a phantom.
bool is_disproved(const Look& look) {
  const Ballot& others = look.others;
  if (!is_refuted(others)) return false;
  if (look.listing != Listing::kListed || is_small(family_of(look.claim).value_or(Family::kPedestrian)))
    return true;
  const bool seconded = others.seen > 0 || look.since_witnessed_s < kOnceWitnessedS;
  // What stands above the traffic is seldom hidden from everyone else.
  if (!seconded && size_or_typical(look.claim.size, look.claim.kind).height > kAboveTrafficM) return true;
  return others.missed > others.seen + 1 &&
         two_surest_nats(others) >= 2 * kCoveredNats + (seconded ? kSeconderNats : 0);
}

void copy_look(const Look& look, std::size_t lane, Figures& figures) {
  const Ballot& others = look.others;
  const Figure figure = lists(look) && others.seen == 0 ? look.claim : look.likeliest();
  figures.x[lane] = figure.position.x;
  figures.y[lane] = figure.position.y;
  figures.axis_x[lane] = figure.axis.x;
  figures.axis_y[lane] = figure.axis.y;
  figures.length[lane] = figure.size.length;
  figures.width[lane] = figure.size.width;
  figures.height[lane] = figure.size.height;
  figures.kind[lane] = raw(figure.kind);
  figures.traits[lane] = (look.listing == Listing::kOwnBody) * kOwn + is_disproved(look) * kRefuted +
                         is_solid(look) * kSolid + (others.missed > 0) * kMissed + (others.seen > 0) * kSeen +
                         (others.sized >= 2) * kSized;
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

// A disproved box casts no shadow, and one vehicle's word makes none for a vehicle that doesn't see it.
int matter_of(int traits, int family) {
  const int small = mask_if(family <= raw(Family::kTwoWheeler));
  const int solid = (raw(Matter::kPerson) & small) | (raw(Matter::kVehicle) & ~small);
  const int doubtful = raw(Matter::kDoubtful) & ~small & mask_if((traits & kMissed) == 0);
  return choose(mask_if((traits & kSolid) != 0), solid, doubtful) &
         mask_if((traits & (kOwn | kRefuted)) == 0);
}

// The result has a bit for each lane whose box is a vehicle that a witness sees, and holds the sensor.
int make_boxes(const Figures& __restrict figures, int count, Vec2 sensor, Vec2 road,
               Shadows::Boxes& __restrict boxes) {
  static constexpr auto kBits = [] {
    Shadows::Lanes<int> bits{};
    for (std::size_t lane = 0; lane < bits.size(); ++lane) bits[lane] = 1 << lane;
    return bits;
  }();
  int holders = 0;
#pragma GCC unroll 1
  for (int lane = 0; lane < int{Shadows::kLanes}; ++lane) {
    const Size given{figures.length[lane], figures.width[lane], figures.height[lane]};
    const int traits = figures.traits[lane];
    // With neither class nor box, it may well be a car.
    const int unknown = mask_if(figures.kind[lane] == raw(ObjectClass::kUnknown));
    const int kind = figures.kind[lane] | (raw(ObjectClass::kCar) & unknown & mask_if(given.length == 0));
    const float longest_m = std::max(given.length, given.width);
    const int by_length = (raw(Family::kCar) & mask_if(longest_m >= kShortestCarM)) |
                          (raw(Family::kLarge) & mask_if(longest_m >= kLongestCarM));
    const int family =
        (by_length & unknown) | pick<kObjectClassCount>(kind, [](int at) { return int{raw(kFamilies[at])}; });
    const Size typical = pick_size(kind, kTypicalSizes);
    const Size largest = pick_size(family, kLargest);
    const float unbounded_m = choose(mask_if((traits & kSized) != 0), INFINITY, 0.0F);
    const float height_m = choose(mask_if(given.height > 0), given.height, typical.height);
    const Mask measured = mask_if(given.length > 0) & mask_if(height_m > kLeastHeightShare * typical.height);
    const float slack_m =
        choose(measured, 0.0F, pick<kFamilyCount>(family, [](int at) { return kUnmeasuredSlackM[at]; }));
    const float whole_m =
        std::min(choose(measured, given.length, typical.length) + 2 * slack_m, largest.length + unbounded_m);
    const float width_m = std::min(choose(measured & mask_if(given.width > 0), given.width, typical.width),
                                   largest.width + unbounded_m);

    // With no known heading it lies along the vehicle's own road.
    const Vec2 own_axis{figures.axis_x[lane], figures.axis_y[lane]};
    const float unoriented = choose(mask_if(norm_squared(own_axis) > 0), 0.0F, 1.0F);
    const Vec2 axis = own_axis + road * unoriented;
    const Vec2 centre = Vec2{figures.x[lane], figures.y[lane]} - sensor;
    const auto [length_m, holds_sensor] = clear_of_sensor(centre, axis, whole_m, width_m);

    const int matter = matter_of(traits, family) & mask_if(lane < count);
    const int witnessed = mask_if(matter == raw(Matter::kVehicle)) & mask_if((traits & kSeen) != 0);
    holders |= holds_sensor & witnessed & kBits[lane];
    boxes.x[lane] = centre.x;
    boxes.y[lane] = centre.y;
    boxes.axis_x[lane] = axis.x;
    boxes.axis_y[lane] = axis.y;
    boxes.half_length[lane] = length_m / 2;
    boxes.half_width[lane] = width_m / 2;
    boxes.height_m[lane] =
        std::min(std::max(choose(measured, height_m, typical.height), 0.5F), largest.height + unbounded_m);
    boxes.slack_m[lane] = slack_m / 2 + unoriented * (length_m - width_m) / 4;
    boxes.matter[lane] = matter & ~holds_sensor;
  }
  return holders;
}

Family largest_family(const Look& look, const Figure& likeliest, const Figure& own) {
  const auto of = [](const Figure& figure) { return family_of(figure).value_or(Family::kPedestrian); };
  const bool named = look.others.seen >= 2 && look.reference.kind != ObjectClass::kUnknown;
  const Family family = std::max(of(look.reference), of(likeliest));
  if (named || look.others.sized >= 2) return family;
  if (own.kind != ObjectClass::kUnknown || own.size.length > 0) return std::max(family, of(own));
  return Family::kLarge;  // It may be anything.
}

// What the vehicle itself gives can do it no wrong, so that ends a doubt.
Size largest_size(const Look& look, const Figure& likeliest, const Figure& own, Family family) {
  if (look.others.sized >= 2 && likeliest.size.length > 0)
    return size_of(greater(
        lanes_of(likeliest.size),
        lanes_of(is_too_low(likeliest.size, likeliest.kind) ? typical_size(likeliest.kind) : Size{})));
  const Size least = own.size.length > 0 ? own.size : kLargestUnmeasured[raw(family)];
  return size_of(lesser(greater(lanes_of(likeliest.size), lanes_of(least)), lanes_of(kLargest[raw(family)])));
}

// A box that may lie any way may fill a disc, whose shadow is that of a screen at the disc's near edge. The
// shadow ends, on each side, at the first thing no taller that the vehicle is known to see past it.
std::optional<sight::Box> screen_for(Vec2 centre, Size size, Matter matter, const Examination& examination) {
  const float range_m = norm(centre);
  if (range_m < kOwnHalfLengthM) return std::nullopt;
  const Vec2 way = centre * (1 / range_m);
  const Vec2 side{-way.y, way.x};
  const float radius_m = norm({size.length, size.width}) / 2;
  const float sine = std::min(radius_m / range_m, kWidestSine);
  std::array<float, 2> tangents{};  // Of the shadow's edges, against `side` and along it.
  tangents.fill(sine / std::sqrt(1 - square(sine)));
  const float lower_m = std::min(size.height, kLargest[raw(Family::kPedestrian)].height);
  for (const Look& look : examination.looks) {
    if (look.listing != Listing::kListed || look.others.seen < 2) continue;
    const Figure seen = look.likeliest();
    const Size box = size_or_typical(seen.size, seen.kind);
    const Vec2 offset = seen.position - examination.position;
    const float along_m = dot(offset, way);
    const float across_m = std::abs(dot(offset, side));
    if (box.height > lower_m || norm(offset) < range_m + radius_m || along_m <= 0 ||
        across_m * range_m < along_m * size.width / 2)
      continue;
    float& tangent = tangents[dot(offset, side) > 0];
    tangent = std::min(tangent, (across_m + box.length / 2) / along_m);
  }
  const float near_m = std::max(range_m - radius_m, kOwnHalfLengthM);
  return sight::Box{(way + side * ((tangents[1] - tangents[0]) / 2)) * near_m,
                    side,
                    {(tangents[0] + tangents[1]) * near_m, 0, size.height},
                    0,
                    matter};
}

}  // namespace

float van_height_m(const Rates& learnt) {
  const float lost = learnt[kMissBehindLower];
  return std::lerp(kVanHeightM[0], kVanHeightM[1],
                   lost > 0 ? ramp(lost, kLostBehindCars[0], kLostBehindCars[1]) : 1);
}

std::optional<sight::Box> largest_box(const Examination& examination, const Look& look, float van_m) {
  const Ballot& others = look.others;
  const Figure& reference = look.reference;
  const bool sized = others.sized >= 2 && !is_too_low(reference.size, reference.kind);
  const bool has_height = reference.has_height || (lists(look) && look.claim.has_height);
  if ((sized && reference.axis != Vec2{} && has_height) || others.seen + lists(look) < 2 ||
      (others.missed > others.seen && !lists(look)) || look.listing == Listing::kOwnBody ||
      is_disproved(look))
    return std::nullopt;
  const Figure own = lists(look) ? look.claim : Figure{};
  const Figure likeliest = look.likeliest();
  const Family family = largest_family(look, likeliest, own);
  Size size = largest_size(look, likeliest, own, family);
  if (!has_height && !is_small(family))
    size.height =
        std::max(size.height, family == Family::kCar ? van_m : kLargestUnmeasured[raw(family)].height);
  if (size.length < kShortestCarM) return std::nullopt;
  const Matter matter = is_small(family) ? Matter::kPerson : Matter::kVehicle;
  const Vec2 centre = likeliest.position - examination.position;

  Vec2 axis = reference.axis != Vec2{} ? reference.axis : own.axis;
  if (axis == Vec2{} && own.has_velocity && norm(own.velocity) > kSurelyMovingMps)
    axis = own.velocity * (1 / norm(own.velocity));
  if (axis != Vec2{}) {
    const auto [length_m, holds_sensor] = clear_of_sensor(centre, axis, size.length, size.width);
    if (holds_sensor != 0) return std::nullopt;
    return sight::Box{centre, axis, {length_m, size.width, size.height}, 0, matter};
  }
  return screen_for(centre, size, is_small(family) ? matter : Matter::kSweep, examination);
}

HARBORLINE_VECTORISED void add_occluders(const Examination& examination, Shadows& shadows,
                                         std::vector<std::uint32_t>& holders) {
  const Vec2 road = road_of(examination);
  const std::span<const Look> looks = examination.looks;
  Figures figures{};
  holders.clear();
  for (std::size_t first = 0; first < looks.size(); first += Shadows::kLanes) {
    const std::size_t count = std::min(looks.size() - first, Shadows::kLanes);
    for (std::size_t lane = 0; lane < count; ++lane) copy_look(looks[first + lane], lane, figures);
    unsigned lanes =
        make_boxes(figures, static_cast<int>(count), examination.position, road, shadows.add_block(count));
    for (; lanes != 0; lanes &= lanes - 1) holders.push_back(first + std::countr_zero(lanes));
  }
}

}  // namespace harborline::trust
