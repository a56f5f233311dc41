// The tracks that one leader hands to the next.
#pragma once

#include "base/bytes.h"
#include "tracker/tracks.h"

namespace harborline::tracker {

void save_tracks(const Tracks& tracks, Instant now, Bytes& out);
// Fills an empty table, and carries the tracks on by `age`, which is a guess. False if malformed.
bool restore_tracks(ByteView saved, Duration age, Instant now, Tracks& tracks);

// No clock says for sure how long ago the tracks were saved, but the traffic does: it has all moved on by the
// same time. This finds the time that brings the most restored tracks to the view's claims, and moves them
// all by it. It returns about how many claims bear that time out.
float date_restored_tracks(const View& view, Tracks& tracks, Instant now);

}  // namespace harborline::tracker
