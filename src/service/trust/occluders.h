// Turns a report's looks into the boxes that may hide things from its vehicle.
#pragma once

#include "sight/shadows.h"
#include "trust/look.h"

namespace harborline::trust {

// Whether a box other than the vehicle's own body holds its sensor. Such a box casts no shadow.
struct Overlap {
  bool witnessed = false;  // By a vehicle that others see.
  bool other = false;
};

// A thinned list's earlier sightings still stand.
inline bool lists(const Look& look) {
  return look.listing == Listing::kListed ||
         (look.listing == Listing::kExcused && look.claim.position != Vec2{});
}

// Adds one box for each look, in their order, to shadows that have none yet.
Overlap add_occluders(const Examination& examination, float own_length_m, sight::Shadows& shadows);

}  // namespace harborline::trust
