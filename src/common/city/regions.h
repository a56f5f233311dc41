#pragma once

#include <span>

#include "city/plan.h"

namespace harborline {

// Longer regions mean fewer handoffs and less overlap, and more work for one leader.
inline constexpr float kRegionLengthM = 500;

// Groups adjacent segments into compact regions, and returns how many. The same segments give the same
// regions.
std::size_t assign_regions(std::vector<Segment>& segments);

// Deals out again the ids that these segments' regions have, so that near ids are near places. A node leads a
// run of ids, and then gets its share of junctions and of quiet streets.
void renumber_regions(std::span<Segment* const> segments);

}  // namespace harborline
