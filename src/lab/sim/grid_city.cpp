#include "sim/grid_city.h"

#include <fmt/format.h>

#include "city/regions.h"
#include "city/shapes.h"
#include "sim/drivers.h"
#include "sim/kerbside.h"
#include "sim/yard.h"

namespace harborline::sim {
namespace {

constexpr float kBuildingDepthM = 15;
constexpr int kWarmUpSteps = 1200;  // More than one cycle of the signals.

void add_segments(const StreetPlan& plan, const std::string& prefix, std::vector<Segment>& segments) {
  for (int index = 0; index < std::ssize(plan.streets); ++index) {
    const Street& street = plan.streets[index];
    const std::string name = street.axis == Axis::kEastWest
                                 ? fmt::format("quay{}", index + 1)
                                 : fmt::format("avenue{}", index + 1 - plan.grid.rows);
    const std::vector<float> cuts_m = plan.cuts_m(street);
    for (std::size_t piece = 1; piece < cuts_m.size(); ++piece) {
      segments.push_back({fmt::format("{}{}-{}", prefix, name, piece),
                          {street.at(cuts_m[piece - 1]), street.at(cuts_m[piece])}});
    }
  }
}

// The segments that meet at the hot spot are one region, which is the hardest case for its leader, and so may
// be those at each other junction. The rest are cut along each street, into as many regions as the district's
// length calls for.
void group_round_hot_spot(const StreetPlan& plan, std::span<Segment> segments, std::uint16_t& region_count) {
  const RegionId hot_region{region_count};
  std::vector<Vec2> centres{plan.junctions[plan.middle_junction].centre};
  for (const auto& junction : plan.junctions) {
    if (plan.grid.whole_junctions && junction.centre != centres.front()) centres.push_back(junction.centre);
  }
  std::vector<std::vector<Segment*>> runs;
  long segments_left = 0;
  for (Segment& segment : segments) {
    const auto met = std::ranges::find_if(centres, [&](Vec2 centre) {
      return norm(centre - nearest_between(segment.line.front(), segment.line.back(), centre)) < 1;
    });
    segment.region = static_cast<RegionId>(region_count + (met - centres.begin()));
    if (met != centres.end()) continue;
    if (runs.empty() || runs.back().back()->line.back() != segment.line.front()) runs.emplace_back();
    runs.back().push_back(&segment);
    ++segments_left;
  }
  region_count += centres.size();
  const float length_m = 2 * plan.grid.spacing_m * static_cast<float>(plan.junctions.size());
  const float region_m = plan.grid.region_m > 0 ? plan.grid.region_m : kRegionLengthM;
  long regions_left = std::lround(length_m / region_m) - std::ssize(centres);
  for (const std::vector<Segment*>& run : runs) {
    const long size = std::ssize(run);
    const long regions = std::clamp(regions_left * size / std::max(segments_left, size), 1L, size);
    for (long index = 0; index < size; ++index) {
      run[index]->region = static_cast<RegionId>(region_count + index * regions / size);
    }
    region_count += regions;
    regions_left -= regions;
    segments_left -= size;
  }
  if (!plan.grid.whole_junctions) return;
  std::vector<Segment*> others;
  for (Segment& segment : segments) {
    if (segment.region != hot_region) others.push_back(&segment);
  }
  renumber_regions(others);
}

// One side of a street between two places along it.
void line_frontage(const StreetPlan& plan, const Street& street, float side, float from_m, float to_m,
                   Random& random, std::vector<Building>& buildings) {
  while (to_m - from_m > 8) {
    const float end_m = std::min(to_m, from_m + random.uniform(25, 70));
    const float front_m = side * (plan.section.frontage_m() + random.uniform(0, 2));
    const float back_m = side * (plan.section.frontage_m() + kBuildingDepthM);
    if (random.chance(plan.grid.built_share)) {
      buildings.push_back({{{street.at(from_m, front_m), street.at(end_m, front_m), street.at(end_m, back_m),
                             street.at(from_m, back_m)}}});
    }
    from_m = end_m + random.uniform(1, 6);
  }
}

void add_buildings(const StreetPlan& plan, Random random, std::vector<Building>& buildings) {
  for (const Street& street : plan.streets) {
    // The corner plots belong to the east-west streets.
    const float corner_m =
        plan.section.frontage_m() + (street.axis == Axis::kEastWest ? 0 : kBuildingDepthM + 1);
    for (std::size_t block = 0; block <= street.junctions.size(); ++block) {
      const float from_m = block == 0 ? 0 : plan.junction_along_m(block - 1) + corner_m;
      const float to_m = std::min(street.length_m, plan.junction_along_m(block) - corner_m);
      for (const float side : {-1.0F, 1.0F})
        line_frontage(plan, street, side, from_m, to_m, random, buildings);
    }
  }
}

// The service's own rule cuts it into regions, which come first.
void add_yard(const YardPlan& yard, CityPlan& city) {
  std::vector<Segment> segments = yard.segments();
  const std::uint16_t regions = assign_regions(segments);
  for (Segment& street : city.segments) street.region = static_cast<RegionId>(raw(street.region) + regions);
  city.region_count += regions;
  city.segments.insert(city.segments.begin(), segments.begin(), segments.end());
}

class GridTraffic final : public Traffic {
 public:
  GridTraffic(const Scenario& scenario, const City& city, StreetPlan plan, std::uint64_t seed)
      : plan_(std::move(plan)),
        drivers_(plan_, scenario, 0, Random(seed, Stream::kDrivers)),
        kerbside_(plan_, city, scenario, scenario.traffic.connected + scenario.traffic.unconnected,
                  Random(seed, Stream::kKerbside)) {
    if (scenario.yard)
      yard_.emplace(YardPlan(*scenario.yard, plan_), kerbside_.next_id(), Random(seed, Stream::kYard));
    while (steps_ < kWarmUpSteps) step();
  }

  bool advance(std::vector<Body>& bodies) override {
    step();
    bodies.clear();
    drivers_.append_bodies(bodies);
    kerbside_.append_bodies(bodies);
    if (yard_) yard_->append_bodies(bodies);
    return true;
  }

 private:
  void step() {
    const double time_s = seconds(kTruthStep * ++steps_);
    drivers_.advance(time_s);
    kerbside_.advance(time_s);
    if (yard_) yard_->advance();
  }

  StreetPlan plan_;
  Drivers drivers_;
  Kerbside kerbside_;
  std::optional<Yard> yard_;
  std::int64_t steps_ = 0;
};

}  // namespace

City grid_city(const Scenario& scenario) {
  const GridSpec& grid = scenario.grid;
  CityPlan city{.origin = grid.origin};
  for (int district = 0; district < grid.districts; ++district) {
    const StreetPlan plan(grid, {}, district, 0);
    const std::size_t first = city.segments.size();
    add_segments(plan, grid.districts > 1 ? fmt::format("d{}-", district + 1) : "", city.segments);
    add_buildings(plan, Random(0, Stream::kBuildings, district), city.buildings);
    if (scenario.draws_regions())
      group_round_hot_spot(plan, std::span(city.segments).subspan(first), city.region_count);
  }
  if (!scenario.draws_regions()) city.region_count = assign_regions(city.segments);
  if (scenario.yard) add_yard(YardPlan(*scenario.yard, StreetPlan(grid, {}, 0, 0)), city);
  return City(std::move(city));
}

bool has_streets_of(const City& city, const GridSpec& grid) {
  const auto is_road_end = [&](Vec2 place) {
    const auto segment = city.segment_at(place);
    return segment && std::ranges::any_of(city.segment(*segment).line,
                                          [&](Vec2 point) { return norm(point - place) < 1; });
  };
  for (int district = 0; district < grid.districts; ++district) {
    for (const Street& street : StreetPlan(grid, city.plane().to_plane(grid.origin), district, 0).streets) {
      if (!is_road_end(street.start) || !is_road_end(street.at(street.length_m))) return false;
    }
  }
  return true;
}

std::unique_ptr<Traffic> grid_traffic(const Scenario& scenario, const City& city, const StreetPlan& plan,
                                      std::uint64_t seed) {
  return std::make_unique<GridTraffic>(scenario, city, plan, seed);
}

}  // namespace harborline::sim
