// The keys of Table::kRound. These numbers are stored.
#pragma once

#include "base/state.h"

namespace harborline::region {

inline constexpr Key kDossiersKey{Table::kRound, 0};
inline constexpr Key kStampsKey{Table::kRound, 1};
inline constexpr Key kTracksKey{Table::kRound, 2};  // The time of day, then the engine's tracks.
inline constexpr Key kFormatKey{Table::kRound, 3};
inline constexpr Key kLaddersKey{Table::kRound, 4};  // A leader of 0.1.0 neither writes nor erases it.

// The version of every value that a region stores. It rises with any change to their layout, and an older
// node then can't take the region over. So new state is better off under a new key.
inline constexpr std::uint32_t kFormat = 1;

}  // namespace harborline::region
