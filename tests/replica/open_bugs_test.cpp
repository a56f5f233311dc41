// Bugs of the README's known issues. Each test passes only for as long as its inner check fails.
#include <gtest/gtest-spi.h>

#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

constexpr Key kFlag{Table::kFlag, 1};

void commit_and_rest(Rig& rig, Key key) {
  rig.put(key, Bytes{1});
  rig.idle = false;
  rig.run(100ms);  // One round.
  rig.idle = true;
  rig.run(4s);
}

// Four of five nodes go back to disks from before a flag, and the fifth returns later with it.
bool loss_is_noticed(bool flag_is_last_commit) {
  Rig rig(5);
  rig.expects_loss = true;
  rig.idle = true;
  rig.run(4s);
  const std::array old_disks{rig.disk(1), rig.disk(2), rig.disk(3), rig.disk(4)};
  commit_and_rest(rig, kFlag);
  if (!flag_is_last_commit) commit_and_rest(rig, {Table::kFlag, 2});
  EXPECT_TRUE(rig.at(0).state(kRegion).contains(kFlag));

  for (const int node : {0, 1, 2, 3, 4}) rig.kill(node);
  for (const int node : {1, 2, 3, 4}) {
    rig.disk(node) = old_disks.at(node - 1);
    rig.start(node);
  }
  rig.run(5s);
  rig.start(0);
  rig.run(8s);
  const State& served = rig.at(rig.leader().value()).state(kRegion);
  return served.contains(kFlag) || served.contains({Table::kLoss});
}

// L5.
TEST(OpenBugs, LosingOnlyTheLastCommitOfARegionAtRestRaisesTheAlarm) {
  EXPECT_TRUE(loss_is_noticed(false));
  const bool is_noticed = loss_is_noticed(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_noticed), "is_noticed");
}

}  // namespace
}  // namespace harborline::replica
