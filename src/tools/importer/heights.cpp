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

}  // namespace

void level_by_heights(std::span<Way> ways, std::span<const std::vector<float>> heights_m,
                      const std::vector<bool>& is_path) {
  const auto is_flat = [](const std::vector<float>& line) {
    return std::ranges::count(line, 0.0F) == std::ssize(line);
  };
  if (std::ranges::all_of(heights_m, is_flat)) return;
  const std::vector<Leg> legs = legs_of(ways, heights_m);
  const Grid<Leg> grid(legs);
  // By the upper way and the lower: whether it is the lower that has left the ground.
  std::map<std::pair<std::size_t, std::size_t>, bool> passes;
  for (const Leg& upper : legs) {
    grid.each_in(Bounds::around(upper.from, (ways[upper.way].width_m + kWidestWayM) / 2),
                 [&](const Leg& lower) {
                   if (!is_path[lower.way] && passes_over(upper, lower, ways))
                     passes[{upper.way, lower.way}] = -lower.height_m > upper.height_m;
                 });
  }
  std::vector<bool> is_tagged;
  for (const Way& way : ways) is_tagged.push_back(way.level != 0);
  // Each round settles one more deck of an interchange.
  for (int round = 0; round < Levels::kHighest; ++round) {
    for (const auto& [pair, is_sunk] : passes) {
      std::int8_t& upper = ways[pair.first].level;
      std::int8_t& lower = ways[pair.second].level;
      if (upper > lower || is_tagged[is_sunk ? pair.second : pair.first]) continue;
      if (is_sunk) {
        lower = static_cast<std::int8_t>(std::max(upper - 1, Levels::kLowest));
      } else {
        upper = static_cast<std::int8_t>(std::min(lower + 1, Levels::kHighest));
      }
    }
  }
}

}  // namespace harborline::importer
