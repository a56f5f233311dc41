#pragma once

#include "check/verdict.h"
#include "evaluate/study.h"

namespace harborline::evaluate {

// Only the simulator's results name a vehicle, place or time, so that nobody studies a held-out case.
check::Json results_of(const Study& study, const std::vector<Outcome>& outcomes);

}  // namespace harborline::evaluate
