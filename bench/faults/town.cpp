#include "bench/faults/town.h"

#include <fmt/format.h>

#include "bench/faults/network.h"

namespace harborline::faults {
namespace {

constexpr LatLon kOrigin{53.54, 9.97};
constexpr int kRingPoints = 24;

wire::Seed seed_of(std::uint8_t kind, int index) { return {0, kind, static_cast<std::uint8_t>(index)}; }

std::shared_ptr<const City> ring_road(int segments, std::uint16_t regions) {
  CityPlan plan{.origin = kOrigin, .region_count = regions};
  const int points = kRingPoints / segments;
  for (int index = 0; index < segments; ++index) {
    Segment segment{.name = fmt::format("ring-{}", index), .region = static_cast<RegionId>(index % regions)};
    for (int point = index * points; point <= (index + 1) * points; ++point)
      segment.line.push_back(direction_of(360.0F * point / kRingPoints) * kRingRadiusM);
    plan.segments.push_back(std::move(segment));
  }
  return std::make_shared<const City>(std::move(plan));
}

}  // namespace

wire::SecretKey Town::machine_key(int machine) { return {seed_of('n', machine)}; }

wire::SigningKey Town::authority() { return wire::SigningKey(seed_of('a', 0)); }

void Town::draw_areas() const {
  for (const auto& cluster : clusters_) {
    const City& city = *cluster->city;
    for (std::size_t index = 0; index < city.segments().size(); ++index)
      city.scene_area(static_cast<SegmentId>(index));
    for (std::size_t index = 0; index < city.region_count(); ++index) {
      city.tracked_area(static_cast<RegionId>(index));
      city.regions_that_see_into(static_cast<RegionId>(index), kRingRadiusM);
    }
  }
}

Town::Town(int zones, int machines) {
  if (machines == 0) machines = zones > 0 ? 3 * zones : kMachines;
  const wire::SigningKey authority = Town::authority();
  cluster::Cluster cluster{.authority = authority.public_key(), .operators = {{"operator", {1}}}};
  for (int machine = 0; machine < machines; ++machine) {
    cluster.nodes.push_back({static_cast<NodeId>(machine), fmt::format("n{}", machine), endpoint_of(machine),
                             machine_key(machine).public_key()});
    if (zones > 0) cluster.nodes.back().zone = fmt::format("z{}", machine % zones);
  }
  for (const auto& city : {ring_road(4, 4), ring_road(kRingPoints, 3), ring_road(4, 1)}) {
    auto placed = std::make_shared<cluster::Cluster>(cluster);
    placed->city = city;
    placed->place_regions();
    clusters_.push_back(std::move(placed));
  }

  for (int index = 0; index < 2 * kEnrolled; ++index) {
    const int vehicle = index % kEnrolled;
    std::vector<wire::Contact> seeds;
    seeds.reserve(cluster::kActivePerRegion);
    for (std::size_t seed = 0; seed < cluster::kActivePerRegion; ++seed)
      seeds.push_back(cluster.nodes[(vehicle + seed) % machines].contact());
    // Small ids read well in a trace, and spread the homes evenly.
    Identity identity{static_cast<VehicleId>(vehicle), static_cast<GroupId>(vehicle)};
    identity.thinned = index >= kEnrolled;
    credentials_.push_back(
        wire::make_credentials(authority, identity, {seed_of('v', vehicle)}, std::move(seeds)));
  }
}

}  // namespace harborline::faults
