// What one more look of disagreement adds to a pair.
#pragma once

#include "trust/weighing.h"

namespace harborline::trust {

// Lengthens the pair's run, and returns what that is worth in nats, which may be less than nothing.
float lengthen_run(const Look& look, const Weighed& weighed, float step_s, const Conditions& conditions,
                   Pair& pair);

}  // namespace harborline::trust
