// What the vehicles round one that is judged have listed, whether or not they have weight.
#pragma once

#include "tracker/tracker.h"
#include "trust/look.h"

namespace harborline::fusion {

// One layout for each of the nearest other groups that is not down-weighted, as of the view's instant.
std::vector<trust::Layout> layouts_near(const tracker::Tracker& tracker, const tracker::View& view);

}  // namespace harborline::fusion
