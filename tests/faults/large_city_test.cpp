// What only a city of many nodes shows: most are strangers to any one region.
#include <gtest/gtest.h>

#include "tests/faults/long_road.h"

namespace harborline::faults {
namespace {

constexpr int kNodes = 40;
constexpr int kRegion = 20;

std::size_t median_links(const LongRoad& road) {
  std::vector<std::size_t> links;
  links.reserve(road.nodes.size());
  for (const LongRoad::Node& node : road.nodes) links.push_back(node.links.size());
  std::ranges::sort(links);
  return links[links.size() / 2];
}

// The median node's, by the time that every car is served.
std::size_t links_after_a_start(int nodes, int cars_a_region, Duration dial) {
  LongRoad road(nodes);
  road.dial = dial;
  for (int car = 0; car < nodes * cars_a_region; ++car) road.add_car(car % nodes);
  road.world.run_for(dial + 1s);
  for (const LongRoad::Car& car : road.cars) EXPECT_GT(car.fresh, 0);
  return median_links(road);
}

// A node needs about 35 links here: to its regions' members, their neighbours and its cars' homes.
TEST(LargeCity, ASlowNetworkDoesNotMakeEveryNodeDialEveryOther) {
  EXPECT_LT(links_after_a_start(120, 6, 2s), 55);
}

TEST(LargeCity, LinksDoNotGrowWithTheCity) {
  EXPECT_LT(links_after_a_start(240, 3, 2s), links_after_a_start(120, 3, 2s) + 6);
}

TEST(LargeCity, AnHeirDialsNoHome) {
  LongRoad road(120);
  for (int car = 0; car < 100; ++car) road.add_car(kRegion);
  road.world.run_for(5s);
  const LongRoad::Node& heir = road.preferred_node(kRegion, 1);
  const std::size_t before = heir.links.size();
  road.dial = 500ms;
  road.preferred_node(kRegion, 0).alive = false;
  road.world.run_for(5s);
  EXPECT_LE(heir.links.size(), before + 6) << "the members of the two regions beside it";
  for (LongRoad::Car& car : road.cars) car.fresh = 0;
  road.world.run_for(1s);
  for (const LongRoad::Car& car : road.cars) EXPECT_GE(car.fresh, 9);
}

TEST(LargeCity, ATakeoverNeedsNoPathThatHasNeverBeenUsed) {
  LongRoad road(kNodes);
  LongRoad::Node& heir = road.preferred_node(kRegion, 1);
  LongRoad::Node& third = road.preferred_node(kRegion, 2);
  heir.links.erase(third.number());
  third.links.erase(heir.number());
  road.add_car(kRegion);
  road.world.run_for(11s);
  EXPECT_TRUE(heir.links.contains(third.number()));
  EXPECT_GT(heir.datagrams_sent, 0);
  EXPECT_GT(third.datagrams_sent, 0);
}

TEST(LargeCity, ACarThatKnowsOnlyItsSeedsMissesNoReport) {
  LongRoad road(kNodes);
  for (int region = 0; region < kNodes; ++region) road.add_car(region);
  road.world.run_for(2s);
  for (const LongRoad::Car& car : road.cars) {
    EXPECT_EQ(car.missed + car.degraded, 0);
    EXPECT_GE(car.fresh, 19);
  }
}

TEST(LargeCity, ACarFindsARegionThatHasLeftAllItsMembersForItsSpares) {
  LongRoad road(kNodes);
  for (std::size_t place = 0; place < cluster::kActivePerRegion; ++place) {
    road.preferred_node(kRegion, place).alive = false;
    road.world.run_for(45s);
  }
  const LongRoad::Car& car = road.add_car(kRegion);
  road.world.run_for(3s);
  EXPECT_GE(car.fresh, 26);
}

// The regions stay where they are, though the cluster file prefers none of the nodes that hold some of them.
TEST(LargeCity, NodesThatAreListedAndNotRunningHideNoRegion) {
  LongRoad road(kNodes, 1, kNodes / 2);
  road.list_nodes(200);
  for (int car = 0; car < 3 * kNodes; ++car) road.add_car(car / 2);
  road.world.run_for(20s);
  const auto unweighed = [&] {
    std::uint64_t reports = 0;
    for (const LongRoad::Node& node : road.nodes)
      reports += node.host().counters().regions.null_trust_reports;
    return reports;
  };
  const std::uint64_t before = unweighed();
  for (LongRoad::Car& car : road.cars) car.fresh = 0;
  road.world.run_for(2s);
  EXPECT_EQ(unweighed(), before);
  for (const LongRoad::Car& car : road.cars) EXPECT_GE(car.fresh, 19) << "in region " << car.region;
}

TEST(LargeCity, ACarThatDrivesOutOfADeadRegionIsServedByTheNext) {
  LongRoad road(kNodes);
  LongRoad::Car& car = road.add_car(kRegion);
  road.world.run_for(2s);
  for (std::size_t place = 0; place < cluster::kActivePerRegion; ++place)
    road.preferred_node(kRegion, place).alive = false;
  road.world.run_for(10s);
  car.fresh = 0;
  car.region += 2;
  road.world.run_for(5s);
  EXPECT_GT(car.fresh, 25);
}

TEST(LargeCity, SeedsDoNotDrawCarsAwayFromARegionThatWaitsForItsQuorum) {
  LongRoad road(kNodes);
  for (int car = 0; car < 10; ++car) road.add_car(kRegion);
  road.world.run_for(3s);
  for (const std::size_t place : {0, 1, 3, 4}) road.preferred_node(kRegion, place).alive = false;
  road.world.run_for(2s);
  for (LongRoad::Car& car : road.cars) car.fresh = car.degraded = 0;
  road.world.run_for(4500ms);
  for (const LongRoad::Car& car : road.cars) EXPECT_EQ(car.fresh + car.degraded, 0);
  for (const std::size_t place : {3, 4}) road.preferred_node(kRegion, place).revive();
  road.world.run_for(2s);
  for (LongRoad::Car& car : road.cars) car.fresh = 0;
  road.world.run_for(4500ms);
  for (const LongRoad::Car& car : road.cars) EXPECT_GE(car.fresh, 44);
}

}  // namespace
}  // namespace harborline::faults
