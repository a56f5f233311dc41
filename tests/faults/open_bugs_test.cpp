// Bugs of the known issues. Each test passes only for as long as its inner check fails.
#include <gtest/gtest-spi.h>

#include "bench/faults/nemesis.h"
#include "bench/faults/stories.h"

namespace harborline::faults {
namespace {

// Whether the liar is caught within 3 s. In any case, it must be soon after the leaders stop failing.
bool is_caught_in_time(const Town& town, std::uint64_t seed) {
  World world(seed, false);
  Testbed testbed(world, town, Map::kQuarters, Convoy::kTopSpeedMps);
  Nemesis nemesis(testbed);
  const Duration deadline = testbed.convoy.lie_begins() + 3s;
  world.run_for(world.between(Duration{}, 1s));
  nemesis.hunt(deadline);
  world.run_for(deadline - world.now());
  if (testbed.referee.caught_at()) return true;
  world.run_for(2s);
  EXPECT_TRUE(testbed.referee.caught_at()) << "seed " << seed;
  return false;
}

// G12. Any change to the service makes each seed another run, so this looks on until a catch is late.
TEST(OpenBugs, ALiarThatLosesItsLeaderEverySecondIsCaughtWithinThreeSeconds) {
  constexpr std::uint64_t kLeastSeeds = 20;
  const Town town;
  int late = 0;
  for (std::uint64_t seed = 0; seed < kLeastSeeds || (seed < 400 && late == 0); ++seed)
    late += is_caught_in_time(town, seed) ? 0 : 1;
  EXPECT_LE(late, 3) << "worse than the known issue";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
}

// EC4 and AC3. With whole lists at 10 Hz, the same stories must have no late catch.
TEST(OpenBugs, AfterFaultsALiarAmongSlowSendersIsCaughtWithinThreeSeconds) {
  const Town town;
  std::uint64_t late = 0;
  for (std::uint64_t seed = 0; seed < 600 && late == 0; ++seed) {
    World world(seed, false);
    world.sparse = true;
    play(world, town);
    late += world.tally.events.at(raw(Event::kLateCatch));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
}

}  // namespace
}  // namespace harborline::faults
