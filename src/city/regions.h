#pragma once

#include "city/plan.h"

namespace harborline {

// Longer regions mean fewer handoffs and less overlap, and more work for one leader.
inline constexpr float kRegionLengthM = 500;

// Groups adjacent segments into compact regions, and returns how many. The same segments give the same
// regions.
std::size_t assign_regions(std::vector<Segment>& segments);

}  // namespace harborline
