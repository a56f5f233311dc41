// A region that a cut kept from a new map would not know whose reports it lacks. So other roads are announced
// before they are served, and the old ones are remembered until every region has left them. All the while,
// each region allows for its neighbours' vehicles on the ground of either map.
#pragma once

#include "admin/publication.h"

namespace harborline::admin {

// Publishes the draft with this map, and `detail` in the history. Throws Error, and leaves the old roads in
// use, if some region can't be told of the new ones.
Published publish_map(Publication& next, const City& map, const std::string& detail);

}  // namespace harborline::admin
