#pragma once

#include <array>

#include "city/plane.h"

namespace harborline {

// A plane's latitudes and longitudes round one place, at a twentieth of the cost of projecting each. It
// interpolates between six projected places, to within a millimetre, and projects any place that is far off.
class LocalChart {
 public:
  LocalChart(const Plane& plane, Vec2 centre);

  LatLon to_lat_lon(Vec2 place) const;

 private:
  // The coefficients of 1, x, y, xx, yy and xy, with x and y in steps from the centre.
  using Quadratic = std::array<double, 6>;

  const Plane& plane_;
  Vec2 centre_;
  Quadratic lat_{};
  Quadratic lon_{};
  bool smooth_ = false;  // Neither a pole nor the date line is near.
};

}  // namespace harborline
