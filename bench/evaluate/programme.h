// The studies of a whole evaluation, and their sizes.
#pragma once

#include "evaluate/study.h"

namespace harborline::evaluate {

// `scale` multiplies every sample size. Each study takes its seeds from its own block after `first_seed`.
std::vector<Study> programme(std::uint64_t first_seed, double scale);

}  // namespace harborline::evaluate
