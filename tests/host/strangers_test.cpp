#include <gtest/gtest.h>

#include "tests/host/busy_node.h"

namespace harborline::host {
namespace {

TEST(Strangers, TheyGetOnlyTheTimeThatVehiclesLeave) {
  BusyNode node;
  constexpr std::size_t kParties = BusyNode::kCapacity / BusyNode::kParty;
  node.add_parties(RegionId{0}, kParties * 8 / 10);
  const std::size_t vehicles = node.cars.size();
  node.run(4s);
  // As many again, which is within their own limits.
  node.add_parties(RegionId{0}, kParties * 8 / 10, false);
  node.measure(5s);
  int fresh = 0;
  int truncated = 0;
  int strangers_served = 0;
  for (const BusyNode::Car& car : node.cars) {
    (car.index < vehicles ? fresh : strangers_served) += car.fresh;
    truncated += car.truncated;
  }
  EXPECT_GE(fresh, 49 * vehicles);
  EXPECT_EQ(truncated, 0);
  EXPECT_GT(strangers_served, 1000);
}

}  // namespace
}  // namespace harborline::host
