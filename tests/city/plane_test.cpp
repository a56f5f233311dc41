#include "city/plane.h"

#include <gtest/gtest.h>

namespace harborline {
namespace {

const LatLon kOrigins[] = {{53.54, 9.97}, {0, 0}, {-33.9, 151.2}, {69.6, 179.99}};

TEST(Plane, APlaceComesBackWithinACentimetre) {
  for (const LatLon origin : kOrigins) {
    const Plane plane(origin);
    for (const Vec2 place : {Vec2{0, 0}, Vec2{300, -20}, Vec2{-30'000, 40'000}}) {
      EXPECT_LT(norm(plane.to_plane(plane.to_lat_lon(place)) - place), 0.01);
    }
  }
}

TEST(Plane, AHundredthOfADegreeOnTheEquatorHasItsKnownLength) {
  const Vec2 place = Plane({0, 0}).to_plane({0.01, 0.01});
  EXPECT_NEAR(place.x, 1113.195, 0.01);
  EXPECT_NEAR(place.y, 1105.743, 0.01);
}

TEST(Plane, TheNorthHeadingFollowsTheMeridian) {
  for (const LatLon origin : kOrigins) {
    const Plane plane(origin);
    const Vec2 place{20'000, -9000};
    const LatLon start = plane.to_lat_lon(place);
    const Vec2 north = plane.to_plane({start.lat + 0.01, start.lon}) - place;
    EXPECT_LT(norm(turned_clockwise({0, norm(north)}, plane.north_heading_deg(place)) - north), 0.05);
  }
}

TEST(Plane, TheFarSideOfTheEarthIsFarAway) {
  EXPECT_GT(norm(Plane({0, 10}).to_plane({0, -170})), kPlaneReachM);
}

}  // namespace
}  // namespace harborline
