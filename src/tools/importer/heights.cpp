#include "importer/heights.h"

#include <map>

#include "city/levels.h"

namespace harborline::importer {
namespace {

// Traffic passes under a road that is this much higher.
constexpr float kHeadroomM = 3.5F;
// Lines this close are at one place, however narrow their ways are.
constexpr float kAboveM = 3;
// Wide ways that meet on a hill overlap, but no street rises by more than this in a metre.
constexpr float kSteepestGround = 0.4F;
// Heights are compared this often along a way.
constexpr float kLegM = 4;
// Roads this near to a crossing show where the ground is, if they agree by this many to one.
constexpr float kAroundM = 200;
constexpr int kClearMajority = 3;
// A way this near to zero is likely to be on the ground of a map that gives heights only to what leaves it.
constexpr float kAtZeroM = 1;

struct Leg {
  Vec2 from;
  Vec2 to;
  float height_m = 0;
  std::size_t way = 0;
};

std::vector<Leg> legs_of(std::span<const Way> ways, std::span<const std::vector<float>> heights_m) {
  std::vector<Leg> legs;
  for (std::size_t way = 0; way < ways.size(); ++way) {
    const std::span<const Vec2> line = ways[way].line;
    for (std::size_t start = 0; start + 1 < line.size(); ++start) {
      const float length_m = std::max(norm(line[start + 1] - line[start]), 0.01F);
      each_short_leg(line.subspan(start, 2), kLegM, [&](Vec2 from, Vec2 to) {
        const float share = norm((from + to) * 0.5F - line[start]) / length_m;
        legs.push_back({from, to, std::lerp(heights_m[way][start], heights_m[way][start + 1], share), way});
      });
    }
  }
  return legs;
}

bool passes_over(const Leg& upper, const Leg& lower, std::span<const Way> ways) {
  const float rise_m = upper.height_m - lower.height_m;
  const float apart_m = norm(nearest_between(lower.from, lower.to, upper.from) - upper.from);
  const float overlap_m = std::max((ways[upper.way].width_m + ways[lower.way].width_m) / 2, kAboveM);
  return lower.way != upper.way && rise_m >= kHeadroomM &&
         apart_m < std::min(overlap_m, rise_m / kSteepestGround);
}

struct Crossing {
  Leg upper;
  Leg lower;
};

struct Pass {
  std::size_t upper = 0;
  std::size_t lower = 0;
  bool is_lower_sunk = false;
};

// Whether it is the lower way that has left the ground. Plain roads pass over and under nothing.
bool is_lower_sunk(const Crossing& crossing, const Grid<Leg>& grid, std::span<const Use> uses,
                   const std::vector<bool>& is_plain_road) {
  const Leg& upper = crossing.upper;
  const Leg& lower = crossing.lower;
  const bool is_upper_road = uses[upper.way] == Use::kRoad;
  const bool is_lower_road = uses[lower.way] == Use::kRoad;
  const bool is_one_at_zero = std::min(std::abs(upper.height_m), std::abs(lower.height_m)) < kAtZeroM;
  const bool is_upper_nearer_zero = -lower.height_m > upper.height_m;
  if (is_upper_road && is_lower_road && is_one_at_zero) return is_upper_nearer_zero;
  int high = 0;
  int low = 0;
  grid.each_in(Bounds::around(upper.from, kAroundM), [&](const Leg& leg) {
    if (is_plain_road[leg.way]) ++(leg.height_m > (upper.height_m + lower.height_m) / 2 ? high : low);
  });
  if (std::max(high, low) > kClearMajority * std::min(high, low)) return high > low;
  if (is_upper_road == is_lower_road) return is_upper_nearer_zero;
  return is_upper_road && std::abs(lower.height_m) >= kAtZeroM;
}

}  // namespace

void level_by_heights(std::span<Way> ways, std::span<const std::vector<float>> heights_m,
                      std::span<const Use> uses) {
  const auto is_flat = [](const std::vector<float>& line) {
    return std::ranges::count(line, 0.0F) == std::ssize(line);
  };
  if (std::ranges::all_of(heights_m, is_flat)) return;
  const std::vector<Leg> legs = legs_of(ways, heights_m);
  const Grid<Leg> grid(legs);
  std::vector<bool> is_plain_road;
  for (const Use use : uses) is_plain_road.push_back(use == Use::kRoad);
  std::map<std::pair<std::size_t, std::size_t>, Crossing> crossings;
  for (const Leg& upper : legs) {
    grid.each_in(Bounds::around(upper.from, (ways[upper.way].width_m + kWidestWayM) / 2),
                 [&](const Leg& lower) {
                   if (uses[lower.way] == Use::kPath || !passes_over(upper, lower, ways)) return;
                   crossings[{upper.way, lower.way}] = {upper, lower};
                   is_plain_road[upper.way] = false;
                   is_plain_road[lower.way] = false;
                 });
  }
  std::vector<Pass> passes;
  passes.reserve(crossings.size());
  for (const auto& [pair, crossing] : crossings)
    passes.push_back({pair.first, pair.second, is_lower_sunk(crossing, grid, uses, is_plain_road)});
  // Roads go first, so that a street's pavement or tramway stays with it over a tunnel.
  std::stable_partition(passes.begin(), passes.end(), [&](const Pass& pass) {
    return uses[pass.upper] == Use::kRoad && uses[pass.lower] == Use::kRoad;
  });
  std::vector<bool> is_tagged;
  for (const Way& way : ways) is_tagged.push_back(way.level != 0);
  // Each round settles one more deck of an interchange.
  for (int round = 0; round < Levels::kHighest; ++round) {
    for (const auto& [over, under, is_sunk] : passes) {
      std::int8_t& upper = ways[over].level;
      std::int8_t& lower = ways[under].level;
      if (upper > lower || is_tagged[is_sunk ? under : over]) continue;
      if (is_sunk) {
        lower = static_cast<std::int8_t>(std::max(upper - 1, Levels::kLowest));
      } else {
        upper = static_cast<std::int8_t>(std::min(lower + 1, Levels::kHighest));
      }
    }
  }
}

}  // namespace harborline::importer
