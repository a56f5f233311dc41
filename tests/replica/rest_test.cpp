// A leader that has nothing to commit asks its followers only once a second.
#include <gtest/gtest.h>

#include "replica/timing.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

TEST(Rest, TheFirstCommitDoesNotWaitForAFollowerThatWasLostMeanwhile) {
  for (Duration lost_for = 0ms; lost_for <= 1200ms; lost_for += 150ms) {
    for (const int follower : {1, 2}) {
      Rig rig(5);
      rig.run(1s);
      rig.asleep = true;
      rig.run(2100ms);
      rig.cut_power(follower);
      rig.run(lost_for);
      rig.asleep = false;
      rig.run_until([&] { return rig.at(0).has_pending(kRegion); }, 1s);
      ASSERT_TRUE(rig.at(0).has_pending(kRegion));
      EXPECT_LT(rig.run_until([&] { return !rig.at(0).has_pending(kRegion); }, 1s) / 1ms, kLate / 1ms)
          << "n" << follower << " was lost " << lost_for / 1ms << " ms before";
    }
  }
}

}  // namespace
}  // namespace harborline::replica
