#include "sight/standing_walls.h"

#include "sight/ballot.h"

namespace harborline::sight {
namespace {

// The map is searched again once the vehicle has gone this far. More shades more far walls.
constexpr float kStandM = 6;
constexpr float kSearchEveryS = 0.35F;
// An object is well behind a wall if so much more than its own width is, since maps and positions err.
constexpr float kMarginM = 1.5F;
// A sender's tracker may carry an object on behind a real wall for less than this.
constexpr float kOpensAfterS = 2;
// An opening outlasts its object for so long, while the vehicle stays so near.
constexpr float kStaysOpenS = 15;
constexpr float kStaysWithinM = 2;
constexpr float kJoinedCosine = 0.5F;  // The wall between two openings this close is open too.
constexpr std::size_t kMostOpenings = 8;

// From the sensor, like all below.
bool hides(const Wall& wall, Vec2 place) {
  const Vec2 along = wall.to - wall.from;
  return (cross(place, wall.from) * cross(place, wall.to) < 0) &
         (cross(along, wall.from) * cross(along, wall.from - place) < 0);
}

// Takes out what lies between two rays, and before their ends.
void cut_open(std::vector<Wall>& walls, Vec2 right, Vec2 left) {
  for (std::size_t index = walls.size(); index-- > 0;) {
    const Wall wall = walls[index];
    const Vec2 along = wall.to - wall.from;
    float first = 0;
    float last = 1;
    for (const auto& [start, edge] : {std::pair(Vec2{}, right), {right, left - right}, {left, left * -1}}) {
      const float inside = cross(edge, wall.from - start);
      const float rate = cross(edge, along);
      if (rate > 0) first = std::max(first, -inside / rate);
      if (rate < 0) last = std::min(last, -inside / rate);
      if (rate == 0 && inside < 0) last = 0;
    }
    if (first >= last) continue;
    walls[index].to = wall.from + along * first;
    if (last < 1) walls.push_back({wall.from + along * last, wall.to, wall.height_m});
  }
}

}  // namespace

void StandingWalls::find_openings(const Examination& examination) {
  const float step_s = std::exchange(unsearched_s_, 0);
  const Vec2 sensor = examination.position;
  const auto is_hidden = [&](Vec2 offset) {
    return std::ranges::any_of(walls_, [&](const Wall& wall) {
      return std::isinf(wall.height_m) && hides({wall.from - sensor, wall.to - sensor}, offset);
    });
  };
  for (Opening& opening : openings_) opening.unlisted_s += step_s;
  for (const Look& look : examination.looks.claimed()) {
    const Vec2 offset = look.reference.position - sensor;
    if (!is_confirmed(look) || norm_squared(offset) > square(kJudgedRangeM) || !is_hidden(offset)) continue;
    const float radius_m = size_or_typical(look.reference.size, look.reference.kind).length / 2 + kMarginM;
    const Vec2 way = offset * (1 / norm(offset));
    const Vec2 margin = Vec2{-way.y, way.x} * radius_m;
    if (!is_hidden(offset + margin) || !is_hidden(offset - margin) || !is_hidden(offset - way * radius_m))
      continue;
    const auto old = std::ranges::find(openings_, look.object, &Opening::object);
    if (old != openings_.end()) {
      *old = {look.object, sensor, offset, margin, old->listed_s + step_s};
    } else if (openings_.size() < kMostOpenings) {
      openings_.push_back({look.object, sensor, offset, margin});
    }
  }
  std::erase_if(openings_, [&](const Opening& opening) {
    return opening.unlisted_s > (opening.listed_s < kOpensAfterS ? 0 : kStaysOpenS) ||
           norm(opening.sensor - sensor) > kStaysWithinM;
  });
}

void StandingWalls::add_to(Shadows& shadows, const City& city, const Examination& examination, Levels on) {
  const Vec2 sensor = examination.position;
  if (!from_ || norm_squared(*from_ - sensor) > square(kStandM) || on != on_) {
    from_ = sensor;
    on_ = on;
    walls_.clear();
    city.walls_near(sensor, kJudgedRangeM + kStandM, walls_, on);
  }
  if (walls_.empty()) return;
  unsearched_s_ += std::min(examination.elapsed_s, kLongestPauseS);
  if (unsearched_s_ >= kSearchEveryS) find_openings(examination);
  thread_local std::vector<Wall> left;
  left.clear();
  for (const Wall& wall : walls_) left.push_back({wall.from - sensor, wall.to - sensor, wall.height_m});
  for (const Opening& one : openings_) {
    for (const Opening& other : openings_) {
      if (std::min(one.listed_s, other.listed_s) >= kOpensAfterS &&
          (&one == &other || cross(one.offset, other.offset) > 0) &&
          dot(one.offset, other.offset) > kJoinedCosine * norm(one.offset) * norm(other.offset))
        cut_open(left, one.offset - one.margin, other.offset + other.margin);
    }
  }
  for (const Wall& wall : left) shadows.add_wall(wall.from, wall.to, wall.height_m);
}

}  // namespace harborline::sight
