// Turns a report's looks into the boxes that may hide things from its vehicle.
#pragma once

#include "sight/shadows.h"
#include "trust/look.h"

namespace harborline::trust {

// Whether another vehicle that a witness sees holds the sensor. A box that does so casts no shadow.
struct Overlap {
  bool likely = false;
  bool sure = false;  // Two witnesses see it, and the overlap rests on no hearsay.
};

// A thinned list's earlier sightings still stand.
inline bool lists(const Look& look) {
  return look.listing == Listing::kListed ||
         (look.listing == Listing::kExcused && look.claim.position != Vec2{});
}

// Adds the likeliest box of each look, in their order, to shadows that have none yet.
Overlap add_occluders(const Examination& examination, sight::Shadows& shadows);

// Whether the vehicle itself lists a box over its sensor, or two witnesses take it for one over twice its
// length.
bool is_covered(const Examination& examination, const Look& look, float own_length_m);

// Doubt never counts against a vehicle, so an object whose size or heading is in doubt casts the largest
// shadow that it may have. Nothing if its likeliest box does that, or if no two vehicles see it, since a
// vehicle must not write its own excuse.
std::optional<sight::Box> largest_box(const Examination& examination, const Look& look);

}  // namespace harborline::trust
