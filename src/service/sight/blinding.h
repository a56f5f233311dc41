// Whether another vehicle's box lies over a sensor, so that nobody can say what it sees.
#pragma once

#include "sight/examination.h"

namespace harborline::sight {

// On whose word it does. One other vehicle's counts with weight or without, since those in a heap have none.
enum class Cover : std::uint8_t { kNone, kOwnWord, kAnothersWord, kWitnessed };

// `holders` are the looks whose likeliest boxes hold the sensor.
Cover cover_of(const Examination& examination, std::span<const std::uint32_t> holders);

// Whether only the vehicle lists the box, and puts it partly where two witnesses see the vehicle alone. They
// can't vote against it, since their sightings of the vehicle might be of it. `body` is the witnessed one.
bool is_impossible(const Look& box, const Look* body);

}  // namespace harborline::sight
