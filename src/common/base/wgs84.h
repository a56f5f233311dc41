#pragma once

#include "base/geometry.h"

namespace harborline {

// False for NaN.
inline bool is_wgs84(LatLon place) { return std::abs(place.lat) <= 90 && std::abs(place.lon) <= 180; }

}  // namespace harborline
