#include "city/city.h"

#include <absl/container/flat_hash_map.h>

#include <map>
#include <mutex>

#include "base/error.h"
#include "base/text_hash.h"
#include "city/regions.h"
#include "city/territory.h"

namespace harborline {
namespace {

// Between the points of an outline from which distances are measured, and between those from which regions
// are sought. Longer is quicker, and overreaches further.
constexpr float kOutlineStepM = 8;
constexpr float kSearchStepM = 64;

bool is_on_the_plane(std::span<const Vec2> points) {
  return std::ranges::all_of(points, [](Vec2 point) { return norm(point) <= kPlaneReachM; });
}

void check_shapes(const CityPlan& plan) {
  if (std::ranges::all_of(plan.segments, &Segment::retired)) throw Error("the city has no roads");
  for (const Segment& segment : plan.segments) {
    if (segment.name.size() > kMaxSegmentNameBytes) {
      throw Error("segment '{:.40}...' has a name of over {} bytes", segment.name, kMaxSegmentNameBytes);
    }
    if (segment.line.size() == 1) throw Error("segment '{}' has only one point", segment.name);
    if (!is_on_the_plane(segment.line)) {
      throw Error("segment '{}' is over {} km from the city's centre", segment.name, kPlaneReachM / 1000);
    }
  }
  for (const Building& building : plan.buildings) {
    if (!std::ranges::all_of(building.rings, is_on_the_plane)) {
      throw Error("a building is over {} km from the city's centre", kPlaneReachM / 1000);
    }
  }
  if (!std::ranges::all_of(plan.barriers, is_on_the_plane, &Barrier::line) ||
      !std::ranges::all_of(plan.ways, is_on_the_plane, &Way::line)) {
    throw Error("a barrier, bridge or tunnel is over {} km from the city's centre", kPlaneReachM / 1000);
  }
  for (const Way& way : plan.ways) {
    if (!(way.width_m > 0 && way.width_m <= kWidestWayM))
      throw Error("a bridge or tunnel is {} m wide, and the most is {}", way.width_m, kWidestWayM);
  }
}

CityPlan with_regions(CityPlan plan) {
  std::erase_if(plan.segments, [](const Segment& segment) { return segment.retired(); });
  check_shapes(plan);
  const std::size_t count = assign_regions(plan.segments);
  if (count > raw(kNoRegion))
    throw Error("the city needs {} regions, and the most is {}", count, raw(kNoRegion));
  plan.region_count = static_cast<std::uint16_t>(count);
  return plan;
}

std::uint64_t digest_of(std::span<const Segment> segments) {
  std::string text;
  for (const Segment& segment : segments) {
    text += fmt::format("r{}:", raw(segment.region));
    for (const Vec2 point : segment.line) text += fmt::format("{},{} ", point.x, point.y);
  }
  return text_hash("roads", text);
}

struct LazyArea {
  std::once_flag built;
  Area area;
};

}  // namespace

struct City::Indexed {
  explicit Indexed(CityPlan checked)
      : plan(std::move(checked)),
        plane(plan.origin),
        roads_digest(digest_of(plan.segments)),
        roads(plan.segments),
        walls(walls_of(plan)),
        levels(plan.ways),
        members(plan.region_count),
        scene_areas(plan.segments.size()),
        tracked_areas(plan.region_count),
        served_areas(plan.region_count),
        shown_areas(plan.region_count) {
    for (std::uint32_t id = 0; id < plan.segments.size(); ++id) {
      const Segment& segment = plan.segments[id];
      if (raw(segment.region) >= plan.region_count) throw Error("segment '{}' has no region", segment.name);
      if (!ids.emplace(segment.name, SegmentId{id}).second)
        throw Error("two segments are named '{}'", segment.name);
      if (!segment.retired()) members[raw(segment.region)].push_back(SegmentId{id});
    }
    if (!plan.other_segments.empty())
      other.emplace(CityPlan{plan.origin, plan.region_count, plan.other_segments});
  }

  const Area& area(LazyArea& lazy, std::span<const SegmentId> own, const Fringe& fringe) const {
    std::call_once(lazy.built, [&] { lazy.area = territory_of(own, fringe, plan.segments, roads); });
    return lazy.area;
  }

  CityPlan plan;
  Plane plane;
  std::uint64_t roads_digest;
  RoadIndex roads;
  Grid<Wall> walls;
  LevelIndex levels;
  std::optional<City> other;  // The map of the plan's other segments.
  absl::flat_hash_map<std::string_view, SegmentId> ids;
  std::vector<std::vector<SegmentId>> members;
  mutable std::vector<LazyArea> scene_areas;
  mutable std::vector<LazyArea> tracked_areas;
  mutable std::vector<LazyArea> served_areas;
  mutable std::vector<LazyArea> shown_areas;  // All of a region's scene areas in one.
  mutable std::mutex onlookers_lock;
  mutable std::map<std::pair<RegionId, float>, std::vector<RegionId>> onlookers;
};

City::City(CityPlan plan) {
  check_shapes(plan);
  map_ = std::make_shared<const Indexed>(std::move(plan));
}

City::City(LatLon origin, std::vector<Segment> segments, std::vector<Building> buildings)
    : City(with_regions(
          {.origin = origin, .segments = std::move(segments), .buildings = std::move(buildings)})) {}

City City::with_own_regions(CityPlan plan) { return City(with_regions(std::move(plan))); }

const CityPlan& City::plan() const { return map_->plan; }
const Plane& City::plane() const { return map_->plane; }
std::uint64_t City::roads_digest() const { return map_->roads_digest; }
std::span<const Segment> City::segments() const { return map_->plan.segments; }
const Segment& City::segment(SegmentId id) const { return map_->plan.segments.at(raw(id)); }
std::span<const Building> City::buildings() const { return map_->plan.buildings; }
std::size_t City::region_count() const { return map_->plan.region_count; }
std::span<const SegmentId> City::segments_of(RegionId region) const { return map_->members.at(raw(region)); }

std::optional<SegmentId> City::segment_named(std::string_view name) const {
  const auto found = map_->ids.find(name);
  return found == map_->ids.end() ? std::nullopt : std::optional(found->second);
}

std::optional<SegmentId> City::segment_at(Vec2 place) const { return serving_segment(place, kNoRegion); }

std::optional<SegmentId> City::serving_segment(Vec2 place, RegionId current) const {
  const auto nearest = map_->roads.nearest(place, kOffMapM);
  if (!nearest) return std::nullopt;
  if (current == kNoRegion || nearest->region == current) return nearest->segment;
  // Far from any road, a region tracks nothing past its own edge, so it could not judge a vehicle kept there.
  const float kept_within_m = std::min(nearest->distance_m + kHysteresisM, kTrackingMarginM);
  return map_->roads.nearest(place, kept_within_m, current).value_or(*nearest).segment;
}

const Area& City::scene_area(SegmentId segment) const {
  return map_->area(map_->scene_areas.at(raw(segment)), {&segment, 1}, {kSceneMarginM});
}

const Area& City::tracked_area(RegionId region) const {
  return map_->area(map_->tracked_areas.at(raw(region)), segments_of(region), {kTrackingMarginM});
}

const Area& City::served_area(RegionId region) const {
  LazyArea& lazy = map_->served_areas.at(raw(region));
  std::call_once(lazy.built, [&] {
    constexpr Fringe kFringe{.overlap_m = 0, .hysteresis_m = kHysteresisM, .kept_within_m = kTrackingMarginM};
    lazy.area = territory_of(segments_of(region), kFringe, map_->plan.segments, map_->roads);
    if (map_->other) lazy.area = Area(lazy.area, map_->other->served_area(region));
  });
  return lazy.area;
}

std::vector<RegionId> City::regions_that_see_into(RegionId region, float range_m) const {
  const std::pair key(region, range_m);
  std::unique_lock lock(map_->onlookers_lock);
  if (const auto known = map_->onlookers.find(key); known != map_->onlookers.end()) return known->second;
  lock.unlock();
  std::vector<RegionId> found = find_onlookers(region, range_m);
  lock.lock();
  return map_->onlookers.try_emplace(key, std::move(found)).first->second;
}

// Ground is all of one piece with its lines, so that of another region is within range of the outline, or
// lies inside it with its lines.
std::vector<RegionId> City::find_onlookers(RegionId region, float range_m) const {
  const Area& shown = map_->area(map_->shown_areas.at(raw(region)), segments_of(region), {kSceneMarginM});
  const std::vector<Vec2> outline = shown.outline(kOutlineStepM);
  const float reach_m = range_m + kOutlineStepM;
  std::vector<RegionId> near;
  std::vector<const City*> maps{this};
  if (map_->other) maps.push_back(&*map_->other);
  for (const City* map : maps) {
    for (const Vec2 place : shown.outline(kSearchStepM))
      map->regions_near(place, reach_m + kSearchStepM, near);
    for (const SegmentId own : segments_of(region))
      map->regions_near(segment(own).line.front(), reach_m, near);
  }
  std::ranges::sort(near);
  near.erase(std::unique(near.begin(), near.end()), near.end());
  std::erase_if(near, [&](RegionId other) {
    if (other == region) return true;
    const auto is_within_range = [&, &served = served_area(other)](Vec2 place) {
      return served.comes_within(reach_m, place);
    };
    const auto lies_inside = [&](const City* map) {
      const std::span<const SegmentId> roads = map->segments_of(other);
      return !roads.empty() && shown.contains(map->segment(roads.front()).line.front());
    };
    return std::ranges::none_of(maps, lies_inside) && std::ranges::none_of(outline, is_within_range);
  });
  return near;
}

// A place within r of this one is within d + r of a road, where d is this one's distance from a road. So the
// line that it belongs to is within d + 2r of here.
void City::regions_near(Vec2 place, float radius_m, std::vector<RegionId>& out) const {
  const auto nearest = map_->roads.nearest(place, kOffMapM + radius_m);
  if (!nearest) return;
  const float reach_m = radius_m + std::clamp(nearest->distance_m + radius_m + 1, kTrackingMarginM, kOffMapM);
  const auto first = static_cast<std::ptrdiff_t>(out.size());
  map_->roads.stretches().each_in(Bounds::around(place, reach_m), [&](const Stretch& stretch) {
    if (std::find(out.begin() + first, out.end(), stretch.region) == out.end() &&
        stretch.distance_squared(place) <= reach_m * reach_m) {
      out.push_back(stretch.region);
    }
  });
  std::sort(out.begin() + first, out.end());
}

void City::walls_near(Vec2 place, float radius_m, std::vector<Wall>& out, Levels on) const {
  const auto is_near = [&](const Wall& wall) {
    const Vec2 along = wall.to - wall.from;
    const Vec2 offset = place - wall.from;
    // Its absolute values keep this within 0 and 1 with no branch.
    const float share = dot(offset, along) / (norm_squared(along) + 1e-12F);
    const float clamped = (std::abs(share) - std::abs(share - 1) + 1) / 2;
    return norm_squared(offset - along * clamped) <= radius_m * radius_m && wall.levels.meets(on);
  };
  map_->walls.append_in(Bounds::around(place, radius_m), is_near, out);
}

const LevelIndex& City::levels() const { return map_->levels; }

}  // namespace harborline
