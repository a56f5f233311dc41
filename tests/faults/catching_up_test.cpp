// A member fetches megabytes over a backhaul that has little to spare.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "bench/faults/stories.h"

namespace harborline::faults {
namespace {

void store_evidence(World& world, std::size_t kilobytes_of_a_region) {
  while (world.first_state.size() < kilobytes_of_a_region) {
    Bytes& message = world.first_state[{Table::kOriginal, Town::kEnrolled, world.random()}] = Bytes(1000);
    std::ranges::generate(message, [&] { return world.random(); });
  }
}

class CatchingUp : public testing::TestWithParam<int> {};

TEST_P(CatchingUp, ACopyThatNoCommitNeedsLeavesTheLineToTheVehiclesScenes) {
  static const Town town;
  World world(GetParam(), false);
  store_evidence(world, 500);
  Testbed testbed(world, town, Map::kQuarters, Convoy::kTopSpeedMps);
  narrow_backhaul(testbed);
  Bandwidth& bandwidth = testbed.network.backhaul().bandwidth;
  bandwidth = {.shared = 500e3, .buffer = 300ms};
  Machine& blank = testbed.machines.at(GetParam() % kMachines);
  blank.crash(Machine::Crash::kKill, 2s);
  blank.replace_disk({});
  world.run_for(2s);
  for (Vehicle& vehicle : testbed.vehicles) vehicle.take_outcomes();
  for (world.run_for(1s); testbed.flaw() && world.now() < 90s;) world.run_for(100ms);
  EXPECT_EQ(testbed.flaw(), std::nullopt);
  EXPECT_NO_THROW(testbed.demand_fresh(20));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CatchingUp, testing::Range(0, 5));

// Two machines come back with blank disks. Of the next 15 s, those in which under 90% of the scenes are
// fresh.
int seconds_disturbed_by_two(std::size_t kilobytes_of_a_region, int seed) {
  const Town town;
  World world(seed, false);
  store_evidence(world, kilobytes_of_a_region);
  Testbed testbed(world, town, Map::kQuarters, Convoy::kTopSpeedMps);
  narrow_backhaul(testbed);
  testbed.network.backhaul().bandwidth = {.shared = 290e3, .buffer = 300ms};
  for (const int index : {0, 1}) {
    testbed.machines.at(index).crash(Machine::Crash::kKill, 2s);
    testbed.machines.at(index).replace_disk({});
  }
  world.run_for(2s);
  for (Vehicle& vehicle : testbed.vehicles) vehicle.take_outcomes();
  int disturbed = 0;
  for (int second = 0; second < 15; ++second) {
    world.run_for(1s);
    double fresh = 0;
    double others = 0;
    for (Vehicle& vehicle : testbed.vehicles) {
      const Vehicle::Outcomes outcomes = vehicle.take_outcomes();
      fresh += outcomes.fresh;
      others += outcomes.degraded + outcomes.missed;
    }
    disturbed += fresh < 9 * others ? 1 : 0;
  }
  return disturbed;
}

// Expected to fail: SA9. Each node paces itself alone.
TEST(TwoCatchingUp, LeaveTheLineToTheScenesToo) {
  int with_nothing_to_fetch = 0;
  int disturbed = 0;
  for (const int seed : {0, 1, 2}) {
    with_nothing_to_fetch += seconds_disturbed_by_two(0, seed);
    disturbed += seconds_disturbed_by_two(300, seed);
  }
  ASSERT_LE(with_nothing_to_fetch, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(disturbed, 3), "disturbed");
}

}  // namespace
}  // namespace harborline::faults
