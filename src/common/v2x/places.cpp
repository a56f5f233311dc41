#include "v2x/places.h"

#include <GeographicLib/Geodesic.hpp>

#include "base/wgs84.h"
#include "v2x/bits.h"

namespace harborline::v2x {
namespace {

constexpr double kStepsPerDegree = 1e7;

}  // namespace

LatLon place_at(std::int32_t lat, std::int32_t lon) {
  const LatLon place{lat / kStepsPerDegree, lon / kStepsPerDegree};
  if (!is_wgs84(place)) refuse("the sender's position is unavailable");
  return place;
}

std::int32_t in_steps(double degrees) {
  return static_cast<std::int32_t>(std::lround(degrees * kStepsPerDegree));
}

LatLon displaced(LatLon place, Vec2 by_m) {
  LatLon there;
  GeographicLib::Geodesic::WGS84().Direct(place.lat, place.lon, heading_of(by_m), norm(by_m), there.lat,
                                          there.lon);
  return there;
}

Vec2 step_between(LatLon from, LatLon to) {
  double length_m = 0;
  double heading_deg = 0;
  double heading_there_deg = 0;
  GeographicLib::Geodesic::WGS84().Inverse(from.lat, from.lon, to.lat, to.lon, length_m, heading_deg,
                                           heading_there_deg);
  return direction_of(static_cast<float>(heading_deg)) * static_cast<float>(length_m);
}

}  // namespace harborline::v2x
