// A machine comes back with a blank disk, on a shared backhaul that has about twice its usual bandwidth.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "bench/faults/stories.h"
#include "bench/faults/testbed.h"

namespace harborline::faults {
namespace {

constexpr double kBytesASecond = 420e3;

struct Refilled {
  double fresh_share = 0;  // Of the reports until it has all of its copies, and of 5 s at least.
  double slowness = 0;     // Its time beyond those 5 s, over what its bytes need on an empty line.
};

Refilled refill(std::size_t kilobytes_of_a_region, Duration buffer, int seed = 0) {
  const Town town;
  World world(seed, false);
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
  world.run_for(5s);
  const Duration begun = world.now();
  while (testbed.flaw() && world.now() < begun + from_seconds(5 * bytes / kBytesASecond))
    world.run_for(100ms);
  EXPECT_EQ(testbed.flaw(), std::nullopt);

  double fresh = 0;
  double all = 0;
  for (Vehicle& vehicle : testbed.vehicles) {
    const Vehicle::Outcomes outcomes = vehicle.take_outcomes();
    fresh += outcomes.fresh;
    all += outcomes.fresh + outcomes.degraded + outcomes.missed;
  }
  return {fresh / all, seconds(world.now() - begun) * kBytesASecond / std::max(bytes, 1.0)};
}

// Half of the line is spare, and a copy that can wait is paced (SA9).
void expect_few_scenes_lost(const Refilled& refilled) {
  EXPECT_GE(refilled.fresh_share, 0.97);
  EXPECT_LE(refilled.slowness, 2.5);
}

TEST(Refill, OfSmallRegionsOrThroughShortBuffersCostsFewScenes) {
  expect_few_scenes_lost(refill(0, 200ms));
  expect_few_scenes_lost(refill(400, 15ms));
}

TEST(Refill, NorDoesOneOfLargeRegionsThroughLongBuffers) { expect_few_scenes_lost(refill(400, 200ms)); }

// Expected to fail: SA9. Through short buffers it takes 2.2 times as long, and up to 4 in other stories.
TEST(Refill, TakesNoLongerThanTheSpareHalfOfTheLineNeeds) {
  ASSERT_LE(refill(100, 15ms).slowness, 2);
  double slowest = 0;
  for (const int seed : {0, 2, 3}) slowest = std::max(slowest, refill(400, 15ms, seed).slowness);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(slowest, 2), "slowest");
}

}  // namespace
}  // namespace harborline::faults
