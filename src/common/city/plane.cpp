#include "city/plane.h"

#include <GeographicLib/Ellipsoid.hpp>
#include <GeographicLib/LocalCartesian.hpp>

namespace harborline {

// The plane touches the ellipsoid at the origin, and places drop straight onto it.
struct Plane::Projection {
  explicit Projection(LatLon origin)
      : frame(origin.lat, origin.lon),
        east_radius_m(GeographicLib::Ellipsoid::WGS84().TransverseCurvatureRadius(origin.lat)),
        north_radius_m(GeographicLib::Ellipsoid::WGS84().MeridionalCurvatureRadius(origin.lat)),
        tan_lat(GeographicLib::Math::tand(origin.lat)) {}

  GeographicLib::LocalCartesian frame;
  double east_radius_m;
  double north_radius_m;
  double tan_lat;
};

Plane::Plane(LatLon origin) : projection_(std::make_shared<const Projection>(origin)) {}

LatLon Plane::origin() const {
  return {projection_->frame.LatitudeOrigin(), projection_->frame.LongitudeOrigin()};
}

Vec2 Plane::to_plane(LatLon place) const {
  double east = 0;
  double north = 0;
  double up = 0;
  projection_->frame.Forward(place.lat, place.lon, 0, east, north, up);
  // The far side of the Earth would drop onto the city itself.
  if (up < -projection_->east_radius_m) return {0, static_cast<float>(up)};
  return {static_cast<float>(east), static_cast<float>(north)};
}

LatLon Plane::to_lat_lon(Vec2 place) const {
  const double east = place.x;
  const double north = place.y;
  const double sag_m =
      (east * east / projection_->east_radius_m + north * north / projection_->north_radius_m) / 2;
  LatLon result;
  double height_m = 0;
  projection_->frame.Reverse(east, north, -sag_m, result.lat, result.lon, height_m);
  return result;
}

// Meridians point to where the Earth's axis pierces the plane: at (0, east radius / tan(latitude)).
float Plane::north_heading_deg(Vec2 place) const {
  const double tan_lat = projection_->tan_lat;
  return std::atan2(static_cast<float>(-place.x * tan_lat),
                    static_cast<float>(projection_->east_radius_m - place.y * tan_lat)) /
         kRadiansPerDegree;
}

}  // namespace harborline
