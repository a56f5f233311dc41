// A sender may list one object twice. A track of the copy would pass for a second object: it would hide the
// first, split its votes, and stand over its sensor.
#pragma once

#include "tracker/associate.h"

namespace harborline::tracker {

// Whether a sighting that the view's match has given no track should start none.
bool is_repeat(const Claim& claim, const View& view, const Associator& matches, Tracks& tracks);
// Whether the view lists both tracks, and so shows that they are two objects.
bool tells_apart(Rivals rivals, const View& view, const Associator& matches, Tracks& tracks);

}  // namespace harborline::tracker
