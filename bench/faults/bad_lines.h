#pragma once

#include "bench/faults/town.h"
#include "bench/faults/world.h"

namespace harborline::faults {

// A link or a machine's line turns slow or breaks, and stays so. Service must return in full while it does,
// and then no region may change hands. If all links are alike, none may at all. Throws Breach.
void spoil_a_line(World& world, const Town& town);

}  // namespace harborline::faults
