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
  const judge::Dossier& liar() const {
    return sites[0].region->holdings().all().at(vehicle_id("liar")).dossier;
  }
  bool has_flag() const { return liar().flags_raised > 0; }
  void lie_until_flagged() {
    for (int round = 0; round < 50 && !has_flag(); ++round) {
      sites[0].stalled = false;
      wait(10ms);
      sites[0].stalled = true;
      play_confirmed(100ms, true);
    }
  }
  Changes draft() const { return sites[0].region->draft(); }
  // The followers get all that is sent, which is the pending commit and a draft before each round.
  Changes lie_on_stalled_disks(int rounds) {
    sites[0].stalled = true;
    play_confirmed(100ms, true);
    Changes sent = sites[0].pending.value();
    for (int round = 1; round < rounds; ++round, play_confirmed(100ms, true))
      std::ranges::move(draft(), std::back_inserter(sent));
    return sent;
  }
  void crash_after(const Changes& sent) {
    apply_changes(sent, sites[0].committed);
    fail_over(0);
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
  ASSERT_TRUE(has_flag());
  play_confirmed(200ms, true);
  EXPECT_FALSE(sites[0].region->trusted(now.mono));
}

TEST_F(SlowCommits, ACrashLosesAboutOneRoundOfEvidence) {
  gather(-250, 2s);
  gather(-250, 1s, true);
  const Changes sent = lie_on_stalled_disks(5);
  const float before_s = liar().pairs.at(0).length_s;
  crash_after(sent);
  EXPECT_LT(before_s - liar().pairs.at(0).length_s, 0.15F);
}

TEST_F(SlowCommits, SoDoesOneAfterAFlagThatHasYetToBeProposed) {
  gather(-250, 2s);
  gather(-250, 1s, true);
  for (int round = 0; round < 30 && liar().pairs.at(0).guilt() < 0.85F; ++round) gather(-250, 100ms, true);
  ASSERT_FALSE(has_flag());
  const Changes sent = lie_on_stalled_disks(5);
  ASSERT_TRUE(has_flag());
  const WallTime judged = liar().source.judged;
  crash_after(sent);
  const Duration lost = judged - liar().source.judged;
  EXPECT_LT(lost, 150ms);
  EXPECT_TRUE(has_flag());
  EXPECT_EQ(sites[0].region->archive().flags().size(), 1);
}

TEST_F(SlowCommits, ADraftHasNoFlagWithoutItsRecordAndNoDossierWithoutItsCustody) {
  gather(-250, 2s);
  lie_until_flagged();
  ASSERT_TRUE(has_flag());
  send(0, "newcomer", report_at({-250, 0}));
  EXPECT_FALSE(draft().empty());
  apply_changes(sites[0].pending.value(), sites[0].committed);
  apply_changes(draft(), sites[0].committed);
  fail_over(0);
  EXPECT_EQ(has_flag(), !sites[0].region->archive().flags().empty());
}

}  // namespace
}  // namespace harborline::region
