#include "city/levels.h"

namespace harborline {
namespace {

// Beyond a way's edge, for its pavement and for errors of the map and of positions. More leaves the level of
// more road users in doubt.
constexpr float kVergeM = 3;
constexpr float kFarthestReachM = kWidestWayM / 2 + kVergeM;
// The cosines of 30 and 55 degrees. A road user within the first of a way's direction follows it, and one
// beyond the second crosses it.
constexpr float kFollows = 0.866F;
constexpr float kCrosses = 0.574F;
// A bridge this short with no road under it, as over a ditch, is in plain view from both its ends.
constexpr float kShortBridgeM = 40;

struct Span {
  Vec2 from;
  Vec2 to;
  const Way* way = nullptr;
};

Grid<Span> spans_of(std::span<const Way> ways) {
  std::vector<Span> spans;
  for (const Way& way : ways) {
    each_short_leg(way.line, Grid<Span>::kLeastCellM, [&](Vec2 from, Vec2 to) {
      spans.push_back({from, to, &way});
    });
  }
  return Grid<Span>(spans);
}

// Whether a way that ends at neither end of this one passes under or over it, or another bridge continues it.
bool spans_anything(const Way& bridge, const Grid<Span>& spans) {
  const auto is_an_end = [&](Vec2 point) {
    return point == bridge.line.front() || point == bridge.line.back();
  };
  bool found = false;
  each_leg(bridge.line, [&](Vec2 from, Vec2 to) {
    spans.each_in(Bounds::spanning(from, to), [&](const Span& other) {
      if (other.way == &bridge) return;
      const bool joins = std::ranges::any_of(other.way->line, is_an_end);
      found |= joins ? other.way->level != 0 : crossing(from, to, other.from, other.to).has_value();
    });
  });
  return found;
}

}  // namespace

bool LevelIndex::Leg::comes_within(float radius_m, Vec2 place) const {
  return norm(place - nearest_between(from, to, place)) <= reach_m + radius_m;
}

std::vector<LevelIndex::Leg> LevelIndex::legs_of(std::span<const Way> ways, bool on_the_ground) {
  std::vector<Leg> legs;
  for (const Way& way : ways) {
    if ((way.level == 0) != on_the_ground) continue;
    each_short_leg(way.line, Grid<Leg>::kLeastCellM, [&](Vec2 from, Vec2 to) {
      legs.push_back({from, to, way.width_m / 2 + kVergeM, Levels::only(way.level)});
    });
  }
  return legs;
}

LevelIndex::LevelIndex(std::span<const Way> ways)
    : off_ground_(legs_of(ways, false)), on_ground_(legs_of(ways, true)) {}

Levels LevelIndex::at(Vec2 place, std::optional<Vec2> direction) const {
  const Bounds around = Bounds::around(place, kFarthestReachM);
  const float speed = direction ? norm(*direction) : 0;
  Levels possible;
  bool follows_one = false;
  const auto consider = [&](const Leg& leg) {
    if (!leg.comes_within(0, place)) return;
    const Vec2 along = leg.to - leg.from;
    const float cosine = speed > 0 ? std::abs(dot(along, *direction)) / (norm(along) * speed) : kCrosses;
    if (cosine >= kCrosses) possible = possible | leg.level;
    follows_one |= cosine >= kFollows;
  };
  off_ground_.each_in(around, consider);
  if (possible == Levels{}) return kGround;
  // The ground is everywhere, with or without a road. Only following another way rules it out.
  if (!follows_one) return possible | kGround;
  on_ground_.each_in(around, consider);
  return possible;
}

bool LevelIndex::any_near(Vec2 place, float radius_m) const {
  bool found = false;
  off_ground_.each_in(Bounds::around(place, radius_m + kFarthestReachM),
                      [&](const Leg& leg) { found = found || leg.comes_within(radius_m, place); });
  return found;
}

void ground_short_bridges(std::span<Way> ways) {
  if (std::ranges::none_of(ways, &Way::level)) return;
  const Grid<Span> spans = spans_of(ways);
  std::vector<Way*> level_with_the_ground;
  for (Way& way : ways) {
    if (way.level > 0 && length_of(way.line) < kShortBridgeM && !spans_anything(way, spans))
      level_with_the_ground.push_back(&way);
  }
  for (Way* way : level_with_the_ground) way->level = 0;
}

std::vector<Way> ways_that_matter(std::vector<Way> ways) {
  const LevelIndex index(ways);
  std::erase_if(ways, [&](const Way& way) {
    bool matters = way.level != 0 || way.passage;
    each_short_leg(way.line, 2 * kVergeM, [&](Vec2 from, Vec2 /*to*/) {
      matters = matters || index.any_near(from, way.width_m / 2 + 3 * kVergeM);
    });
    return !matters;
  });
  return ways;
}

}  // namespace harborline
