// How a sighting compares with the objects that witnesses see: in place, size and motion.
#pragma once

#include "model/footprint.h"
#include "sight/ballot.h"
#include "sight/look_list.h"

namespace harborline::sight {

inline bool is_small(const Figure& figure) {
  return is_small(family_of(figure).value_or(Family::kPedestrian));
}

// Whether a detector could give both classes to one object.
inline bool confusable(const Figure& one, const Figure& other) {
  return one.kind == ObjectClass::kUnknown || other.kind == ObjectClass::kUnknown ||
         is_small(one) == is_small(other);
}

// A longer object is harder to place, so hearsay may excuse an error.
float longest_m(const Look& look);

Footprint ground_of(const Look& look);

// How far a claim lies from the reference. A box that shares an end with it, as when only that end is seen,
// or a vehicle's own position at its bumper, is in the right place.
Vec2 error_of(const Figure& claim, const Look& look);

// How far a box's size is from the one that witnesses measure, as a share of it.
float size_error(const Figure& claim, const Figure& reference);

// The same where witnesses give only a vehicle's class: how far the box is short of the least that it could
// be.
float shortfall(const Figure& claim, Family family);

// Whether the two are boxes of one sort that share so much ground that they can't be two objects.
bool overlap(const Figure& claim, const Figure& reference);

inline bool in_step(const Figure& one, const Figure& other) {
  constexpr float kInStepMps = 4;
  return !one.has_velocity | !other.has_velocity |
         (norm_squared(one.velocity - other.velocity) < square(kInStepMps));
}

// Whether a sighting that is unlike the object is like a neighbour of it that others see and the report
// lacks.
bool suits_another(const LookList& looks, const Figure& claim, const Look& look);

// How far a sighting is from real objects.
struct Surroundings {
  float like_m = 2 * kEchoM;         // From the centre of one that it could be mistaken for.
  float vehicle_m = 2 * kPieceM[1];  // From the side of a vehicle.
};

// `blur` is as blur_of() gives it.
Surroundings surroundings_of(const LookList& looks, const Look& look, const Figure& claim, Vec2 blur = {});

}  // namespace harborline::sight
