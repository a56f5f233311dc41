// Bugs of the README's known issues. Each test passes only for as long as its inner check fails.
#include <gtest/gtest-spi.h>

#include "bench/faults/nemesis.h"
#include "bench/faults/stories.h"

namespace harborline::faults {
namespace {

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
