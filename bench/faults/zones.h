#pragma once

#include "bench/faults/town.h"
#include "bench/faults/world.h"

namespace harborline::faults {

// One of the town's zones is killed, paused or cut off, for a moment or until its replicas are rebuilt, and
// then returns. Alone, that must cost next to nothing. Amid other faults it must break no promise. Throws
// Breach.
void lose_a_zone(World& world, const Town& town);

}  // namespace harborline::faults
