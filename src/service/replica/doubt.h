#pragma once

#include "base/codec.h"
#include "base/ids.h"
#include "base/state.h"

namespace harborline::replica {

// Whatever was stored before this epoch may be older than something that is lost.
inline Change doubt_from(Epoch epoch) { return {kDoubtKey, encode(epoch)}; }

}  // namespace harborline::replica
