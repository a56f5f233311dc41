#pragma once

#include "city/area.h"
#include "city/road_index.h"

namespace harborline {

// An object that is reported just inside a territory may be fused just outside, or walk out before the next
// scene, so a territory overlaps its neighbours by this much. More shows more objects in two scenes.
inline constexpr float kOverlapM = 6;

// The places that belong to any of the `own` segments, which are in rising order, or are within kOverlapM of
// such a place, or within `margin_m` of their lines.
Area territory_of(std::span<const SegmentId> own, float margin_m, std::span<const Segment> segments,
                  const RoadIndex& roads);

}  // namespace harborline
