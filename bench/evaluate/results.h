#pragma once

#include "check/verdict.h"
#include "evaluate/study.h"

namespace harborline::evaluate {

// Results on the held-out model name no vehicle, place or time, so that nobody is tempted to study them.
check::Json results_of(const Study& study, const std::vector<Outcome>& outcomes);

}  // namespace harborline::evaluate
