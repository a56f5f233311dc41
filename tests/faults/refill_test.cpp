// A machine comes back with a blank disk, on a shared backhaul that has about twice its usual bandwidth.
#include <gtest/gtest.h>

#include "bench/faults/stories.h"
#include "bench/faults/testbed.h"

namespace harborline::faults {
namespace {

constexpr double kBytesASecond = 420e3;

// Of the reports until it has all of its copies, and of 5 s at least.
double fresh_share_in_a_refill(std::size_t kilobytes_of_a_region, Duration buffer) {
  const Town town;
  World world(0, false);
  while (world.first_state.size() < kilobytes_of_a_region) {
    Bytes message(1000);
    std::ranges::generate(message, [&] { return world.random(); });
    world.first_state[{Table::kOriginal, Town::kEnrolled, world.random()}] = std::move(message);
  }
  Testbed testbed(world, town, Map::kQuarters, 0);
  world.run_for(4s);
  Bandwidth& bandwidth = testbed.network.backhaul().bandwidth;
  bandwidth.shared = kBytesASecond;
  bandwidth.buffer = buffer;
  Machine& machine = testbed.machines.front();
  machine.crash(Machine::Crash::kPowerLoss, std::nullopt);
  machine.replace_disk({});
  world.run_for(2s);
  machine.start();
  for (Vehicle& vehicle : testbed.vehicles) vehicle.take_outcomes();

  const auto bytes = static_cast<double>(1000 * kilobytes_of_a_region * testbed.ledger.region_count());
  // Half of the line is spare, and a copy that can wait is paced (SA9).
  const Duration due = world.now() + 5s + from_seconds(2.5 * bytes / kBytesASecond);
  world.run_for(5s);
  while (testbed.flaw() && world.now() < due) world.run_for(100ms);
  EXPECT_EQ(testbed.flaw(), std::nullopt);

  double fresh = 0;
  double all = 0;
  for (Vehicle& vehicle : testbed.vehicles) {
    const Vehicle::Outcomes outcomes = vehicle.take_outcomes();
    fresh += outcomes.fresh;
    all += outcomes.fresh + outcomes.degraded + outcomes.missed;
  }
  return fresh / all;
}

TEST(Refill, OfSmallRegionsOrThroughShortBuffersCostsFewScenes) {
  EXPECT_GE(fresh_share_in_a_refill(0, 200ms), 0.97);
  EXPECT_GE(fresh_share_in_a_refill(400, 15ms), 0.97);
}

TEST(Refill, NorDoesOneOfLargeRegionsThroughLongBuffers) {
  EXPECT_GE(fresh_share_in_a_refill(400, 200ms), 0.97);
}

}  // namespace
}  // namespace harborline::faults
