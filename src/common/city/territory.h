#pragma once

#include "city/area.h"
#include "city/road_index.h"

namespace harborline {

// An object that is reported just inside a territory may be fused just outside, or walk out before the next
// scene, so a territory overlaps its neighbours by this much. More shows more objects in two scenes.
inline constexpr float kOverlapM = 6;

// What a territory takes in besides its own ground.
struct Fringe {
  float margin_m = 0;           // All that is this near its lines.
  float overlap_m = kOverlapM;  // All that is this near its ground.
  // All from which its lines are at most the first of these farther than the nearest, and at most the second
  // away.
  float hysteresis_m = 0;
  float kept_within_m = 0;
};

// The places that belong to any of the `own` segments, which are in rising order, and their fringe.
Area territory_of(std::span<const SegmentId> own, const Fringe& fringe, std::span<const Segment> segments,
                  const RoadIndex& roads);

}  // namespace harborline
