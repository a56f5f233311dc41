#pragma once

#include <memory>

#include "base/geometry.h"

namespace harborline {

// The flat frame that a whole city shares, in metres from its origin. Cheap to copy, and safe across threads.
class Plane {
 public:
  explicit Plane(LatLon origin);

  LatLon origin() const;
  Vec2 to_plane(LatLon place) const;
  LatLon to_lat_lon(Vec2 place) const;

  // The heading of true north on the plane at this place, near zero and signed. Add it to a true heading to
  // get the plane's, and turn true east and north clockwise by it.
  float north_heading_deg(Vec2 place) const;

 private:
  struct Projection;
  std::shared_ptr<const Projection> projection_;
};

}  // namespace harborline
