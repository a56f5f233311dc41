// One detector's box may be another's several: people who walk together, a tractor and its trailer, a train
// and its wagons. Boxes are one body if they are linked, and two accounts of it agree if they cover the same
// ground.
#pragma once

#include "sight/look_list.h"

namespace harborline::fusion {

// What is called a car, and is higher than this, may be a tractor or a caravan.
inline constexpr float kHighestCarM = 2.2F;

// Excuses the misses of what the report lists in another way, or what its vehicle carries or tows. Where a
// box covers the same ground as the witnesses' boxes, it is not held against the vehicle. A train
// that witnesses see, or that is among the tracks in `lone_trains`, is looked for where it is nearest.
void match_bodies(sight::LookList& looks, Vec2 sensor, std::span<const std::uint16_t> lone_trains = {});

}  // namespace harborline::fusion
