#include "witnesses/whereabouts.h"

#include <map>

#include "sight/look.h"
#include "sight/parameters.h"

namespace harborline::witnesses {
namespace {

// A silent vehicle may have gained on its last speed at this. More allows for harder driving, and puts more
// ground in doubt.
constexpr float kSpeedsUpMps2 = 3;
constexpr float kSmallestCellM = 32;

Whereabouts round_all(std::span<const Whereabouts> discs) {
  Bounds places;
  for (const Whereabouts& one : discs) places.add(one.centre);
  Whereabouts all{.centre = places.centre(), .vehicles = 0, .ground = discs.front().ground};
  for (const Whereabouts& one : discs) {
    all.radius_m = std::max(all.radius_m, norm(one.centre - all.centre) + one.radius_m);
    all.range_m = std::max(all.range_m, one.range_m);
    all.vehicles += one.vehicles;
  }
  return all;
}

}  // namespace

Whereabouts Whereabouts::after(Duration silent, Vec2 last_place, float speed_mps, float range_m) {
  const auto silent_s = static_cast<float>(seconds(silent));
  const float mean_mps = std::min(speed_mps + kSpeedsUpMps2 * silent_s / 2, sight::kFastestMps);
  return {last_place, mean_mps * silent_s, std::max(range_m, sight::kLookRangeM)};
}

std::vector<Whereabouts> gathered(std::vector<Whereabouts> discs, std::size_t most) {
  if (discs.size() <= most) return discs;
  std::map<std::pair<float, float>, std::vector<Whereabouts>> cells;
  for (float cell_m = kSmallestCellM; cells.empty() || cells.size() > most; cell_m *= 2) {
    cells.clear();
    for (const Whereabouts& one : discs)
      cells[{std::floor(one.centre.x / cell_m), std::floor(one.centre.y / cell_m)}].push_back(one);
  }
  discs.clear();
  for (const auto& [cell, some] : cells) discs.push_back(round_all(some));
  return discs;
}

}  // namespace harborline::witnesses
