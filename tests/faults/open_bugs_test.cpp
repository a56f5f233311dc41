// Bugs of the README's known issues. Each test passes only for as long as its inner check fails.
#include <gtest/gtest-spi.h>

#include "bench/faults/stories.h"
#include "bench/faults/testbed.h"

namespace harborline::faults {
namespace {

// Every node stops twice, and the uplink is slow in between. Gives the rule that this broke, if any.
std::string breach_in_two_restarts(std::uint64_t seed, const Town& town) try {
  World world(seed, false);
  Testbed testbed(world, town, Map::kPickets, Convoy::kTopSpeedMps);
  world.run_for(400ms);
  for (Machine& machine : testbed.machines) machine.crash(Machine::Crash::kPowerLoss, 20ms);
  testbed.network.weather.uplink_delay = world.between(400ms, 450ms);
  world.run_for(world.between(500ms, 850ms));
  testbed.network.weather.uplink_delay = {};
  const Duration outage = world.between(5ms, 30ms);
  for (Machine& machine : testbed.machines) machine.crash(Machine::Crash::kKill, outage);
  world.run_for(600ms);
  check_times_and_places(testbed.referee, true);
  return "";
} catch (const Breach& breach) {
  return breach.what();
}

// Any change to the service makes each seed another run, so this looks on until one breaks the rule.
bool is_ever_broken(std::string_view rule) {
  const Town town;
  for (std::uint64_t seed = 400; seed < 4000; ++seed) {
    if (breach_in_two_restarts(seed, town).starts_with(rule)) return true;
  }
  return false;
}

// G8.
TEST(OpenBugs, ATruckIsInItsPlaceAfterRestartsBehindASlowUplink) {
  const bool is_misplaced = is_ever_broken("places:");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_misplaced), "is_misplaced");
}

// G8.
TEST(OpenBugs, ABeliefOutlastsRestartsBehindASlowUplink) {
  const bool is_lost = is_ever_broken("no lost belief:");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_lost), "is_lost");
}

}  // namespace
}  // namespace harborline::faults
