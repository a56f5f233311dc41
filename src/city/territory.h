#pragma once

#include "city/area.h"
#include "city/road_index.h"

namespace harborline {

// The places that belong to any of the `own` segments, which are in rising order, or are within `margin_m`
// of their lines.
Area territory_of(std::span<const SegmentId> own, float margin_m, std::span<const Segment> segments,
                  const RoadIndex& roads);

}  // namespace harborline
