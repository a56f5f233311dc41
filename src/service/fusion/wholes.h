// One detector's box may be another's several: people who walk together, or a tractor and its trailer.
// A box stands for several objects only as far as other vehicles' sightings bear that out.
#pragma once

#include "trust/look.h"

namespace harborline::fusion {

// What is called a car, and is higher than this, may be a tractor or a caravan.
inline constexpr float kHighestCarM = 2.2F;

// Excuses the report's misses of people who are in a group that it lists, and of groups whose people it
// lists.
void match_groups(std::span<trust::Look> looks);

// Excuses its misses of the parts of this long vehicle, and makes the reference the box round them all.
void match_parts(trust::Look& whole, std::span<trust::Look> unlisted);

}  // namespace harborline::fusion
