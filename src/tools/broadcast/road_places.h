#pragma once

#include "city/city.h"

namespace harborline::broadcast {

// Places a few metres apart along a segment's line and both its kerbs, from its middle outwards.
std::vector<Vec2> places_on(const Segment& segment);

// A place from which a sender gets this segment's scene, whichever region it asks first if there is such a
// place. A segment that lies wholly on another has none, and no object belongs to it.
std::optional<Vec2> listening_place(const City& city, SegmentId id);

}  // namespace harborline::broadcast
