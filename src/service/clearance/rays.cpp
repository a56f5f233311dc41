#include "clearance/rays.h"

#include <cstring>

#include "base/vectorised.h"
#include "clearance/parameters.h"

namespace harborline::clearance {
namespace {

constexpr int kRays = Rays::kRays;
constexpr float kRadiansPerRay = 2 * std::numbers::pi_v<float> / kRays;

// A shadow is cast on so many rays at once. It may begin at any, and span half a turn.
constexpr int kLanes = 8;
constexpr int kUnwrappedRays = kRays + kRays / 2 + 2 * kLanes;
using Reals [[gnu::vector_size(4 * kLanes)]] = float;
using Counts [[gnu::vector_size(4 * kLanes)]] = std::int32_t;
using Words [[gnu::vector_size(4 * kLanes)]] = std::uint32_t;
using Unwrapped = std::array<std::uint32_t, kUnwrappedRays>;

constexpr auto kWays = [] {
  std::array<std::array<float, kUnwrappedRays>, 2> ways{};
  for (int ray = 0; ray < kUnwrappedRays; ++ray) {
    ways[0][ray] = kDirections[ray % kRays].x;
    ways[1][ray] = kDirections[ray % kRays].y;
  }
  return ways;
}();

// The steps from the one that begins nearest to that range.
std::uint32_t steps_from(float range_m) {
  const auto step = whole(std::clamp(range_m, 0.0F, Rays::kLongestM) / Rays::kStepM + 0.5F);
  return static_cast<std::uint32_t>(~std::uint64_t{0} << step);
}

// The rays that a screen crosses.
struct Fan {
  int first = 0;
  int count = 0;
};

void find_fans(const Screens& screens, Fan* __restrict fans) {
  const auto ray_after = [](float east, float north) {
    return static_cast<int>((turns_of(east, north) + 1) * kRays) + 1;
  };
  for (std::size_t index = 0; index < screens.size(); ++index) {
    const int from = ray_after(screens.from_x[index], screens.from_y[index]);
    const int turn = (ray_after(screens.to_x[index], screens.to_y[index]) - from + kRays / 2) & (kRays - 1);
    fans[index] = {(from + std::min(turn - kRays / 2, 0)) & (kRays - 1), std::abs(turn - kRays / 2)};
  }
}

// All in steps. With `kEnds`, a line of sight over the screen comes down again at `times` its range.
template <bool kEnds>
void cast(Vec2 from, Vec2 to, Fan fan, float nearer, float depth, float times, Unwrapped& shaded) {
  const Vec2 along = to - from;
  const float area = std::abs(cross(from, to));
  const float farthest = std::sqrt(std::max(norm_squared(from), norm_squared(to)));
  Counts left = fan.count - Counts{0, 1, 2, 3, 4, 5, 6, 7};
  for (int ray = fan.first; ray < fan.first + fan.count; ray += kLanes, left -= kLanes) {
    Reals east;
    Reals north;
    Words steps;
    std::memcpy(&east, &kWays[0][ray], sizeof east);
    std::memcpy(&north, &kWays[1][ray], sizeof north);
    std::memcpy(&steps, &shaded[ray], sizeof steps);
    Reals range = area / Reals(Counts(east * along.y - north * along.x) & INT32_MAX);
    range = range < farthest ? range : farthest;
    Counts first = __builtin_convertvector(range - nearer, Counts);
    first = first > 0 ? first : 0;
    Words shadow = Words((left > 0) & (first < Rays::kSteps)) << Words(first & (Rays::kSteps - 1));
    if constexpr (kEnds) {
      Counts last = __builtin_convertvector((range + depth) * times, Counts);
      last = last < Rays::kSteps - 1 ? last : Rays::kSteps - 1;
      shadow &= ~(~Words{} << 1 << Words(last));
    }
    steps |= shadow;
    std::memcpy(&shaded[ray], &steps, sizeof steps);
  }
}

// The ray and the step of each cell round a sensor, by column, for so many places of the sensor along a
// cell's side.
constexpr int kPlaces = 4;
constexpr int kColumnCells = 2 * Patch::kReachCells;
constexpr int kHalfColumns = static_cast<int>(Rays::kLongestM / Lattice::kCellM);
struct Spots {
  std::array<std::uint8_t, kColumnCells> rays, steps;
};
using SpotsRound = std::array<Spots, 2 * kHalfColumns>;

[[gnu::noinline]] const SpotsRound& spots_from(int east, int north) {
  static const auto kAll = [] {
    std::vector<SpotsRound> all(std::size_t{kPlaces} * kPlaces);
    const auto offset_m = [](int cell, int place) {
      return (static_cast<float>(cell) + 0.5F - (static_cast<float>(place) + 0.5F) / kPlaces) *
             Lattice::kCellM;
    };
    for (int place = 0; place < kPlaces * kPlaces; ++place) {
      for (int column = 0; column < 2 * kHalfColumns; ++column) {
        for (int row = 0; row < kColumnCells; ++row) {
          const Vec2 offset{offset_m(column - kHalfColumns, place % kPlaces),
                            offset_m(row - kColumnCells / 2, place / kPlaces)};
          all[place][column].rays[row] = heading_along(offset);
          all[place][column].steps[row] = std::min(whole(norm(offset) / Rays::kStepM), Rays::kSteps - 1);
        }
      }
    }
    return all;
  }();
  return kAll[north * kPlaces + east];
}

}  // namespace

void Screens::resize(std::size_t count) {
  for (std::vector<float>* column : {&from_x, &from_y, &to_x, &to_y, &height_m, &depth_m})
    column->resize(count);
}

Rays::Rays(float from_m, float to_m, Heading ahead, int half_field) {
  open_.fill(half_field > 0 ? steps_from(from_m) & ~steps_from(to_m) : 0);
  for (int ray = half_field + 1; ray < kRays - half_field; ++ray) open_[(ahead + ray) % kRays] = 0;
}

HARBORLINE_VECTORISED void Rays::shade(const Screens& screens, float sensor_height_m) {
  thread_local std::vector<Fan> room;
  room.resize(std::max(room.size(), screens.size()));
  Fan* const fans = room.data();
  find_fans(screens, fans);
  Unwrapped shaded{};
  for (std::size_t index = 0; index < screens.size(); ++index) {
    if (fans[index].count == 0) continue;
    const Vec2 from = Vec2{screens.from_x[index], screens.from_y[index]} * (1 / kStepM);
    const Vec2 to = Vec2{screens.to_x[index], screens.to_y[index]} * (1 / kStepM);
    const float depth = screens.depth_m[index] * (1 / kStepM);
    // A cell that a barrier crosses may have a person on its far side.
    const float nearer = depth < 0 ? -depth : -0.5F;
    if (const float over_m = sensor_height_m - screens.height_m[index]; over_m > kOverM) {
      const float times = std::max((sensor_height_m - kHiddenHeightM) / over_m, 1.0F);
      cast<true>(from, to, fans[index], nearer, std::abs(depth), times, shaded);
    } else {
      cast<false>(from, to, fans[index], nearer, 0, 0, shaded);
    }
  }
  for (int ray = 0; ray < kRays; ++ray) open_[ray] &= ~shaded[ray];
  for (int ray = kRays; ray < kUnwrappedRays; ++ray) open_[ray - kRays] &= ~shaded[ray];

  constexpr int kWidest = 2;
  std::array<std::uint32_t, kRays + 2 * kWidest> round;
  for (int shift = 1; shift <= kWidest; ++shift) {
    // With the pass before it, this one widens by 2 * shift - 1 rays, which is too much farther off.
    const std::uint32_t spared =
        steps_from(kShadowMarginM / (kRadiansPerRay * static_cast<float>(2 * shift - 1)));
    std::ranges::copy(open_, round.begin() + kWidest);
    std::copy_n(open_.end() - kWidest, kWidest, round.begin());
    std::copy_n(open_.begin(), kWidest, round.end() - kWidest);
    for (int ray = 0; ray < kRays; ++ray)
      open_[ray] &= (round[ray + kWidest - shift] & round[ray + kWidest + shift]) | spared;
  }
}

HARBORLINE_VECTORISED void Rays::shorten(std::span<const float> ranges_m) {
  const std::size_t rays = kRays / ranges_m.size();
  for (std::size_t sector = 0; sector < ranges_m.size(); ++sector) {
    const std::uint32_t kept = ~steps_from(ranges_m[sector]);
    for (std::uint32_t& steps : std::span(open_).subspan(sector * rays, rays)) steps &= kept;
  }
}

HARBORLINE_VECTORISED Patch Rays::patch(Vec2 cells) const {
  Patch patch = Patch::round(cells);
  const auto place_in = [](float cell) { return whole(cell * kPlaces) & (kPlaces - 1); };
  const SpotsRound& spots = spots_from(place_in(cells.x), place_in(cells.y));
  // The last step stands for all that is beyond it.
  std::array<std::uint32_t, kRays> open;
  for (int ray = 0; ray < kRays; ++ray) open[ray] = open_[ray] & ~0U >> 1;
  for (const int half : {0, kHalfColumns}) {
    std::array<std::uint32_t, kColumnCells> rows{};
    for (int column = half + kHalfColumns; column-- > half;) {
      std::array<std::int32_t, kColumnCells> rays;
      std::array<std::uint32_t, kColumnCells> steps;
      std::ranges::copy(spots[column].rays, rays.begin());
      std::ranges::copy(spots[column].steps, steps.begin());
#pragma GCC unroll 6
      for (int row = 0; row < kColumnCells; ++row)
        rows[row] = 2 * rows[row] + (open[rays[row]] >> steps[row] & 1);
    }
    const int west = whole(cells.x) - patch.column() - kHalfColumns + half;
    std::uint64_t* south = &patch.rows[whole(cells.y) - patch.row() - kColumnCells / 2];
    for (int row = 0; row < kColumnCells; ++row) south[row] |= std::uint64_t{rows[row]} << west;
  }
  return patch;
}

}  // namespace harborline::clearance
