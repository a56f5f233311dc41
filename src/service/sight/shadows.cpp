#include "sight/shadows.h"

#include <bit>
#include <span>
#include <utility>

#include "base/vectorised.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sight/shadows.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harborline::sight::HWY_NAMESPACE {

// Sets a bit for each box whose shadow meets these bearings, and begins no farther off than `far`.
void find_in_the_way(std::span<const Shadows::Sectors> all, std::uint16_t first, std::uint16_t span,
                     std::uint16_t far, std::uint64_t* found) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<std::uint16_t, 32> tag;
  for (const Shadows::Sectors& sectors : all) {
    std::uint64_t clear = 0;
    for (std::size_t lane = 0; lane < sectors.first.size(); lane += hn::Lanes(tag)) {
      const auto apart = hn::Set(tag, first) - hn::Load(tag, &sectors.first[lane]);
      const auto aside =
          hn::And(apart > hn::Load(tag, &sectors.span[lane]), hn::Zero(tag) - apart > hn::Set(tag, span));
      std::uint64_t bits = 0;
      hn::StoreMaskBits(tag, hn::Or(aside, hn::Load(tag, &sectors.near[lane]) > hn::Set(tag, far)),
                        reinterpret_cast<std::uint8_t*>(&bits));
      clear |= bits << lane;
    }
    *found++ = ~clear;
  }
}

}  // namespace harborline::sight::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harborline::sight {
namespace {

HWY_EXPORT(find_in_the_way);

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

constexpr Rays only_if(bool holds) { return -static_cast<Rays>(holds); }

// The rays between two bearings, counted from the object's first.
Rays rays_between(int from, int to, float rays_per_bearing) {
  const auto below = [&](int bearing) {
    const float past_middles = static_cast<float>(bearing) * rays_per_bearing + 0.5F;
    const int rays = std::max(static_cast<int>(past_middles), 0);
    return ((Rays{1} << rays % kRayCount) - 1) | -static_cast<Rays>(rays >= kRayCount);
  };
  return below(to) & ~below(from);
}

using Block = Shadows::Block;
constexpr std::size_t kLanes = Shadows::kLanes;

// From -32768 to 32767.
constexpr int wrapped(int bearings) { return static_cast<int>(static_cast<unsigned>(bearings) << 16) >> 16; }

int steps_of(float range_m) { return static_cast<int>(std::min(float{UINT16_MAX}, range_m * 512)); }

HARBORLINE_VECTORISED void project_all(std::span<Block> blocks, Shadows::Sectors* all) {
  for (std::size_t box = 0; Block& __restrict block : blocks) {
    Shadows::Lanes<int> firsts, spans, nears;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const Vec2 centre{block.x[lane], block.y[lane]};
      const Vec2 axis{block.axis_x[lane], block.axis_y[lane]};
      const Vec2 side{-axis.y, axis.x};
      const Vec2 eye{-dot(centre, axis), -dot(centre, side)};
      const Vec2 gap{std::abs(eye.x) - block.half_length[lane], std::abs(eye.y) - block.half_width[lane]};
      const Vec2 along = axis * std::copysign(block.half_length[lane], eye.x);
      const Vec2 across = side * std::copysign(block.half_width[lane], eye.y);
      // Facing an end or a side, the sensor sees that alone. Otherwise it sees the diagonal.
      const Vec2 one = centre + along + across * (gap.x > 0 ? -1.0F : 1.0F);
      const Vec2 other = centre + across + along * (std::min(gap.x, -gap.y) > 0 ? 1.0F : -1.0F);
      const float swap = cross(one, other) < 0 ? 1.0F : 0.0F;
      const Vec2 right = one + (other - one) * swap;
      const Vec2 left = other + (one - other) * swap;
      const auto bearing = [](Vec2 way) { return static_cast<int>(turns_of(way.y, way.x) * 65536); };
      const float bearings_per_m = kBearingsPerRadian / (norm(centre) + 0.1F);
      const int first = bearing(right);
      const int span = std::min(std::max(((bearing(left) - first + 64) & 0xFFFF) - 64, 1), 32767);
      const int middle = wrapped(bearing(centre) - first);
      // A sweep is the worst case already, so each of its margins is one step narrower.
      const float swept = block.matter[lane] == static_cast<int>(Matter::kSweep) ? 1.0F : 0.0F;
      const float wide_m = kWideM * (1 - swept);
      const float wider_m = kWiderM + (kWideM - kWiderM) * swept + block.slack_m[lane];
      const auto wider = static_cast<int>(std::min(wider_m * bearings_per_m, kMostWidening));
      const auto round = static_cast<int>(std::min(block.half_length[lane] * bearings_per_m, kMostRound)) &
                         -(block.half_width[lane] > 0);
      const int from = std::min(-wider, middle - round);
      block.right_x[lane] = right.x;
      block.right_y[lane] = right.y;
      block.left_x[lane] = left.x;
      block.left_y[lane] = left.y;
      block.near_m[lane] =
          norm({std::max(gap.x, 0.0F), std::max(gap.y, 0.0F)}) + (block.matter[lane] == 0 ? 1e6F : 0.0F);
      block.far_m[lane] = std::sqrt(std::max(norm_squared(right), norm_squared(left)));
      block.first[lane] = first;
      block.span[lane] = span;
      block.centre[lane] = middle;
      block.wide[lane] = static_cast<int>(std::min(wide_m * bearings_per_m, kMostWidening));
      block.wider[lane] = wider;
      block.round[lane] = round;
      firsts[lane] = first + from;
      spans[lane] = std::max(span + wider, middle + round) - from;
      nears[lane] = steps_of(block.near_m[lane]);
    }
    Shadows::Sectors& sectors = all[box / 64];
    std::ranges::copy(firsts, &sectors.first[box % 64]);
    std::ranges::copy(spans, &sectors.span[box % 64]);
    std::ranges::copy(nears, &sectors.near[box % 64]);
    box += kLanes;
  }
}

// The box whose outline the rays cross.
struct Target {
  Vec2 centre, right, left;
  float range_m, far_m, height_m, rays_per_bearing;
  int first, span;
};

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
using Hidden = std::array<Rays, kInnerRuleCount>;

// Copies what `shade` reads of a box.
void copy_box(const Block& from, std::size_t lane, Block& to, std::size_t place) {
  const auto copy = [&](auto... column) { (((to.*column)[place] = (from.*column)[lane]), ...); };
  copy(&Block::x, &Block::y, &Block::height_m, &Block::matter, &Block::right_x, &Block::right_y,
       &Block::left_x, &Block::left_y, &Block::near_m, &Block::far_m, &Block::first, &Block::span,
       &Block::centre, &Block::wide, &Block::wider, &Block::round);
}

// Adds the rays that the block's first `count` boxes hide, and returns the height of the tallest vehicle that
// may hide any. It has no branches, so it takes them all at once.
float shade(const Block& block, int count, const Target target, float sensor_height_m, Hidden& total) {
  Hidden hidden{};
  std::uint32_t tallest = 0;  // The bits of floats that are not negative sort as those do.
  const float tall_m = std::min(kTallShare * target.height_m, std::max(kVanM, sensor_height_m));
#pragma GCC unroll 1
  for (int lane = 0; lane < int{kLanes}; ++lane) {
    const int span = block.span[lane];
    const int from =
        wrapped(block.first[lane] + span / 2 - target.first - target.span / 2) + target.span / 2 - span / 2;
    const int to = from + span;
    // One ray, through the middle of their common bearings, tells which of the two is in front.
    const auto within = [&](int bearing) { return std::min(std::max(bearing, 0), target.span); };
    const auto through = static_cast<float>(within(from) + within(to));
    const Vec2 end =
        target.right + (target.left - target.right) * (through * target.rays_per_bearing / (2 * kRayCount));
    const Vec2 right{block.right_x[lane], block.right_y[lane]};
    const Vec2 left{block.left_x[lane], block.left_y[lane]};
    const float near_m = block.near_m[lane];
    const float far_m = block.far_m[lane];
    const float end_m = norm(end);
    const float slant = std::max(cross(end, left - right), 1e-3F);
    const float met_m = std::max(std::min(end_m * cross(right, left) / slant, far_m), near_m);
    const float rise_m = block.height_m[lane] - sensor_height_m;
    const float levels_per_m = end_m / (std::max(met_m, 0.3F) * target.height_m);
    const float level = sensor_height_m / target.height_m + rise_m * levels_per_m;

    const auto is = [&](Matter matter) {
      return only_if(block.matter[lane] == static_cast<int>(matter)) & only_if(lane < count);
    };
    const Rays tall = only_if(block.height_m[lane] > tall_m);
    const Rays solid = is(Matter::kVehicle) | (is(Matter::kWall) & ~only_if(level < kLowerRow)) |
                       (is(Matter::kSweep) & (tall | only_if(level > kMiddleRow)));
    const auto across = [&](int by) { return rays_between(from - by, to + by, target.rays_per_bearing); };
    const Rays in_front = only_if(met_m < end_m);
    const Rays nearer = only_if(norm_squared({block.x[lane], block.y[lane]}) < square(target.range_m));
    const auto widened = [&](int by) { return across(by) & in_front; };
    const Rays exact = widened(0) & solid;
    const Rays wide = widened(block.wide[lane]) & solid;
    // Of two long boxes side by side, a small error decides which is in front.
    const Rays wider =
        across(block.wider[lane]) & solid & (in_front | (nearer & tall & is(Matter::kVehicle)));
    const Rays lone = is(Matter::kLonePerson) & only_if(level > kMiddleRow);
    const Rays person =
        widened(block.wide[lane]) &
        (is(Matter::kPerson) |
         (is(Matter::kLonePerson) & only_if(block.height_m[lane] > kTallShare * target.height_m)));
    const int centre = from + block.centre[lane];
    const Rays disc = rays_between(std::min(centre - block.round[lane], from),
                                   std::max(centre + block.round[lane], to), target.rays_per_bearing) &
                      is(Matter::kVehicle) & nearer;
    hidden[kFlat] |= exact;
    hidden[kFlatWide] |= wide;
    hidden[kFlatWider] |= wider;
    hidden[kRound] |= exact | disc;
    hidden[kTall] |= exact & tall;
    hidden[kTallWide] |= wide & tall;
    hidden[kTallWider] |= wider & tall;
    hidden[kTallRound] |= (exact | disc) & tall;
    hidden[kAboveSensor] |= exact & only_if(rise_m > -0.1F);
    hidden[kLowerThird] |= exact & only_if(level > kLowerRow);
    hidden[kMiddle] |= exact & only_if(level > kMiddleRow);
    hidden[kMiddleWider] |= wider & only_if(level > kMiddleRow);
    hidden[kTop] |= exact & only_if(level > kTopRow);
    hidden[kTopWider] |= wider & only_if(level > kTopRow);
    hidden[kIfTaller] |= wide & only_if(level + kTallerM * levels_per_m > kMiddleRow);
    hidden[kPeopleAlone] |= person;
    hidden[kTallPeople] |= person & (tall | only_if(rise_m > 0));
    hidden[kLoneCover] |= widened(0) & lone;
    hidden[kLoneWide] |= widened(block.wide[lane]) & lone;
    hidden[kTallLone] |= widened(block.wide[lane]) & lone & (tall | only_if(rise_m > 0));
    const Vec2 from_target = Vec2{block.x[lane], block.y[lane]} - target.centre;
    hidden[kDoubtful] |=
        widened(0) & is(Matter::kDoubtful) & only_if(norm_squared(from_target) > square(kSameGroundM));
    hidden[kWallsWider] |= wider & is(Matter::kWall);
    tallest = std::max(tallest, std::bit_cast<std::uint32_t>(block.height_m[lane]) & only_if(wider != 0) &
                                    ~is(Matter::kWall));
  }
#pragma GCC unroll 32
  for (std::size_t rule = 0; rule < hidden.size(); ++rule) total[rule] |= hidden[rule];
  return std::bit_cast<float>(tallest);
}

HARBORLINE_VECTORISED bool expose_one(std::span<const Block> blocks, std::size_t box, float sensor_height_m,
                                      const Optics& optics, std::span<const std::uint64_t> found,
                                      Block& in_the_way, Exposure& exposure) {
  const Block& own = blocks[box / kLanes];
  const std::size_t lane = box % kLanes;
  const Target target{{own.x[lane], own.y[lane]},
                      {own.right_x[lane], own.right_y[lane]},
                      {own.left_x[lane], own.left_y[lane]},
                      norm({own.x[lane], own.y[lane]}),
                      own.far_m[lane],
                      own.height_m[lane],
                      kRayCount / static_cast<float>(own.span[lane]),
                      own.first[lane],
                      own.span[lane]};
  Hidden hidden{};
  const auto is_hidden = [&] {
    return std::popcount(hidden[kTall] & hidden[kTop]) > kRayCount - kLeastOpenRays;
  };
  int count = 0;
  float tallest_m = 0;
  for (std::size_t word = 0; word < found.size(); ++word) {
    for (std::uint64_t bits = found[word]; bits != 0; bits &= bits - 1) {
      if (count == kLanes) {
        tallest_m =
            std::max(tallest_m, shade(in_the_way, std::exchange(count, 0), target, sensor_height_m, hidden));
        if (is_hidden()) return false;
      }
      const std::size_t other = 64 * word + std::countr_zero(bits);
      copy_box(blocks[other / kLanes], other % kLanes, in_the_way, count++);
    }
  }
  if (count > 0) tallest_m = std::max(tallest_m, shade(in_the_way, count, target, sensor_height_m, hidden));
  if (is_hidden()) return false;
  // People whom nobody else sees hide a taller thing only if together they cover most of it.
  if (std::popcount(hidden[kLoneCover]) >= kRayCount - kLeastOpenRays) {
    hidden[kPeopleAlone] |= hidden[kLoneWide];
    hidden[kTallPeople] |= hidden[kTallLone];
  }
  hidden[kPeople] = hidden[kFlat] | hidden[kPeopleAlone];

  for (std::size_t rule = 0; rule < kRuleCount; ++rule)
    exposure.shares[rule] = static_cast<float>(std::popcount(~hidden[rule])) / kRayCount;
  const Rays central = rays_between(own.centre[lane] - target.span / 8, own.centre[lane] + target.span / 8,
                                    target.rays_per_bearing);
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
  exposure.tallest_m = tallest_m;
  exposure.span_deg = static_cast<float>(target.span) / kBearingsPerDegree;
  return true;
}

}  // namespace

void Shadows::stand(float sensor_height_m) {
  sensor_height_m_ = sensor_height_m;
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
  for (; count_ % kLanes != 0; ++count_) remove_matter(count_);
  candidates_.resize(count_ / 64 + 1);
  sectors_.resize(candidates_.size());
  project_all(std::span(blocks_).first(count_ / kLanes), sectors_.data());
}

bool Shadows::expose(std::size_t box, const Optics& optics, Exposure& exposure,
                     std::optional<std::size_t> twin) {
  const Block& own = blocks_[box / kLanes];
  const std::size_t lane = box % kLanes;
  HWY_DYNAMIC_DISPATCH(find_in_the_way)
  (sectors_, own.first[lane], own.span[lane], steps_of(own.far_m[lane]), candidates_.data());
  candidates_.back() &= (std::uint64_t{1} << count_ % 64) - 1;
  for (const std::size_t same : {box, twin.value_or(box)})
    candidates_[same / 64] &= ~(std::uint64_t{1} << same % 64);
  return expose_one(blocks_, box, sensor_height_m_, optics, candidates_, in_the_way_, exposure);
}

}  // namespace harborline::sight
#endif
