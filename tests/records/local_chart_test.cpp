#include "city/local_chart.h"

#include <gtest/gtest.h>

namespace harborline::records {
namespace {

TEST(LocalChart, IsWithinAMillimetreOfTheProjectionAnywhereOnEarth) {
  constexpr double kMillimetreDeg = 9e-9;
  for (const LatLon origin : {LatLon{53.5, 10}, {0, 0}, {-79, -70}, {-16.8, 179.99}, {89.99, 0}}) {
    const Plane plane(origin);
    for (const Vec2 centre : {Vec2{0.3F, -0.6F}, {1000, 400}, {-90'000, 60'000}}) {
      const LocalChart chart(plane, centre);
      for (int step = 0; step < 400; ++step) {
        const Vec2 place = centre + direction_of(37.0F * step) * (2.1F * step);
        const LatLon exact = plane.to_lat_lon(place);
        ASSERT_NEAR(chart.to_lat_lon(place).lat, exact.lat, kMillimetreDeg);
        ASSERT_NEAR(chart.to_lat_lon(place).lon, exact.lon,
                    kMillimetreDeg / std::cos(exact.lat * kRadiansPerDegree));
      }
    }
  }
}

}  // namespace
}  // namespace harborline::records
