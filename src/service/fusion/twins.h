// Two vehicles can't stand on the same ground, so a scene verifies only one of two like boxes that do.
#pragma once

#include <span>

#include "city/levels.h"
#include "model/scene.h"

namespace harborline::fusion {

// Leaves unverified the one with fewer witnesses.
void doubt_twins(std::span<SceneObject> objects, const LevelIndex& levels);

}  // namespace harborline::fusion
