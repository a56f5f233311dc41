#include "sight/occluders.h"

#include "base/lanes.h"
#include "base/prefetch.h"
#include "base/ramp.h"
#include "base/vectorised.h"
#include "sight/ballot.h"
#include "sight/pose.h"

namespace harborline::sight {
namespace {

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
constexpr float kLeastGapM = 0.1F;
constexpr float kOverlapM = 0.3F;
constexpr float kSurelyMovingMps = 3;

// A box far too low for its class may be another object's.
bool is_too_low(Size size, ObjectClass kind) {
  return size.height <= kLeastHeightShare * typical_size(kind).height;
}

// In the vehicle's own lane, too long a box must not swallow the sensor. One that witnesses have measured may
// come right up to it, as a trailer does.
struct Clearing {
  float length_m;
  bool holds_sensor;
};

Clearing clear_of_sensor(const Look& look, Vec2 centre, Vec2 axis, float whole_m, float width_m) {
  const float along_m = std::abs(dot(centre, axis));
  if (std::abs(cross(centre, axis)) >= width_m / 2 + kOverlapM) return {whole_m, false};
  if (along_m <= kOwnHalfLengthM + 1) return {whole_m, along_m < whole_m / 2};
  return {std::min(whole_m, 2 * (along_m - (is_measured(look) ? kLeastGapM : kOwnHalfLengthM))), false};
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
  return (seconded ? others.deniers() : others.missed) > others.seen + 1 &&
         two_surest_nats(others) >= 2 * kCoveredNats + (seconded ? kSeconderNats : 0);
}

// One vehicle's word makes no shadow for a vehicle that doesn't see it.
Matter matter_of(const Look& look, Family family) {
  if (look.listing == Listing::kOwnBody) return Matter::kNone;
  if (lists(look) || look.others.seen >= 2 || look.since_witnessed_s < kShadowLingersS)
    return is_small(family) ? Matter::kPerson : Matter::kVehicle;
  const int against = look.others.seen > 0 ? look.others.deniers() : look.others.missed;
  return is_small(family) || against > 0 ? Matter::kNone : Matter::kUnconfirmed;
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
std::optional<Box> screen_for(Vec2 centre, Size size, Matter matter, const Examination& examination) {
  const float range_m = norm(centre);
  if (range_m < kOwnHalfLengthM) return std::nullopt;
  const Vec2 way = centre * (1 / range_m);
  const Vec2 side{-way.y, way.x};
  const float radius_m = norm({size.length, size.width}) / 2;
  const float sine = std::min(radius_m / range_m, kWidestSine);
  std::array<float, 2> tangents{};  // Of the shadow's edges, against `side` and along it.
  tangents.fill(sine / std::sqrt(1 - square(sine)));
  const float lower_m = std::min(size.height, kLargest[raw(Family::kPedestrian)].height);
  for (const Look& look : examination.looks.claimed()) {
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
  return Box{(way + side * ((tangents[1] - tangents[0]) / 2)) * near_m,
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

std::optional<Box> largest_box(const Examination& examination, const Look& look, float van_m) {
  const Ballot& others = look.others;
  const Figure& reference = look.reference;
  const bool sized = others.sized >= 2 && !is_too_low(reference.size, reference.kind);
  const bool has_height = reference.has_height || (lists(look) && look.claim.has_height);
  if ((sized && reference.axis != Vec2{} && has_height) || others.seen + lists(look) < 2 ||
      (others.deniers() > others.seen && !lists(look)) || look.listing == Listing::kOwnBody ||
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
    const auto [length_m, holds_sensor] = clear_of_sensor(look, centre, axis, size.length, size.width);
    if (holds_sensor) return std::nullopt;
    return Box{centre, axis, {length_m, size.width, size.height}, 0, matter};
  }
  return screen_for(centre, size, is_small(family) ? matter : Matter::kSweep, examination);
}

HARBORLINE_VECTORISED void add_plain_boxes(const Examination& examination, Shadows& shadows,
                                           std::vector<std::uint32_t>& rest) {
  rest.resize(examination.looks.size());
  std::uint32_t* end = rest.data();
  const Vec2 sensor = examination.position;
  for (const Look& look : examination.looks) {
    const auto& [position, velocity, agreed_axis, size, kind, has_velocity, has_height] = look.reference;
    const Vec2 axis = agreed_axis + look.hearsay.axis;  // One of them is zero.
    const Vec2 centre = position - sensor;
    const bool small = is_small(harborline::family_of(kind));
    const bool agreed = (look.others.seen >= 2) & (look.others.sized >= 2) & !is_refuted(look.others) &
                        (kind != ObjectClass::kUnknown) & (look.hearsay.kind == ObjectClass::kUnknown) &
                        (look.listing != Listing::kOwnBody);
    const bool whole = (std::min(size.length, size.width) > 0) & !is_too_low(size, kind) &
                       (norm_squared(axis) > 0) &
                       ((size.length < kShortestCarM) | (has_height & (norm_squared(agreed_axis) > 0)));
    const bool clear = (std::abs(cross(centre, axis)) >= size.width / 2 + kOverlapM) |
                       (std::abs(dot(centre, axis)) > size.length / 2 + kOwnHalfLengthM + 1);
    *end = shadows.add({centre, axis, size, 0, small ? Matter::kPerson : Matter::kVehicle});
    end += !(agreed & whole & clear);
  }
  rest.resize(end - rest.data());
}

// Like the plain boxes, with no branch.
HARBORLINE_VECTORISED void add_scenery(const Examination& examination, Shadows& shadows) {
  const std::span<const Scenery> scenery = examination.looks.scenery;
  const Vec2 road = road_of(examination);
  const auto add = [&](const Box& box, Vec2 place, bool wanted) {
    Box& added = shadows.add_if(wanted) = box;
    added.centre = place - examination.position;
    added.axis = low_of(Floats{} + norm_squared(box.axis) > 0 ? lanes_of(box.axis) : lanes_of(road));
  };
  visit_fetching(
      scenery.size(), [&](std::size_t index) { hint(scenery[index].prop->likeliest); },
      [&](std::size_t index) {
        const auto [place, prop] = scenery[index];
        add(prop->likeliest, place, true);
        add(*std::array{&prop->likeliest, &prop->largest}[prop->has_largest], place, prop->has_largest);
      });
}

Occluder likeliest_box(const Examination& examination, const Look& look) {
  Figure figure = lists_alone(look) ? look.claim : look.likeliest();
  // One other's word on the place is no better than its own. The largest box casts its shadow from there.
  if (lists(look) && look.others.seen == 1) figure.position = look.claim.position;
  const Size given = figure.size;
  // With neither class nor box, it may well be a car.
  const ObjectClass kind =
      figure.kind == ObjectClass::kUnknown && given.length == 0 ? ObjectClass::kCar : figure.kind;
  const Family family = family_of(kind, std::max(given.length, given.width)).value_or(Family::kPedestrian);
  Size size = size_or_typical(given, kind);
  float slack_m = 0;
  if (given.length == 0 || is_too_low(size, kind)) {
    slack_m = kUnmeasuredSlackM[raw(family)];
    size = typical_size(kind);
    size.length += 2 * slack_m;
  }
  size.height = std::max(size.height, 0.5F);
  if (look.others.sized < 2) size = size_of(lesser(lanes_of(size), lanes_of(kLargest[raw(family)])));

  // With no known heading it lies along the vehicle's own road.
  const bool oriented = figure.axis != Vec2{};
  const Vec2 axis = oriented ? figure.axis : road_of(examination);
  const Vec2 centre = figure.position - examination.position;
  const auto [length_m, holds_sensor] = clear_of_sensor(look, centre, axis, size.length, size.width);
  size.length = length_m;
  const Matter if_real = matter_of(look, family);
  const bool disproved = is_disproved(look);
  const Matter matter = disproved ? Matter::kNone : if_real;
  return {{centre, axis, size, slack_m / 2 + (oriented ? 0 : (length_m - size.width) / 4),
           holds_sensor ? Matter::kNone : matter},
          holds_sensor && matter == Matter::kVehicle && look.others.seen > 0,
          disproved && !holds_sensor ? if_real : Matter::kNone};
}

std::optional<Box> surest_box(const Look& look, const Box& likeliest) {
  const Figure& agreed = look.reference;
  const Size size = size_or_typical(agreed.size, agreed.kind);
  if (lists(look) || !family_of(agreed) || size.height > kLeastHeightShare * likeliest.size.height)
    return std::nullopt;
  Box box = likeliest;
  box.size = size_of(lesser(lanes_of(size), lanes_of(likeliest.size)));
  return box;
}

bool make_prop(const Look& look, Prop& prop) {
  static const Identity kSender;
  static const Report kReport;
  thread_local Examination afar{kSender, kReport};
  afar.position = look.reference.position + Vec2{kLookRangeM, 0};
  const std::optional<Box> largest = largest_box(afar, look, kVanHeightM[1]);
  prop.has_largest = largest.has_value();
  if (largest) prop.largest = *largest;
  prop.look = look;
  prop.likeliest = likeliest_box(afar, look).box;
  prop.likeliest.axis = look.likeliest().axis;
  return prop.likeliest.size.length < kLongestCarM && (!largest || look.reference.axis != Vec2{});
}

}  // namespace harborline::sight
