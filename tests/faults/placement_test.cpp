// Leadership follows load.
#include <gtest/gtest.h>

#include "tests/faults/long_road.h"

namespace harborline::faults {
namespace {

constexpr int kRegions = 16;
constexpr int kCrowd = 24;

class PlacementByLoad : public testing::Test {
 protected:
  PlacementByLoad() {
    road_.world.crowd_limit = 20;
    for (int region = 0; region < kRegions; ++region) road_.add_car(region);
  }

  void gather(int region) {
    for (int car = 0; car < kCrowd; ++car) crowd_.push_back(&road_.add_car(region));
  }
  int leader_of(int region) const {
    for (const LongRoad::Node& node : road_.nodes) {
      if (node.host().registers().leading(static_cast<RegionId>(region))) return node.number();
    }
    return -1;
  }
  // How many other regions are led by the crowd's leader and its heirs.
  int led_beside(int crowded) const {
    const auto route =
        road_.nodes.at(leader_of(crowded)).host().registers().route(static_cast<RegionId>(crowded));
    const Route active = host::without_standbys(route.value());
    int count = 0;
    for (int region = 0; region < kRegions; ++region)
      count +=
          region != crowded ? std::ranges::count(active.members, static_cast<NodeId>(leader_of(region))) : 0;
    return count;
  }
  std::uint64_t takeovers() const {
    std::uint64_t count = 0;
    for (const LongRoad::Node& node : road_.nodes) count += node.host().counters().takeovers;
    return count;
  }
  int missed() const {
    int count = 0;
    for (const LongRoad::Car& car : road_.cars) count += car.missed + car.degraded;
    return count;
  }

  LongRoad road_{kRegions};
  std::vector<LongRoad::Car*> crowd_;
};

TEST_F(PlacementByLoad, ACrowdsReplicasLeadNothingElseAndThenNothingMoves) {
  road_.world.run_for(1s);
  EXPECT_EQ(led_beside(5), 2);
  gather(5);
  road_.world.run_for(7s);
  EXPECT_EQ(led_beside(5), 0);
  const std::uint64_t before = takeovers();
  road_.world.run_for(30s);
  EXPECT_EQ(takeovers(), before);
  EXPECT_EQ(missed(), 0);
}

TEST_F(PlacementByLoad, ACrowdIsHandedBackOnlyOnceItHasDispersed) {
  gather(5);
  road_.world.run_for(7s);
  LongRoad::Node& own_leader = road_.preferred_node(5, 0);
  own_leader.alive = false;
  road_.world.run_for(1s);
  own_leader.revive();
  road_.world.run_for(20s);
  EXPECT_EQ(leader_of(5), road_.preferred_node(5, 1).number());
  for (int car = 0; car < kCrowd; ++car) crowd_[car]->region = car % kRegions;
  road_.world.run_for(30s);
  EXPECT_EQ(leader_of(5), own_leader.number());
}

TEST_F(PlacementByLoad, ACrowdThatCrossesTheCityIsFollowedAndLeavesAllAsItWas) {
  gather(3);
  const std::uint64_t before = takeovers();
  for (int region = 3; region < 9; ++region) {
    for (LongRoad::Car* car : crowd_) car->region = region;
    road_.world.run_for(20s);
    EXPECT_EQ(led_beside(region), 0) << region;
  }
  for (int car = 0; car < kCrowd; ++car) crowd_[car]->region = car % kRegions;
  road_.world.run_for(30s);
  for (int region = 0; region < kRegions; ++region)
    EXPECT_EQ(leader_of(region), road_.preferred_node(region, 0).number()) << region;
  // A crowd has five nodes, and each may give up one region and take it back.
  EXPECT_LE(takeovers() - before, 6 * 5 * 2);
  EXPECT_EQ(missed(), 0);
}

}  // namespace
}  // namespace harborline::faults
