// Says what a flag rests on.
#pragma once

#include "judge/scales.h"
#include "model/evidence.h"

namespace harborline::judge {

// For a pair that has just convicted.
std::vector<Factor> factors_of(const Pair& pair, const Scales& scales);

}  // namespace harborline::judge
