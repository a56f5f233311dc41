#pragma once

#include "city/geojson.h"

namespace harborline {

// If the feature is a car park with decks, appends a lattice of ways over it, on the ground and above. Cars
// stand at any angle there, and few maps have each deck's aisles, so no heading must settle a level.
void append_decks(const Feature& feature, const Plane& plane, std::vector<Way>& out);

}  // namespace harborline
