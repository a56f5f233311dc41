// What the traffic says of when a view was made, where its date leaves that open.
#pragma once

#include "tracker/tracks.h"

namespace harborline::tracker {

// Whether the view's claims lie clearly nearer to the tracks at that instant than at its own. Its sender's
// own earlier sightings count, so one vehicle and one moving object are enough.
bool fits_better_at(Instant other, const View& view, Tracks& tracks);

}  // namespace harborline::tracker
