// Two vehicles can't stand on the same ground, so a scene verifies only one of two like boxes that do.
#pragma once

#include <span>

#include "city/levels.h"
#include "tracker/tracker.h"

namespace harborline::fusion {

// Leaves unverified the one with fewer witnesses. Two on the very same spot are also to be merged.
void doubt_twins(std::span<SceneObject> objects, const LevelIndex& levels, tracker::Tracker& tracker);

}  // namespace harborline::fusion
