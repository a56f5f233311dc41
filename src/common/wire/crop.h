// The part of a frame that is near one vehicle.
#pragma once

#include "wire/frame.h"
#include "wire/messages.h"

namespace harborline::wire {

// The window that holds everything within `radius_m` of a place on the plane.
Window window_round(Vec2 place, std::uint16_t radius_m);

// Keeps each object of which any part may be in the window. The head stays that of the whole frame.
void crop(const Frame& whole, const Window& window, Frame& part);

}  // namespace harborline::wire
