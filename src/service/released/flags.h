// The positional layouts in which 0.3.0 and earlier stored flags and clearances.
#pragma once

#include "base/bytes.h"
#include "model/evidence.h"

namespace harborline::released {

// Those versions held every flag, and so the flag is held.
std::optional<FlagEvidence> read_flag(ByteView value);
std::optional<FlagEvent> read_clearance(ByteView value);

}  // namespace harborline::released
