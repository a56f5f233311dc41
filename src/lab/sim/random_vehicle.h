#pragma once

#include "sim/body.h"
#include "sim/random.h"

namespace harborline::sim {

// A car, truck, bus or motorcycle of a likely size.
Body random_vehicle(float truck_share, Random& random);

}  // namespace harborline::sim
