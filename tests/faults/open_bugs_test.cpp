// Bugs of the README's known issues. Each test passes only for as long as its inner check fails.
#include <gtest/gtest-spi.h>

#include "bench/faults/nemesis.h"

namespace harborline::faults {
namespace {

// Every node stops twice, the first time for as long as the uplink then delays reports. Gives the rule that
// this broke, if any.
std::string breach_in_two_long_restarts(std::uint64_t seed, const Town& town) try {
  World world(seed, false);
  Testbed testbed(world, town, Map::kPickets, Convoy::kTopSpeedMps);
  world.run_for(world.between(600ms, 700ms));
  for (Machine& machine : testbed.machines) machine.crash(Machine::Crash::kKill, 400ms);
  testbed.network.weather.uplink_delay = world.between(400ms, 450ms);
  world.run_for(world.between(500ms, 850ms));
  testbed.network.weather.uplink_delay = {};
  const Duration outage = world.between(5ms, 30ms);
  for (Machine& machine : testbed.machines) machine.crash(Machine::Crash::kKill, outage);
  world.run_for(600ms);
  return "";
} catch (const Breach& breach) {
  return breach.what();
}

// G8.
TEST(OpenBugs, ABeliefOutlastsLongRestartsBehindASlowUplink) {
  const Town town;
  bool is_lost = false;
  for (std::uint64_t seed = 0; seed < 2000 && !is_lost; ++seed)
    is_lost = breach_in_two_long_restarts(seed, town).starts_with("no lost belief:");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_lost), "is_lost");
}

// G12. Any change to the service makes each seed another run, so this looks on until a catch is late.
TEST(OpenBugs, ALiarThatLosesItsLeaderEverySecondIsCaughtWithinThreeSeconds) {
  const Town town;
  bool is_late = false;
  for (std::uint64_t seed = 0; seed < 400 && !is_late; ++seed) {
    World world(seed, false);
    Testbed testbed(world, town, Map::kQuarters, Convoy::kTopSpeedMps);
    Nemesis nemesis(testbed);
    const Duration deadline = testbed.convoy.lie_begins() + 3s;
    world.run_for(world.between(Duration{}, 1s));
    nemesis.hunt(deadline);
    world.run_for(deadline - world.now());
    is_late = !testbed.referee.caught_at();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_late), "is_late");
}

}  // namespace
}  // namespace harborline::faults
