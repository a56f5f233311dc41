#pragma once

#include "base/state.h"
#include "city/city.h"

namespace harborline::region {

// The changes that bring a region's state to kFormat, which are none if it is there already. Throws Error if
// it can't be read, or is of a later format.
Changes upgrade(const State& state, const City& city, RegionId region);

}  // namespace harborline::region
