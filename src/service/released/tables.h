#pragma once

#include "base/state.h"

namespace harborline::released {

// The regions' format in 0.4.0 and 0.5.0.
inline constexpr std::uint32_t kTwoCopyFormat = 2;

// Those kept a held dossier twice, as last recorded and as a working copy, and a parked one among the homes'
// pointers. Throws Error if a held dossier's record can't be read.
void convert_two_copy_tables(State& state);

}  // namespace harborline::released
