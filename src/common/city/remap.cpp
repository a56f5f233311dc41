#include "base/error.h"
#include "city/city_file.h"
#include "city/road_index.h"

namespace harborline {

City remap(const City& running, const City& next) {
  const auto moved = [&](std::vector<Vec2> points) {
    for (Vec2& point : points) point = running.plane().to_plane(next.plane().to_lat_lon(point));
    return points;
  };
  CityPlan plan = running.plan();
  plan.other_segments.clear();
  for (Segment& segment : plan.segments) segment.line.clear();

  const RoadIndex roads(running.segments());
  for (const Segment& segment : next.segments()) {
    if (segment.retired()) continue;
    std::vector<Vec2> line = moved(segment.line);
    if (const auto id = running.segment_named(segment.name)) {
      plan.segments[raw(*id)].line = std::move(line);
      continue;
    }
    const auto nearest = roads.nearest(middle_of(line), 2 * kPlaneReachM);
    if (!nearest) throw Error("segment '{}' is far from the running city", segment.name);
    plan.segments.push_back({segment.name, std::move(line), nearest->region});
  }

  plan.buildings.assign(next.buildings().begin(), next.buildings().end());
  for (Building& building : plan.buildings) {
    for (std::vector<Vec2>& ring : building.rings) ring = moved(std::move(ring));
  }
  plan.barriers = next.plan().barriers;
  for (Barrier& barrier : plan.barriers) barrier.line = moved(std::move(barrier.line));
  plan.ways = next.plan().ways;
  for (Way& way : plan.ways) way.line = moved(std::move(way.line));
  return City(std::move(plan));
}

}  // namespace harborline
