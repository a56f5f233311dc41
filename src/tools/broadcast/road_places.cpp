#include "broadcast/road_places.h"

#include <algorithm>

namespace harborline::broadcast {
namespace {

constexpr float kStepM = 5;
// Four lanes and a pavement. Wider reaches more tiles, each with a copy of every scene.
constexpr float kHalfWidthM = 15;

}  // namespace

std::vector<Vec2> places_on(const Segment& segment) {
  std::vector<Vec2> places;
  for (std::size_t end = 1; end < segment.line.size(); ++end) {
    const Vec2 along = segment.line[end] - segment.line[end - 1];
    const float length_m = std::max(std::hypot(along.x, along.y), 0.01F);
    const Vec2 across = Vec2{-along.y, along.x} * (kHalfWidthM / length_m);
    const int steps = 2 * static_cast<int>(std::ceil(length_m / kStepM / 2));
    for (int step = 0; step <= steps; ++step) {
      const Vec2 place =
          segment.line[end - 1] + along * (static_cast<float>(step) / static_cast<float>(steps));
      places.insert(places.end(), {place - across, place, place + across});
    }
  }
  if (places.empty()) return places;
  const Vec2 middle = places[places.size() / 2];
  std::ranges::stable_sort(places, {},
                           [&](Vec2 place) { return std::hypot(place.x - middle.x, place.y - middle.y); });
  return places;
}

std::optional<Vec2> listening_place(const City& city, SegmentId id) {
  std::optional<Vec2> best;
  std::vector<RegionId> regions;
  for (const Vec2 place : places_on(city.segment(id))) {
    if (city.segment_at(place) != id) continue;
    regions.clear();
    city.regions_near(place, kHalfWidthM + kHysteresisM, regions);
    if (std::ranges::all_of(regions,
                            [&](RegionId region) { return city.serving_segment(place, region) == id; }))
      return place;
    if (!best) best = place;
  }
  return best;
}

}  // namespace harborline::broadcast
