#include "sight/shadows.h"

#include <bit>
#include <span>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sight/shadows.cpp"
#include <hwy/foreach_target.h>

#include "base/rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace harborline::sight::HWY_NAMESPACE {
namespace {

using namespace harborline::HWY_NAMESPACE;
using harborline::HWY_NAMESPACE::square;
using Shadow = Shadows::Shadow;

constexpr const Box& kBox = kAny<Box>;
constexpr const Shadow& kShadow = kAny<Shadow>;

// Margins for the errors in the places of a box and of the sensor.
constexpr float kWideM = 0.3F;
constexpr float kWiderM = 0.8F;
constexpr float kMostWidening = 20 * kBearingsPerDegree;
constexpr float kMostRound = 70 * kBearingsPerDegree;
// A box is tall if it has this share of the object's height.
constexpr float kTallShare = 0.75F;
constexpr float kVanM = 2;  // So is one over this height that stands above the sensor.
constexpr float kTallerM = 0.8F;
// A doubtful vehicle this near an object is that object again, and hides none of it.
constexpr float kSameGroundM = 1.7F;
// The heights of the rows of rays, as shares of the object's.
constexpr float kLowerRow = 0.33F;
constexpr float kMiddleRow = 0.55F;
constexpr float kTopRow = 0.9F;

using Rays = std::uint32_t;  // One bit for each ray, spread evenly over an object's bearings.
constexpr int kRayCount = 32;
constexpr int kLeastOpenRays = 8;

// These go only into the expected shares.
enum InnerRule : std::uint8_t {
  kTallWide = kRuleCount,
  kPeopleAlone,
  kTallPeople,
  kLoneCover,
  kLoneWide,
  kTallLone,
  kInnerRuleCount
};
using Hidden = std::array<Rays, 32>;  // By rule, in a whole number of vectors.
static_assert(kInnerRuleCount <= std::tuple_size_v<Hidden>);

// The rays between two bearings, counted from the object's first.
Counts rays_between(Counts from, Counts to, float rays_per_bearing) {
  const auto below = [&](Counts bearing) {
    const Counts rays = max(counts(reals(bearing) * rays_per_bearing + 0.5F), 0);
    return Counts((1U << Words(rays & (kRayCount - 1))) - 1) | (rays >= kRayCount);
  };
  return below(to) & ~below(from);
}

// From -32768 to 32767.
Counts wrapped(Counts bearings) { return Counts(Words(bearings) << 16) >> 16; }

Counts steps_of(Reals range_m) { return counts(min(float{UINT16_MAX}, range_m * 512)); }

Reals with_sign_of(Reals sign, Reals value) { return Reals((Counts(sign) & INT32_MIN) | Counts(abs(value))); }

Counts bearings_of(Points way) {
  using Lanes = std::array<float, kLanes>;
  const auto [x, y] = std::bit_cast<std::array<Lanes, 2>>(way);
  Lanes turns;
#pragma GCC unroll 1
  for (std::size_t lane = 0; lane < kLanes; ++lane) turns[lane] = turns_of(y[lane], x[lane]);
  Reals all;
  std::memcpy(&all, &turns, sizeof all);
  return counts(all * 65536);
}

void store_low_halves(Counts values, std::uint16_t* out) {
  using Shorts [[gnu::vector_size(2 * kLanes)]] = std::uint16_t;
  const Shorts halves = __builtin_convertvector(values, Shorts);
  std::memcpy(out, &halves, sizeof halves);
}

// A bit for each shadow that meets the target's bearings, and begins no farther off than the target ends.
std::uint64_t in_the_way(const Shadows::Sectors& sectors, const Shadow& target) {
  const hn::CappedTag<std::uint16_t, 32> tag;
  const auto far = hn::Set(tag, steps_of(each(target.far_m))[0]);
  std::uint64_t clear = 0;
  for (std::size_t lane = 0; lane < sectors.first.size(); lane += hn::Lanes(tag)) {
    const auto apart = hn::Set(tag, target.first) - hn::Load(tag, &sectors.first[lane]);
    const auto aside = hn::And(apart > hn::Load(tag, &sectors.span[lane]),
                               hn::Zero(tag) - apart > hn::Set(tag, target.span));
    std::uint64_t bits = 0;
    hn::StoreMaskBits(tag, hn::Or(aside, hn::Load(tag, &sectors.near[lane]) > far),
                      reinterpret_cast<std::uint8_t*>(&bits));
    clear |= bits << lane;
  }
  return ~clear;
}

// Lane n is the union of all the lanes of vector n, for kLanes vectors. Each half is folded first.
template <std::size_t kCount = kLanes, std::size_t... kLane>
Counts unions_of(const Counts* vectors, std::index_sequence<kLane...> lanes) {
  if constexpr (kCount == 1) {
    return *vectors;
  } else {
    const Counts low = unions_of<kCount / 2>(vectors, lanes);
    const Counts high = unions_of<kCount / 2>(vectors + kCount / 2, lanes);
    return __builtin_shufflevector(low, high, 2 * kLane...) |
           __builtin_shufflevector(low, high, 2 * kLane + 1 ...);
  }
}

// Adds the rays that the first kLanes of these hide of the target, and returns the height of each vehicle
// that may hide any.
Reals shade(std::span<const Shadow* const> shadows, const Shadow& target, float sensor_height_m,
            Hidden& total) {
  Rows<Shadow> box(shadows.size(), [=](std::size_t lane) { return shadows[lane]; });
  box.load();
  const float rays_per_bearing = kRayCount / static_cast<float>(target.span);
  const Counts span = box[kShadow.span];
  const Counts from = wrapped(box[kShadow.first] + (span >> 1) - target.first - target.span / 2) +
                      target.span / 2 - (span >> 1);
  const Counts to = from + span;
  // One ray, through the middle of their common bearings, tells which of the two is in front.
  const auto within = [&](Counts bearing) { return min(max(bearing, 0), target.span); };
  const Reals through = reals(within(from) + within(to));
  const Points end =
      each(target.right) + each(target.left - target.right) * (through * rays_per_bearing / (2 * kRayCount));
  const Points right = box[kShadow.right];
  const Points left = box[kShadow.left];
  const Reals height_m = box[kShadow.height_m];
  const Reals end_m = sqrt(norm_squared(end));
  const Reals slant = max(cross(end, left - right), 1e-3F);
  const Reals met_m = max(min(end_m * cross(right, left) / slant, box[kShadow.far_m]), box[kShadow.near_m]);
  const Reals rise_m = height_m - sensor_height_m;
  const Reals levels_per_m = end_m / (max(met_m, 0.3F) * target.height_m);
  const Reals level = sensor_height_m / target.height_m + rise_m * levels_per_m;

  const auto is_of = [&](Matter matter) { return is(box[kShadow.matter], matter); };
  const auto across = [&](Counts by) { return rays_between(from - by, to + by, rays_per_bearing); };
  const Masks tall = height_m > std::min(kTallShare * target.height_m, std::max(kVanM, sensor_height_m));
  const Masks over_middle = level > kMiddleRow;
  const Masks solid = is_of(Matter::kVehicle) | (is_of(Matter::kWall) & ~(level < kLowerRow)) |
                      (is_of(Matter::kSweep) & (tall | over_middle));
  const Masks in_front = met_m < end_m;
  const Masks nearer_vehicle =
      (norm_squared(box[kShadow.place]) < square(norm(target.place))) & is_of(Matter::kVehicle);
  const Counts covered = across(Counts{}) & in_front;
  const Counts widened = across(box[kShadow.wide]) & in_front;
  const Counts exact = covered & solid;
  const Counts wide = widened & solid;
  // Of two long boxes side by side, a small error decides which is in front.
  const Counts wider = across(box[kShadow.wider]) & solid & (in_front | (nearer_vehicle & tall));
  const Masks lone = is_of(Matter::kLonePerson) & over_middle;
  const Counts person = widened & (is_of(Matter::kPerson) |
                                   (is_of(Matter::kLonePerson) & (height_m > kTallShare * target.height_m)));
  const Counts centre = from + box[kShadow.centre];
  const Counts round = box[kShadow.round];
  const Counts disc =
      rays_between(min(centre - round, from), max(centre + round, to), rays_per_bearing) & nearer_vehicle;
  Counts hidden[std::tuple_size_v<Hidden>];
  std::fill(hidden + kInnerRuleCount, std::end(hidden), hidden[kPeople] = Counts{});
  hidden[kFlat] = exact;
  hidden[kFlatWide] = wide;
  hidden[kFlatWider] = wider;
  hidden[kRound] = exact | disc;
  hidden[kTall] = exact & tall;
  hidden[kTallWide] = wide & tall;
  hidden[kTallWider] = wider & tall;
  hidden[kTallRound] = (exact | disc) & tall;
  hidden[kAboveSensor] = exact & (rise_m > -0.1F);
  hidden[kLowerThird] = exact & (level > kLowerRow);
  hidden[kMiddle] = exact & over_middle;
  hidden[kMiddleWider] = wider & over_middle;
  hidden[kTop] = exact & (level > kTopRow);
  hidden[kTopWider] = wider & (level > kTopRow);
  hidden[kIfTaller] = wide & (level + kTallerM * levels_per_m > kMiddleRow);
  hidden[kPeopleAlone] = person;
  hidden[kTallPeople] = person & (tall | (rise_m > 0));
  hidden[kLoneCover] = covered & lone;
  hidden[kLoneWide] = widened & lone;
  hidden[kTallLone] = widened & lone & (tall | (rise_m > 0));
  hidden[kUnconfirmed] = covered & is_of(Matter::kUnconfirmed) &
                         (norm_squared(box[kShadow.place] - each(target.place)) > square(kSameGroundM));
  hidden[kWallsWider] = wider & is_of(Matter::kWall);
#pragma GCC unroll 8
  for (std::size_t rule = 0; rule < kInnerRuleCount; rule += kLanes) {
    Counts rays;
    std::memcpy(&rays, &total[rule], sizeof rays);
    rays |= unions_of(hidden + rule, std::make_index_sequence<kLanes>());
    std::memcpy(&total[rule], &rays, sizeof rays);
  }
  return (wider != 0) & ~is_of(Matter::kWall) ? height_m : 0;
}

void find_shares(Hidden& hidden, Rays central, const Optics& optics, Exposure& exposure) {
  // People whom nobody else sees hide a taller thing only if together they cover most of it.
  if (std::popcount(hidden[kLoneCover]) >= kRayCount - kLeastOpenRays) {
    hidden[kPeopleAlone] |= hidden[kLoneWide];
    hidden[kTallPeople] |= hidden[kTallLone];
  }
  hidden[kPeople] = hidden[kFlat] | hidden[kPeopleAlone];

  for (std::size_t rule = 0; rule < kRuleCount; ++rule)
    exposure.shares[rule] = static_cast<float>(std::popcount(~hidden[rule])) / kRayCount;
  const auto share_of = [](Rays among, Rays shaded) {
    return static_cast<float>(std::popcount(among & ~shaded)) /
           static_cast<float>(std::max(std::popcount(among), 1));
  };
  const auto mix = [](float from, float to, float share) { return from + share * (to - from); };
  const auto expected = [&](Rays among, Rays tall, Rays flat) {
    const Rays surely = tall | hidden[kTop] | (optics.round_shadows ? hidden[kTallRound] : 0);
    const Rays if_blocked = surely | hidden[kMiddle] | hidden[kLowerThird] | hidden[kAboveSensor] |
                            (optics.people_hide ? hidden[kTallPeople] : 0);
    const Rays if_flat = if_blocked | flat | (optics.round_shadows ? hidden[kRound] : 0) |
                         (optics.people_hide ? hidden[kPeopleAlone] : 0);
    const float unblocked = mix(share_of(among, surely), share_of(among, if_blocked), optics.blocking_hides);
    return mix(unblocked, share_of(among, if_flat), optics.lower_hides);
  };
  exposure.expected = expected(~Rays{0}, hidden[kTallWide], hidden[kFlatWide]);
  exposure.expected_wider = expected(~Rays{0}, hidden[kTallWider], hidden[kFlatWider]);
  exposure.expected_centre = expected(central, hidden[kTallWide], hidden[kFlatWide]);
  exposure.people_centre = share_of(central, hidden[kPeopleAlone]);
}

}  // namespace

HWY_FLATTEN void project_all(std::span<const Box> boxes, Shadow* shadows, Shadows::Sectors* sectors) {
  for (std::size_t number = 0; number < boxes.size(); number += kLanes) {
    const std::size_t count = std::min(kLanes, boxes.size() - number);
    Rows<Box> box(&boxes[number], count);
    box.load();
    const Points centre = box[kBox.centre];
    const Points axis = box[kBox.axis];
    const Points side{-axis.y, axis.x};
    const Points half{box[kBox.size.length] / 2, box[kBox.size.width] / 2};
    const Points eye{-dot(centre, axis), -dot(centre, side)};
    const Points gap = Points{abs(eye.x), abs(eye.y)} - half;
    const Points along = axis * with_sign_of(eye.x, half.x);
    const Points across = side * with_sign_of(eye.y, half.y);
    // Facing an end or a side, the sensor sees that alone. Otherwise it sees the diagonal.
    const Points one = centre + along + across * (gap.x > 0 ? each(-1.0F) : 1);
    const Points other = centre + across + along * (min(gap.x, -gap.y) > 0 ? each(1.0F) : -1);
    const Reals swap = cross(one, other) < 0 ? each(1.0F) : 0;
    const Points right = one + (other - one) * swap;
    const Points left = other + (one - other) * swap;
    const Reals bearings_per_m = kBearingsPerRadian / (sqrt(norm_squared(centre)) + 0.1F);
    const Counts first = bearings_of(right);
    const Counts span = min(max(((bearings_of(left) - first + 64) & 0xFFFF) - 64, 1), 32767);
    const Counts middle = wrapped(bearings_of(centre) - first);
    // A sweep is the worst case already, so each of its margins is one step narrower.
    const Reals swept = is(box[kBox.matter], Matter::kSweep) ? each(1.0F) : 0;
    const Reals wider_m = kWiderM + (kWideM - kWiderM) * swept + box[kBox.slack_m];
    const Counts wider = counts(min(wider_m * bearings_per_m, kMostWidening));
    const Counts round = counts(min(half.x * bearings_per_m, kMostRound)) & (half.y > 0);
    const Reals near_m = sqrt(norm_squared(Points{max(gap.x, 0.0F), max(gap.y, 0.0F)}));

    Rows<Shadow> shadow(shadows + number, count);
    shadow.clear();
    shadow.set(kShadow.place, centre);
    shadow.set(kShadow.right, right);
    shadow.set(kShadow.left, left);
    shadow.set(kShadow.height_m, box[kBox.size.height]);
    shadow.set(kShadow.near_m, near_m);
    shadow.set(kShadow.far_m, sqrt(max(norm_squared(right), norm_squared(left))));
    shadow.set(kShadow.matter, box[kBox.matter]);
    shadow.set(kShadow.first, first);
    shadow.set(kShadow.span, span);
    shadow.set(kShadow.centre, middle);
    shadow.set(kShadow.wide, counts(min(kWideM * (1 - swept) * bearings_per_m, kMostWidening)));
    shadow.set(kShadow.wider, wider);
    shadow.set(kShadow.round, round);
    shadow.store();
    const Counts from = min(-wider, middle - round);
    Shadows::Sectors& widest = sectors[number / 64];
    store_low_halves(first + from, &widest.first[number % 64]);
    store_low_halves(max(span + wider, middle + round) - from, &widest.span[number % 64]);
    store_low_halves(steps_of(near_m) | is(box[kBox.matter], Matter::kNone), &widest.near[number % 64]);
  }
}

HWY_FLATTEN bool expose_one(std::span<const Shadow> shadows, const Shadows::Sectors* sectors,
                            std::array<std::size_t, 2> own, float sensor_height_m, const Optics& optics,
                            const Shadow** __restrict found, Exposure& exposure) {
  const Shadow& target = shadows[own.front()];
  const Shadow** end = found;
  for (std::size_t first = 0; first < shadows.size(); first += 64) {
    const std::size_t beyond = 64 - std::min<std::size_t>(shadows.size() - first, 64);
    std::uint64_t bits = in_the_way(*sectors++, target) << beyond >> beyond;
    for (const std::size_t same : own) bits &= ~(std::uint64_t{same - first < 64} << same % 64);
    // Four at a time, wanted or not, since no processor could predict how many there are.
    const Shadow** next = std::exchange(end, end + std::popcount(bits));
    do {
      for (int taken = 0; taken < 4; ++taken, bits &= bits - 1)
        *next++ = &shadows[first + std::countr_zero(bits) % 64];
    } while (bits != 0);
  }
  Hidden hidden{};
  Reals tallest_m{};
  for (std::span rest(found, end); !rest.empty(); rest = rest.subspan(std::min(kLanes, rest.size()))) {
    tallest_m = max(tallest_m, shade(rest, target, sensor_height_m, hidden));
    if (std::popcount(hidden[kTall] & hidden[kTop]) > kRayCount - kLeastOpenRays) return false;
  }
  const Counts central =
      rays_between(each(target.centre - target.span / 8), each(target.centre + target.span / 8),
                   kRayCount / static_cast<float>(target.span));
  find_shares(hidden, central[0], optics, exposure);
  exposure.tallest_m = 0;
  for (std::size_t lane = 0; lane < kLanes; ++lane)
    exposure.tallest_m = max(exposure.tallest_m, tallest_m[lane]);
  exposure.span_deg = static_cast<float>(target.span) / kBearingsPerDegree;
  return true;
}

}  // namespace harborline::sight::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harborline::sight {

HWY_EXPORT(project_all);
HWY_EXPORT(expose_one);

void Shadows::stand(float sensor_height_m) {
  sensor_height_m_ = sensor_height_m;
  sensor_ = projected_from_ = {};
  count_ = 0;
}

void Shadows::add_wall(Vec2 from, Vec2 to, float height_m) {
  const float length_m = norm(to - from);
  if (length_m > 0)
    add({(from + to) * 0.5F,
         (to - from) * (1 / length_m),
         {length_m, 0, std::min(height_m, 1000.0F)},
         0,
         Matter::kWall});
}

void Shadows::project() {
  if (const Vec2 by = sensor_ - std::exchange(projected_from_, sensor_); by != Vec2{}) {
    for (Box& box : std::span(boxes_).first(count_)) box.centre = box.centre - by;
  }
  is_stale_ = false;
  shadows_.resize(boxes_.size());
  in_the_way_.resize(boxes_.size() + 4);
  sectors_.resize(boxes_.size() / 64 + 1);
  HWY_DYNAMIC_DISPATCH(project_all)({boxes_.data(), count_}, shadows_.data(), sectors_.data());
}

bool Shadows::expose(std::size_t box, const Optics& optics, Exposure& exposure,
                     std::optional<std::size_t> twin) {
  if (is_stale_) project();
  return HWY_DYNAMIC_DISPATCH(expose_one)({shadows_.data(), count_}, sectors_.data(),
                                          {box, twin.value_or(box)}, sensor_height_m_, optics,
                                          in_the_way_.data(), exposure);
}

}  // namespace harborline::sight
#endif
