#pragma once

#include <optional>

#include "city/grid.h"
#include "city/plan.h"

namespace harborline {

// A short, straight part of a segment's line.
struct Stretch {
  Vec2 from;
  Vec2 to;
  SegmentId segment{};
  RegionId region{};

  Vec2 nearest_to(Vec2 place) const { return nearest_between(from, to, place); }
  float distance_squared(Vec2 place) const { return norm_squared(place - nearest_to(place)); }
};

// Finds the segments' lines by place.
class RoadIndex {
 public:
  struct Nearest {
    SegmentId segment{};
    RegionId region{};
    float distance_m = 0;
  };

  explicit RoadIndex(std::span<const Segment> segments);

  // Of two equally near, the lower id. With `only`, other regions' segments don't count.
  std::optional<Nearest> nearest(Vec2 place, float within_m, RegionId only = kNoRegion) const;

  const Grid<Stretch>& stretches() const { return grid_; }

 private:
  Grid<Stretch> grid_;
};

}  // namespace harborline
