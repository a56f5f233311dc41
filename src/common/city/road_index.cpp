#include "city/road_index.h"

namespace harborline {
namespace {

// Most places asked about are on a road, so a search starts this wide and grows.
constexpr float kFirstReachM = 16;

std::vector<Stretch> stretches_of(std::span<const Segment> segments) {
  std::vector<Stretch> stretches;
  for (std::uint32_t id = 0; id < segments.size(); ++id) {
    const Segment& segment = segments[id];
    for (std::size_t point = 1; point < segment.line.size(); ++point) {
      each_short_part(segment.line[point - 1], segment.line[point], Grid<Stretch>::kLeastCellM,
                      [&](Vec2 from, Vec2 to) {
                        stretches.push_back({from, to, SegmentId{id}, segment.region});
                      });
    }
  }
  return stretches;
}

}  // namespace

RoadIndex::RoadIndex(std::span<const Segment> segments) : grid_(stretches_of(segments)) {}

std::optional<RoadIndex::Nearest> RoadIndex::nearest(Vec2 place, float within_m, RegionId only) const {
  for (float reach_m = std::min(kFirstReachM, within_m);; reach_m = std::min(reach_m * 4, within_m)) {
    const Stretch* best = nullptr;
    float best_squared = reach_m * reach_m;
    grid_.each_in(Bounds::around(place, reach_m), [&](const Stretch& stretch) {
      if (only != kNoRegion && stretch.region != only) return;
      const float squared = stretch.distance_squared(place);
      if (squared < best_squared || (squared == best_squared && (!best || stretch.segment < best->segment))) {
        best = &stretch;
        best_squared = squared;
      }
    });
    if (best) return Nearest{best->segment, best->region, std::sqrt(best_squared)};
    if (!(reach_m < within_m)) return std::nullopt;
  }
}

}  // namespace harborline
