#include "importer/lanes.h"

#include "city/shapes.h"

namespace harborline::importer {
namespace {

// A corner moves outwards by at most twice the shift, which is exact up to a turn of 120 degrees.
constexpr float kSharpestCosine = 0.5F;

Vec2 unit(Vec2 vector) { return norm(vector) > 0 ? vector * (1 / norm(vector)) : Vec2{}; }

Vec2 left_of(Vec2 from, Vec2 to) { return unit({from.y - to.y, to.x - from.x}); }

// How far the place is to the left of the line's nearest leg.
float leftward_m(std::span<const Vec2> line, Vec2 place) {
  float nearest_m = Bounds::kFar;
  float left_m = 0;
  for (std::size_t end = 1; end < line.size(); ++end) {
    const float away_m = norm(place - nearest_between(line[end - 1], line[end], place));
    if (line[end - 1] == line[end] || away_m >= nearest_m) continue;
    nearest_m = away_m;
    left_m = dot(place - line[end], left_of(line[end - 1], line[end]));
  }
  return left_m;
}

std::vector<Vec2> shifted_left(std::span<const Vec2> line, float by_m) {
  std::vector<Vec2> shifted;
  for (auto point = line.begin(); point != line.end(); ++point) {
    const auto differs = [&](Vec2 other) { return other != *point; };
    const auto last = std::find_if(std::reverse_iterator(point), line.rend(), differs);
    const auto next = std::find_if(point, line.end(), differs);
    const Vec2 before = last == line.rend() ? Vec2{} : left_of(*last, *point);
    const Vec2 after = next == line.end() ? Vec2{} : left_of(*point, *next);
    const Vec2 left = unit(before + after);
    shifted.push_back(*point +
                      left * (by_m / std::max({dot(left, before), dot(left, after), kSharpestCosine})));
  }
  return shifted;
}

}  // namespace

void lay_over(std::span<const Lane> lanes, Way& way) {
  float left_m = -Bounds::kFar;
  float right_m = Bounds::kFar;
  for (const Lane& lane : lanes) {
    for (std::size_t end = 1; end < lane.line.size(); ++end) {
      const float middle_m = leftward_m(way.line, (lane.line[end - 1] + lane.line[end]) * 0.5F);
      left_m = std::max(left_m, middle_m + lane.width_m / 2);
      right_m = std::min(right_m, middle_m - lane.width_m / 2);
    }
  }
  if (left_m < right_m) return;
  way.line = shifted_left(way.line, (left_m + right_m) / 2);
  way.width_m = std::min(left_m - right_m, kWidestWayM);
}

}  // namespace harborline::importer
