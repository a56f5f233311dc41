#include "city/levels.h"

#include <absl/container/inlined_vector.h>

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
// Ways whose ends are this near meet, and one that goes this far past another's end continues it.
constexpr float kJointM = 2;
// A vehicle this far beyond a way's edge is still on it, and not on a road beside its ramp.
constexpr float kShoulderM = 1.5F;
// A deck may be this much wider than its verge, for those on it. More lets them invent things beside it.
constexpr float kOverhangM = 4;
// The share of a sight line that may lie over a deck, for a head 1.7 m above it to show from 4.4 m below.
constexpr float kOverDeckShare = 0.28F;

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

// Whether a way that ends at neither end of this one passes under, over or along beneath it, or another
// bridge continues it.
bool spans_anything(const Way& bridge, const Grid<Span>& spans) {
  const auto is_an_end = [&](Vec2 point) {
    return point == bridge.line.front() || point == bridge.line.back();
  };
  bool found = false;
  each_leg(bridge.line, [&](Vec2 from, Vec2 to) {
    spans.each_in(Bounds::spanning(from, to).widened(kJointM), [&](const Span& other) {
      if (other.way == &bridge) return;
      const bool joins = std::ranges::any_of(other.way->line, is_an_end);
      const Vec2 middle = (from + to) * 0.5F;
      const bool is_beneath = other.way->level < bridge.level &&
                              norm(middle - nearest_between(other.from, other.to, middle)) < kJointM;
      found |=
          joins ? other.way->level != 0 : is_beneath || crossing(from, to, other.from, other.to).has_value();
    });
  });
  return found;
}

struct End {
  Vec2 place;
  Vec2 outward;  // A unit vector, or zero if the way has no length.
};

std::array<End, 2> ends_of(const Way& way) {
  const auto end_of = [](const auto& point, const auto& last) {
    const Vec2 place = *point;
    const auto other = std::find_if(point, last, [&](Vec2 next) { return norm(next - place) > kJointM / 4; });
    return End{place, other == last ? Vec2{} : (place - *other) * (1 / norm(place - *other))};
  };
  if (way.line.empty()) return {};
  return {end_of(way.line.begin(), way.line.end()), end_of(way.line.rbegin(), way.line.rend())};
}

float reach_m(const Way& way) { return way.width_m / 2 + kVergeM; }

bool follows(Vec2 direction, Vec2 unit) {
  return direction != Vec2{} && std::abs(dot(direction, unit)) >= kFollows * norm(direction);
}

// Every level above the lowest of these that is in the open air.
Levels above(Levels levels) {
  const unsigned open = (levels & kGroundAndAbove).bits;
  return {static_cast<std::uint8_t>(open ^ -open)};
}

}  // namespace

bool LevelIndex::Leg::comes_within(float radius_m, Vec2 place) const {
  return norm(place - nearest_between(from, to, place)) <= reach_m + radius_m;
}

std::vector<LevelIndex::Gate> LevelIndex::gates_of(std::span<const Way> ways) {
  std::vector<Gate> gates;
  if (std::ranges::none_of(ways, &Way::level)) return gates;
  const Grid<Span> spans = spans_of(ways);
  for (const Way& way : ways) {
    if (way.level == 0) continue;
    for (const End& end : ends_of(way)) {
      if (end.outward == Vec2{}) continue;
      const Vec2 aside = Vec2{-end.outward.y, end.outward.x} * (way.width_m / 2 + kShoulderM);
      Gate gate{end.place - aside, end.place + aside, end.outward, Levels::only(way.level), {}};
      spans.each_in(Bounds::around(end.place, reach_m(way)), [&](const Span& other) {
        const float apart_m = norm(end.place - nearest_between(other.from, other.to, end.place));
        if (other.way == &way || apart_m > reach_m(way)) return;
        const Levels level = Levels::only(other.way->level);
        const auto [least_m, most_m] = std::minmax({gate.beyond_m(other.from), gate.beyond_m(other.to)});
        const bool is_in_line = follows(other.to - other.from, end.outward);
        // A bridge that meets another at any angle goes on.
        if (level == gate.inside ? most_m > kJointM || apart_m < kJointM : is_in_line && most_m > 0)
          gate.outside = gate.outside | level;
      });
      if (gate.outside == Levels{}) gate.outside = kGround;
      if (!gate.outside.meets(gate.inside)) gates.push_back(gate);
    }
  }
  return gates;
}

std::vector<LevelIndex::Leg> LevelIndex::legs_of(std::span<const Way> ways, bool on_the_ground) const {
  std::vector<Leg> legs;
  for (const Way& way : ways) {
    if ((way.level == 0) != on_the_ground) continue;
    const Levels level = Levels::only(way.level);
    const std::array<End, 2> ends = ends_of(way);
    // Two ways that meet end to end are not one above the other, so neither reaches past their gate.
    std::array<Gate, 2> stops{};
    for (std::size_t index = 0; index < ends.size(); ++index) {
      const End& end = ends[index];
      gates_.each_in(Bounds::around(end.place, kFarthestReachM), [&](const Gate& gate) {
        if (norm(gate.middle() - end.place) > reach_m(way) || !follows(end.outward, gate.outward)) return;
        const bool is_inside = dot(end.outward, gate.outward) > 0;
        const float past_m = gate.beyond_m(end.place) * (is_inside ? 1.0F : -1.0F);
        if (past_m > kJointM || !level.meets(is_inside ? gate.inside : gate.outside)) return;
        stops[index] = {.from = gate.from, .outward = is_inside ? gate.outward : gate.outward * -1};
      });
    }
    each_short_leg(way.line, Grid<Leg>::kLeastCellM, [&](Vec2 from, Vec2 to) {
      legs.push_back({from, to, reach_m(way), level});
      Leg& leg = legs.back();
      for (std::size_t index = 0; index < ends.size(); ++index) {
        // A way may loop back past its own end.
        if (leg.comes_within(0, ends[index].place) && stops[index].beyond_m((from + to) * 0.5F) < kJointM)
          leg.ends[index] = stops[index];
      }
    });
  }
  return legs;
}

LevelIndex::LevelIndex(std::span<const Way> ways)
    : gates_(gates_of(ways)), off_ground_(legs_of(ways, false)), on_ground_(legs_of(ways, true)) {}

Levels LevelIndex::at(Vec2 place, std::optional<Vec2> direction) const {
  const Bounds around = Bounds::around(place, kFarthestReachM);
  const float speed = direction ? norm(*direction) : 0;
  Levels possible;
  bool follows_one = false;
  const auto consider = [&](const Leg& leg) {
    if (!leg.comes_within(0, place)) return;
    if (speed > 0 && std::max(leg.ends[0].beyond_m(place), leg.ends[1].beyond_m(place)) > 0) return;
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

Levels LevelIndex::off_ground_within(float radius_m, Vec2 place) const {
  Levels found;
  off_ground_.each_in(Bounds::around(place, radius_m + kFarthestReachM), [&](const Leg& leg) {
    if (!found.meets(leg.level) && leg.comes_within(radius_m, place)) found = found | leg.level;
  });
  return found;
}

bool LevelIndex::any_near(Vec2 place, float radius_m) const {
  return off_ground_within(radius_m, place) != Levels{};
}

Levels LevelIndex::underfoot(const Standpoint& from, Vec2 place) const {
  Levels levels = at(from.place, from.direction);
  if (!from.direction) return levels;
  absl::InlinedVector<std::pair<float, Gate>, 4> ahead;
  gates_.each_in(Bounds::spanning(from.place, place).widened(kFarthestReachM), [&](const Gate& gate) {
    const bool passes = (gate.beyond_m(from.place) > 0) != (gate.beyond_m(place) > 0);
    const float half_m = norm(gate.to - gate.from) / 2;
    if (passes && follows(*from.direction, gate.outward) &&
        std::abs(cross(from.place - gate.middle(), gate.outward)) <= half_m)
      ahead.emplace_back(std::abs(gate.beyond_m(from.place)), gate);
  });
  std::ranges::sort(ahead, {}, &std::pair<float, Gate>::first);
  for (const auto& [distance_m, gate] : ahead) {
    const bool enters = gate.beyond_m(from.place) > 0;
    if (!levels.meets(enters ? gate.outside : gate.inside)) continue;
    // Where another road runs on through the gate, above or below, the sensor may be on either.
    const Levels onward = at(gate.middle() + gate.outward * (enters ? -kJointM : kJointM), gate.outward);
    levels = levels.is_one() ? onward : levels | onward;
  }
  return levels;
}

Levels LevelIndex::in_sight(const Standpoint& from, Vec2 place) const {
  const Levels mapped = at(place);
  const Levels own = at(from.place, from.direction);
  const Levels surface = underfoot(from, place);
  // A deck hides what is under it. Beside it, whatever the map has may show.
  Levels levels = surface.meets(mapped) ? surface & mapped : mapped;
  levels = levels | (surface & off_ground_within(kOverhangM, place));
  if (surface == own) {
    // It may see through a gate that is not on its own road.
    gates_.each_in(Bounds::spanning(from.place, place).widened(kFarthestReachM), [&](const Gate& gate) {
      const bool enters = gate.beyond_m(from.place) > 0;
      const Vec2 post = (gate.to - gate.from) * (kOverhangM / norm(gate.to - gate.from));
      if (own.meets(enters ? gate.outside : gate.inside) &&
          crossing(from.place, place, gate.from - post, gate.to + post))
        levels = levels | ((gate.inside | gate.outside) & mapped);
    });
  }
  const Levels higher = above(surface) & mapped;
  const float range_m = norm(from.place - place);
  if (higher == Levels{} || range_m <= kVergeM) return levels;
  const Vec2 edge = place + (from.place - place) * std::min(kOverDeckShare + kVergeM / range_m, 1.0F);
  return levels | Levels{static_cast<std::uint8_t>(higher.bits & ~at(edge).bits)};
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
