// Tracks as each round commits them, for the next leader.
#pragma once

#include "base/codec.h"
#include "fusion/tracks.h"

namespace harborline::fusion {

void save_tracks(const Tracks& tracks, Instant now, Writer& writer);
// Adds the saved tracks to an empty table, as committed. `age` is by the time of day, so however wrong it is,
// no belief is dropped for it. Fails the reader if they are malformed.
void restore_tracks(Reader& reader, Duration age, Instant now, Tracks& tracks);

}  // namespace harborline::fusion
