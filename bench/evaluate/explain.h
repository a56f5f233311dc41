#pragma once

#include "evaluate/recording.h"

namespace harborline::evaluate {

// What was really at a place in the seconds up to `at_s`, who listed it, and what the generator can tell of
// the vehicle's own view. Throws Error for the validation set.
std::string explain(Order order, const std::string& vehicle, LatLon place, double at_s);

}  // namespace harborline::evaluate
