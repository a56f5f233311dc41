#pragma once

#include <limits>

#include "city/levels.h"

namespace harborline {

// A straight part of a building's outline, of a barrier, or of a tunnel's side.
struct Wall {
  Vec2 from;
  Vec2 to;
  float height_m = std::numeric_limits<float>::infinity();  // Finite only for a barrier.
  Levels levels = kGroundAndAbove;                          // It blocks the view on these.
};

// Every wall of the plan, in short parts, and open where a passage goes through.
std::vector<Wall> walls_of(const CityPlan& plan);

}  // namespace harborline
