// Where a place lies on the ground that a sender has declared.
#pragma once

#include "model/ground.h"

namespace harborline::sight {

// From a place to the ground's nearest edge, along the line of sight and across it. Both are zero outside.
struct Depth {
  float along_m = 0;
  float across_deg = 0;
};

Depth depth_in(const Ground& ground, Vec2 ahead, Vec2 offset);
bool is_in_a_crowd(const Ground& ground, Vec2 offset);
float farthest_m(const Ground& ground);

}  // namespace harborline::sight
