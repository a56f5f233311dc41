#include "city/walls.h"

#include <array>

namespace harborline {
namespace {

// A longer wall is indexed in parts, or it would be listed in a whole square of cells.
constexpr float kLongestWallM = 250;
// From the edge of a tunnel's road to its side. Less blinds vehicles whose position is a little off.
constexpr float kTunnelClearanceM = 1.5F;
// A passage is drawn from wall to wall, so it is lengthened by this to be sure that it crosses both.
constexpr float kPassageOverhangM = 0.5F;

struct Opening {
  Vec2 from;
  Vec2 to;
  float half_width_m = 0;
};

Vec2 unit(Vec2 vector) { return vector * (1 / norm(vector)); }

Grid<Opening> openings_of(std::span<const Way> ways) {
  std::vector<Opening> openings;
  for (const Way& way : ways) {
    if (!way.passage) continue;
    each_short_leg(way.line, kLongestWallM, [&](Vec2 from, Vec2 to) {
      const Vec2 overhang = unit(to - from) * kPassageOverhangM;
      openings.push_back({from - overhang, to + overhang, way.width_m / 2});
    });
  }
  return Grid<Opening>(openings);
}

// Appends what the passages leave of the wall. One that ends at a corner opens the walls on both sides of it.
void append_between_openings(const Wall& wall, const Grid<Opening>& openings, std::vector<Wall>& out) {
  const float length_m = norm(wall.to - wall.from);
  const Vec2 along = unit(wall.to - wall.from);
  std::vector<std::pair<float, float>> gaps_m;
  openings.each_in(
      Bounds::spanning(wall.from, wall.to).widened(kWidestWayM / 2), [&](const Opening& opening) {
        const float half_m = opening.half_width_m;
        if (const auto share =
                crossing(wall.from - along * half_m, wall.to + along * half_m, opening.from, opening.to)) {
          const float middle_m = *share * (length_m + 2 * half_m) - half_m;
          gaps_m.emplace_back(middle_m - half_m, middle_m + half_m);
        }
      });
  std::ranges::sort(gaps_m);
  Wall rest = wall;
  float open_until_m = 0;
  for (const auto& [first_m, last_m] : gaps_m) {
    if (first_m > open_until_m)
      out.push_back({rest.from, wall.from + along * first_m, wall.height_m, wall.levels});
    open_until_m = std::max(open_until_m, last_m);
    rest.from = wall.from + along * open_until_m;
  }
  if (open_until_m < length_m) out.push_back(rest);
}

// A line beside the way's, to its left for a positive distance.
std::vector<Vec2> side_of(std::span<const Vec2> line, float distance_m) {
  std::vector<Vec2> side;
  each_leg(line, [&](Vec2 from, Vec2 to) {
    const Vec2 along = unit(to - from);
    const Vec2 aside = Vec2{-along.y, along.x} * distance_m;
    if (side.empty()) side.push_back(from + aside);
    side.back() = (side.back() + from + aside) * 0.5F;
    side.push_back(to + aside);
  });
  return side;
}

}  // namespace

std::vector<Wall> walls_of(const CityPlan& plan) {
  const Grid<Opening> openings = openings_of(plan.ways);
  std::vector<Wall> walls;
  const auto add = [&](std::span<const Vec2> line, Wall like) {
    each_short_leg(line, kLongestWallM, [&](Vec2 from, Vec2 to) {
      append_between_openings({from, to, like.height_m, like.levels}, openings, walls);
    });
  };
  for (const Building& building : plan.buildings) {
    for (const std::vector<Vec2>& ring : building.rings) {
      add(ring, {});
      if (!ring.empty()) add(std::array{ring.back(), ring.front()}, {});
    }
  }
  for (const Barrier& barrier : plan.barriers)
    add(barrier.line, {.height_m = barrier.height_m, .levels = Levels::only(barrier.level)});
  for (const Way& way : plan.ways) {
    if (way.level >= 0) continue;
    for (const float sign : {-1.0F, 1.0F})
      add(side_of(way.line, sign * (way.width_m / 2 + kTunnelClearanceM)),
          {.levels = Levels::only(way.level)});
  }
  return walls;
}

}  // namespace harborline
