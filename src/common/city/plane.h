#pragma once

#include <memory>

#include "base/geometry.h"

namespace harborline {

// The plane serves places this near its origin. There, lengths are off by under 0.05%.
inline constexpr float kPlaneReachM = 200'000;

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

// Turns true east and north into the plane's axes, given north_heading_deg(). Its negative turns them back.
inline Vec2 turned_clockwise(Vec2 vector, float degrees) {
  const Vec2 north = direction_of(degrees);
  return {vector.x * north.y + vector.y * north.x, vector.y * north.y - vector.x * north.x};
}

}  // namespace harborline
