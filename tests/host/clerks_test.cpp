// A crowd's work spreads over the node's cores.
#include <gtest/gtest.h>

#include "tests/host/busy_node.h"

namespace harborline::host {
namespace {

constexpr std::size_t kPartiesAtCapacity = BusyNode::kCapacity / BusyNode::kParty;

int fewest_fresh(const BusyNode& node) {
  return std::ranges::min_element(node.cars, {}, &BusyNode::Car::fresh)->fresh;
}

TEST(Clerks, ARegionOfTwiceACoresCapacityIsServedAndJudgedInFull) {
  BusyNode node(4);
  node.add_parties(RegionId{0}, 2 * kPartiesAtCapacity);
  node.run(6s);
  EXPECT_EQ(node.counters().clerks, 3);
  // One at each engine, of each kind.
  for (std::size_t party = 0; party < 8; ++party)
    node.cars[party * BusyNode::kParty].lie = party < 4 ? BusyNode::Lie::kHides : BusyNode::Lie::kInvents;
  const std::uint64_t unjudged = node.counters().regions.unjudged_reports;
  node.uses_threads = true;
  node.run(200ms);
  node.uses_threads = false;
  node.measure(2800ms);
  EXPECT_EQ(node.counters().regions.unjudged_reports, unjudged);
  EXPECT_GE(fewest_fresh(node), 27);
  for (const BusyNode::Car& car : node.cars) {
    EXPECT_EQ(car.flagged.has_value(), car.lie != BusyNode::Lie::kNone) << car.index;
    EXPECT_EQ(car.truncated, 0) << car.index;
  }
}

TEST(Clerks, GoWhenTheCrowdDoesAndCostNobodyAScene) {
  BusyNode node(2);
  node.add_parties(RegionId{0}, kPartiesAtCapacity * 3 / 4);
  node.run(4s);
  EXPECT_EQ(node.counters().clerks, 1);
  for (BusyNode::Car& car : node.cars) car.silent = car.index >= BusyNode::kParty;
  node.run(10s);
  node.cars[1].lie = BusyNode::Lie::kHides;
  EXPECT_EQ(node.counters().clerks, 1);
  node.measure(3s);
  EXPECT_EQ(node.counters().clerks, 0);
  for (std::size_t car = 0; car < BusyNode::kParty; ++car) {
    EXPECT_GE(node.cars[car].whole, 29);
    EXPECT_EQ(node.cars[car].flagged.has_value(), car == 1);
  }
}

TEST(Clerks, AreNotTakenOnWithNoCoreToSpare) {
  BusyNode node(1);
  node.add_parties(RegionId{0}, kPartiesAtCapacity * 3 / 4);
  node.run(3s);
  EXPECT_GT(node.counters().load, 0.7F);
  EXPECT_EQ(node.counters().clerks, 0);
}

TEST(SpareCores, ALaneThatIsBehindJudgesItsRegionsSideBySide) {
  BusyNode node(4);
  for (std::uint16_t region = 0; region < 3; ++region)
    node.add_parties(RegionId{region}, kPartiesAtCapacity / 2);
  node.run(3s);
  node.measure(2s);
  EXPECT_EQ(node.counters().clerks, 0);
  EXPECT_GE(fewest_fresh(node), 19);
}

}  // namespace
}  // namespace harborline::host
