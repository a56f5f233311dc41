// Tracks as each round commits them, for the next leader.
#pragma once

#include "base/codec.h"
#include "fusion/tracks.h"

namespace harborline::fusion {

void save_tracks(const Tracks& tracks, Instant now, Writer& writer);
// Adds to an empty table the tracks saved at `saved_at`, as committed. Fails the reader if they are
// malformed.
void restore_tracks(Reader& reader, Instant saved_at, Tracks& tracks);

}  // namespace harborline::fusion
