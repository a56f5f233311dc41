#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "city/area.h"
#include "city/levels.h"
#include "city/plan.h"
#include "city/plane.h"
#include "city/walls.h"

namespace harborline {

// A scene holds what belongs to its segment, and what is this near its line. More shows a driver more of
// the road ahead, and costs packets.
inline constexpr float kSceneMarginM = 50;
// A region tracks what belongs to it, and what is this near its lines. More lets it judge farther
// detections at its edge, and makes each report concern more regions.
inline constexpr float kTrackingMarginM = 80;
// A region keeps a vehicle until another's line is this much nearer. More means fewer handoffs in a weave.
inline constexpr float kHysteresisM = 10;

// The map. Immutable, cheap to copy, and safe across threads. Areas are built on first use, so a node pays
// only for its own.
class City {
 public:
  // Throws Error if the plan has no road, or is not whole.
  explicit City(CityPlan plan);
  // Groups the plan's segments into regions, whatever their `region` says.
  static City with_own_regions(CityPlan plan);
  // The same, from its parts. Positions are on the origin's plane.
  City(LatLon origin, std::vector<Segment> segments, std::vector<Building> buildings = {});

  const CityPlan& plan() const;
  const Plane& plane() const;
  // Two maps with the same digest have the same roads in the same regions, and so the same areas.
  std::uint64_t roads_digest() const;
  std::span<const Segment> segments() const;
  const Segment& segment(SegmentId id) const;
  std::optional<SegmentId> segment_named(std::string_view name) const;
  std::span<const Building> buildings() const;

  std::size_t region_count() const;  // Region ids follow the streets: near ids are near places.
  std::span<const SegmentId> segments_of(RegionId region) const;  // In rising order, without retired ones.

  // The segment whose line is nearest, or nothing off the map.
  std::optional<SegmentId> segment_at(Vec2 place) const;
  // As segment_at, but the nearest of `current`'s own while that is within kHysteresisM of being nearest,
  // and within kTrackingMarginM.
  std::optional<SegmentId> serving_segment(Vec2 place, RegionId current) const;

  const Area& scene_area(SegmentId segment) const;
  const Area& tracked_area(RegionId region) const;  // Includes the scene areas of its segments.
  // Everywhere that serving_segment may give to the region, so where its vehicles may stand. While the
  // roads change, that is by either map.
  const Area& served_area(RegionId region) const;
  // In rising order, the others from whose served areas a sensor of that range could see into its scenes.
  // Each answer is kept, as the areas are.
  std::vector<RegionId> regions_that_see_into(RegionId region, float range_m) const;
  // Appends, in rising order, each region whose tracked area may come within `radius_m` of the place.
  // Never too few, but for where a tracked area overlaps what belongs to another region.
  void regions_near(Vec2 place, float radius_m, std::vector<RegionId>& out) const;
  // Appends, once each, the walls that may come within `radius_m` of the place, on any of these levels.
  void walls_near(Vec2 place, float radius_m, std::vector<Wall>& out, Levels on = kGround) const;
  const LevelIndex& levels() const;

 private:
  std::vector<RegionId> find_onlookers(RegionId region, float range_m) const;

  struct Indexed;
  std::shared_ptr<const Indexed> map_;
};

}  // namespace harborline
