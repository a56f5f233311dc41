// Where a thing is and how it moves, as the log and the truth file both spell it. Files go by true north, and
// the service by its plane's.
#pragma once

#include "city/plane.h"
#include "records/json_fields.h"
#include "records/json_text.h"

namespace harborline::records {

// Seven decimals are about a centimetre.
inline void put_place(LatLon place, JsonText& json) {
  json.fixed<7>(R"(,"lat":)", place.lat).fixed<7>(R"(,"lon":)", place.lon);
}

// The velocity and the box of a scene's object or a true one.
void put_motion(const auto& object, const Plane& plane, JsonText& json) {
  const float north_deg = plane.north_heading_deg(object.position);
  const Vec2 velocity = turned_clockwise(object.velocity, -north_deg);
  const float heading_deg = object.heading_deg - north_deg;
  json.fixed<2>(R"(,"v_east":)", velocity.x).fixed<2>(R"(,"v_north":)", velocity.y);
  json.fixed<1>(R"(,"heading":)", heading_deg - 360 * std::floor((heading_deg + 0.05F) / 360));
  const Size size = object.size;
  json.fixed<2>(R"(,"length":)", size.length).fixed<2>(R"(,"width":)", size.width);
  json.fixed<2>(R"(,"height":)", size.height);
}

inline Vec2 read_place(const Field& lat, const Field& lon, const Plane& plane) {
  if (std::abs(lat.number()) > 90) lat.refuse("from -90 to 90");
  if (std::abs(lon.number()) > 180) lon.refuse("from -180 to 180");
  return plane.to_plane({lat.number(), lon.number()});
}

}  // namespace harborline::records
