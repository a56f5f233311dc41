#include <gtest/gtest.h>

#include "base/contains.h"
#include "tests/faults/long_road.h"

namespace harborline::faults {
namespace {

TEST(DeadRegion, CarsThatLeaveItAreServedThoughEveryNodeInTheirReachHasAReplicaOfIt) {
  constexpr int kNodes = 6;
  LongRoad road(kNodes);
  const auto members_of = [&](int region) { return road.cluster->members_of(static_cast<RegionId>(region)); };
  const auto living_members = [&](int region) {
    return std::ranges::count_if(members_of(region),
                                 [&](NodeId node) { return road.nodes[raw(node)].alive; });
  };
  road.every_node_is_a_seed = true;
  for (int car = 0; car < 40; ++car) road.add_car(0);
  road.world.run_for(2s);
  for (std::size_t place = 0; place < cluster::kActivePerRegion; ++place)
    road.preferred_node(0, place).alive = false;
  for (LongRoad::Node& node : road.nodes)
    node.out_of_range = !contains(members_of(0), static_cast<NodeId>(node.number()));
  road.world.run_for(10s);

  int served = 1;
  while (served < kNodes && living_members(served) < 3) ++served;
  ASSERT_LT(served, kNodes);
  for (LongRoad::Car& car : road.cars) {
    car.region = served;
    car.fresh = 0;
  }
  road.world.run_for(6s);
  for (const LongRoad::Car& car : road.cars) EXPECT_GT(car.fresh, 10);
}

}  // namespace
}  // namespace harborline::faults
