#pragma once

#include "bench/faults/town.h"
#include "bench/faults/world.h"

namespace harborline::faults {

// The machines lose power in turn, as their batteries run out, so regions may shrink before they stop. All
// but `stay_off` return, which are of one zone if there are zones. No operator helps. Throws Breach.
void black_out(World& world, const Town& town, int stay_off);

}  // namespace harborline::faults
