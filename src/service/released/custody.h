#pragma once

#include "base/state.h"

namespace harborline::released {

// Rewrites the custody tables that 0.3.0 and earlier stored. The dossiers in them stay as they are.
// Throws Error if a value can't be read.
void convert_custody(const State& state, Changes& out);

}  // namespace harborline::released
