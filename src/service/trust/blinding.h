// Whether another vehicle's box lies over a sensor, so that nobody can say what it sees.
#pragma once

#include "trust/look.h"

namespace harborline::trust {

struct Blinding {
  bool overlapped = false;  // By a box that others see, so it answers for no miss.
  bool blinded = false;     // And it lists so little that it has no say.
  bool entangled = false;   // That may be so, and then nobody can say which box is whose.
};

// Whether only the vehicle lists the box, and puts it partly where two witnesses see the vehicle alone. They
// can't vote against it, since their sightings of the vehicle might be of it.
bool is_impossible(const Look& box, const Look* body);

// Whether another vehicle says that it stands over the sensor, or lists a vehicle there that no witness does.
// Vehicles in a heap blind each other, so they have no weight to say it with.
bool is_said_to_be_covered(const Examination& examination);

// `holders` are the looks whose likeliest boxes hold the sensor, and `shared` counts the vehicle's sightings
// that others have too.
Blinding blinding_of(const Examination& examination, std::span<const std::uint32_t> holders, int shared);

}  // namespace harborline::trust
