#pragma once

#include "base/time.h"

namespace harborline {

// Standard messages count TAI from the start of 2004. It has since had five leap seconds that Unix time has
// not.
inline constexpr WallTime kItsEpoch{1072915200s - 5s};

}  // namespace harborline
