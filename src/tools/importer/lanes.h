#pragma once

#include <span>

#include "city/plan.h"

namespace harborline::importer {

struct Lane {
  std::vector<Vec2> line;  // Its middle. It may stop short of a junction.
  float width_m = 0;
};

// Makes the way as wide as its lanes, and moves each of its points sideways to their middle. With no lane
// that has a line, it stays as it is.
void lay_over(std::span<const Lane> lanes, Way& way);

}  // namespace harborline::importer
