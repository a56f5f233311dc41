// What a quorum's confirmation renews while a commit waits for the disks.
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
  void lie_until_flagged() {
    for (int round = 0; round < 50 && !has_flag(); ++round) {
      sites[0].stalled = false;
      wait(10ms);
      sites[0].stalled = true;
      play_confirmed(100ms, true);
    }
    ASSERT_TRUE(has_flag());
  }
  Changes draft() const {
    const Region& region = *sites[0].region;
    return region.holdings().draft(region.archive().with_unproposed_records());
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
  lie_until_flagged();
  play_confirmed(200ms, true);
  EXPECT_FALSE(sites[0].region->trusted(now.mono));
}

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
  apply_changes(draft(), sites[0].committed);
  fail_over(0);
  EXPECT_LT(before_s - lied_s(), 0.15F);
}

TEST_F(SlowCommits, ADraftHasNoFlagWithoutItsRecordAndNoDossierWithoutItsCustody) {
  gather(-250, 2s);
  lie_until_flagged();
  send(0, "newcomer", report_at({-250, 0}));
  EXPECT_FALSE(draft().empty());
  apply_changes(sites[0].pending.value(), sites[0].committed);
  apply_changes(draft(), sites[0].committed);
  fail_over(0);
  EXPECT_EQ(has_flag(), !sites[0].region->archive().flags().empty());
}

}  // namespace
}  // namespace harborline::region
