#include "city/local_chart.h"

namespace harborline {
namespace {

// Between the projected places, and the farthest that is interpolated. The error grows as its cube.
constexpr float kStepM = 512;
// Meridians meet too fast beyond this latitude, and within a step of this longitude it may wrap.
constexpr double kHighestLatDeg = 80;
constexpr double kHighestLonDeg = 179.9;

constexpr std::array<Vec2, 6> kSamples{{{0, 0}, {1, 0}, {-1, 0}, {0, 1}, {0, -1}, {1, 1}}};

std::array<double, 6> fit(const std::array<LatLon, 6>& places, double LatLon::*angle) {
  const auto at = [&](std::size_t sample) { return places[sample].*angle - places[0].*angle; };
  return {places[0].*angle,    (at(1) - at(2)) / 2, (at(3) - at(4)) / 2,
          (at(1) + at(2)) / 2, (at(3) + at(4)) / 2, at(5) - at(1) - at(3)};
}

}  // namespace

// The centre is whole metres, so that the samples round it are exact in single precision.
LocalChart::LocalChart(const Plane& plane, Vec2 centre)
    : plane_(plane), centre_{std::round(centre.x), std::round(centre.y)} {
  std::array<LatLon, kSamples.size()> places;
  for (std::size_t index = 0; index < places.size(); ++index)
    places[index] = plane.to_lat_lon(centre_ + kSamples[index] * kStepM);
  lat_ = fit(places, &LatLon::lat);
  lon_ = fit(places, &LatLon::lon);
  smooth_ = std::abs(places[0].lat) < kHighestLatDeg && std::abs(places[0].lon) < kHighestLonDeg;
}

LatLon LocalChart::to_lat_lon(Vec2 place) const {
  const double x = (double{place.x} - centre_.x) / kStepM;
  const double y = (double{place.y} - centre_.y) / kStepM;
  if (!smooth_ || x * x + y * y > 1) return plane_.to_lat_lon(place);
  const auto value = [&](const Quadratic& of) {
    return of[0] + x * (of[1] + x * of[3] + y * of[5]) + y * (of[2] + y * of[4]);
  };
  return {value(lat_), value(lon_)};
}

}  // namespace harborline
