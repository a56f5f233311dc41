// What a quorum's confirmation renews while a commit waits for the disks.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

class SlowCommits : public testing::Test, protected Street {
 protected:
  void play_confirmed(Duration span, bool hiding) {
    for (const Instant end = now.mono + span; now.mono < end; gather(-250, 100ms, hiding))
      sites[0].region->still_leads(now.mono, now.mono);
  }
  bool has_flag() const {
    return sites[0].region->holdings().all().at(vehicle_id("liar")).dossier.flags_raised > 0;
  }
};

TEST_F(SlowCommits, WeightsLastForAWhileAndScenesStayWhole) {
  gather(-250, 2s);
  sites[0].stalled = true;
  play_confirmed(500ms, false);
  EXPECT_FALSE(sites[0].scenes.back().scene.degraded);
  play_confirmed(500ms, false);
  EXPECT_TRUE(sites[0].scenes.back().scene.degraded);
  EXPECT_FALSE(sites[0].scenes.back().scene.truncated);
}

TEST_F(SlowCommits, AFlagEndsTheOldWeightInTimeThoughItIsNotCommitted) {
  gather(-250, 2s);
  for (int round = 0; round < 50 && !has_flag(); ++round) {
    sites[0].stalled = false;
    wait(10ms);
    sites[0].stalled = true;
    play_confirmed(100ms, true);
  }
  ASSERT_TRUE(has_flag());
  play_confirmed(200ms, true);
  EXPECT_FALSE(sites[0].region->trusted(now.mono));
}

// Expected to fail: journal/bugs/EH3-slow-disks-lengthen-rounds.md.
TEST_F(SlowCommits, ACrashLosesAboutOneRoundOfEvidence) {
  const auto lied_s = [this] {
    return sites[0].region->holdings().all().at(vehicle_id("liar")).dossier.pairs.at(0).length_s;
  };
  gather(-250, 2s);
  gather(-250, 1s, true);
  sites[0].stalled = true;
  play_confirmed(500ms, true);
  const float before_s = lied_s();
  apply_changes(sites[0].pending.value(), sites[0].committed);  // The followers had all that was sent.
  fail_over(0);
  const float lost_s = before_s - lied_s();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(lost_s, 0.15F), "lost_s");
}

}  // namespace
}  // namespace harborline::region
