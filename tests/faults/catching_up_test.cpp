// A member fetches megabytes over a backhaul that has little to spare.
#include <gtest/gtest.h>

#include "bench/faults/stories.h"

namespace harborline::faults {
namespace {

class CatchingUp : public testing::TestWithParam<int> {};

TEST_P(CatchingUp, ACopyThatNoCommitNeedsLeavesTheLineToTheVehiclesScenes) {
  static const Town town;
  World world(GetParam(), false);
  while (world.first_state.size() < 500) {
    Bytes& message = world.first_state[{Table::kOriginal, Town::kEnrolled, world.random()}] = Bytes(1000);
    std::ranges::generate(message, [&] { return world.random(); });
  }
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

}  // namespace
}  // namespace harborline::faults
