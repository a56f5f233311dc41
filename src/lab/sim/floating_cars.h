#pragma once

#include <memory>

#include "city/plane.h"
#include "sim/body.h"
#include "sim/scenario.h"

namespace harborline::sim {

// Streams SUMO floating-car data, written with --fcd-output.geo at steps of 0.1 s. It and its advance() throw
// Error, naming the file, the line and the cause.
std::unique_ptr<Traffic> floating_cars(const TraceSpec& spec, const Plane& plane, std::uint64_t seed);

}  // namespace harborline::sim
