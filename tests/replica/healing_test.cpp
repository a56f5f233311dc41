#include <gmock/gmock.h>

#include "replica/timing.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

using testing::HasSubstr;

bool has_caught_up(Rig& rig, int node) {
  return rig.has_replica(node) && !rig.status(node).blank && rig.status(node).role == Role::kFollower;
}

TEST(Healing, AReplicaThatIsDeadForThirtySecondsIsReplacedByTheFirstLiveSpare) {
  Rig rig(7);
  rig.kill(2);
  rig.kill(5);
  rig.run(29s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 2, 3, 4}));
  rig.run(3s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 3, 4, 6}));
  EXPECT_EQ(rig.epoch(), 1);
  rig.kill(0);
  EXPECT_LT(rig.run_until_led_by(1), 20ms);
}

TEST(Healing, ADeadReplicaIsReplacedThoughTheLeadershipKeepsChangingHands) {
  Rig rig(6);
  rig.kill(2);
  for (int turn = 1; turn <= 4; ++turn) {
    rig.run(7s);
    rig.prefer({turn % 2, 1 - turn % 2, 2, 3, 4, 5});
    ASSERT_LT(rig.run_until_led_by(turn % 2), 1s);
  }
  rig.run(5s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 3, 4, 5}));
}

TEST(Healing, AHandoverDoesNotStartAMembersAbsenceAfresh) {
  Rig rig(6);
  rig.kill(2);
  rig.run(20s);
  rig.prefer({1, 0, 2, 3, 4, 5});
  ASSERT_LT(rig.run_until_led_by(1), 1s);
  rig.run(12s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 3, 4, 5}));
}

TEST(Healing, ARegionOfThreeMembersGrowsToFiveByItselfWithoutAGap) {
  Rig rig(6, 1, 3);
  rig.run(4s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 2, 3, 4}));
  EXPECT_EQ(rig.epoch(), 1);
  EXPECT_GE(rig.commits(), 40);
}

TEST(Healing, ARegionWithNoSpareShedsItsDeadSoThatAnotherMayDie) {
  Rig rig(4);
  rig.kill(3);
  rig.run(35s);
  rig.kill(0);
  EXPECT_LT(rig.run_until_led_by(1), 20ms);
}

TEST(Healing, WithNoSpareTheStatusSaysSo) {
  Rig rig;
  rig.kill(2);
  rig.run(31s);
  EXPECT_TRUE(rig.status(0).has_majority);
  EXPECT_THAT(rig.status(0).trouble, HasSubstr("node 2 is absent"));
}

TEST(Healing, APreferredNodeThatReturnsGetsItsSeatAndItsLeadershipBack) {
  Rig rig(6);
  rig.kill(0);
  rig.run(32s);
  EXPECT_EQ(rig.members(), (std::set{1, 2, 3, 4, 5}));
  rig.start(0);
  EXPECT_LT(rig.run_until_led_by(0), 6s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 2, 3, 4}));
  EXPECT_FALSE(rig.has_replica(5));
  EXPECT_TRUE(rig.disk(5).value().state.empty());
}

TEST(Healing, AFailedDiskTakesOutItsReplicaAndNotTheRegion) {
  for (const int failed : {0, 2}) {
    Rig rig(6);
    rig.run(2s);
    rig.fail_disk(failed);
    EXPECT_EQ(rig.status(failed).role, Role::kOut);
    EXPECT_THAT(rig.status(failed).trouble, HasSubstr("no space left"));
    rig.run(1s);
    EXPECT_LT(rig.longest_leaderless, 20ms);
    EXPECT_FALSE(rig.members().contains(failed));
    EXPECT_TRUE(has_caught_up(rig, 5));
  }
}

TEST(Healing, ANodeWithAFailedDiskStillHelpsAnotherToRecover) {
  Rig rig;
  rig.fail_disk(2);
  rig.kill(0);
  rig.start(0);
  EXPECT_LT(rig.run_until([&] { return rig.leader().has_value(); }, 5s), 200ms);
}

TEST(Healing, ADiskThatStaysSlowLosesItsSeatAndIsNotInvitedBack) {
  Rig rig(4);
  rig.set_sync_time(1, 300ms);
  rig.run(32s);
  EXPECT_EQ(rig.members(), (std::set{0, 2, 3}));
  EXPECT_EQ(rig.run_until([&] { return rig.members().contains(1); }, 15s), 15s);
}

TEST(Healing, OneSlowSyncLeavesEveryMemberWorking) {
  for (const Duration sync : {120ms, 200ms}) {
    Rig rig(5);
    rig.run(5s);
    const auto lacks_one = [&] { return !rig.status(0).waiting_on.empty(); };
    for (const int node : {1, 2, 3, 4}) rig.set_sync_time(node, sync);
    rig.run(100ms);
    for (const int node : {1, 2, 3, 4}) rig.set_sync_time(node, 1ms);
    EXPECT_EQ(rig.run_until(lacks_one, 8s), 8s) << sync.count();
  }
}

TEST(Healing, AMemberWhoseDiskStaysSlowIsNotWorkingUntilItIsMended) {
  Rig rig(3);
  rig.set_sync_time(1, 150ms);
  rig.run(3s);
  EXPECT_EQ(rig.run_until([&] { return rig.status(0).waiting_on != std::vector{NodeId{1}}; }, 10s), 10s);
  rig.set_sync_time(1, 1ms);
  EXPECT_LT(rig.run_until([&] { return rig.status(0).waiting_on.empty(); }, 3s), 3s);
}

TEST(Healing, ARegionMovesWholeToOtherNodesWithoutAGap) {
  Rig rig(6, 1, 3);
  rig.prefer({5, 4, 3});
  rig.run(12s);
  EXPECT_EQ(rig.members(), (std::set{3, 4, 5}));
  EXPECT_EQ(rig.leader(), 5);
  EXPECT_LT(rig.longest_leaderless, 10ms);
  EXPECT_GE(rig.commits(), 118);
  for (const int node : {0, 1, 2}) EXPECT_FALSE(rig.has_replica(node));
}

TEST(Healing, ARegionShrinksAndGrowsWithItsCluster) {
  Rig rig(4);
  rig.prefer({3});
  rig.run(10s);
  EXPECT_EQ(rig.members(), std::set{3});
  rig.prefer({0, 1, 2});
  rig.run(12s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 2}));
}

// A member that is revoked falls silent just so. Its last answer may be a second old.
TEST(Healing, ALeaderDropsNoMemberOnTheStrengthOfOneThatHasJustFallenSilent) {
  for (const int silent : {1, 2}) {
    for (Duration delay = 0ms; delay < 1s; delay += 50ms) {
      Rig rig;
      rig.asleep = true;
      rig.run(3s + delay);
      rig.isolate(silent);
      rig.prefer({0});
      rig.asleep = false;
      rig.run(15s);
      EXPECT_EQ(rig.members(), std::set{0}) << silent << " " << delay.count();
    }
  }
}

TEST(Healing, ALeaderDoesNotCountOnStandbysThatItHasNotAskedLately) {
  for (Duration delay = 0ms; delay < kStandbyInterval; delay += 250ms) {
    Rig rig(5);
    rig.run(6s + delay);
    for (const int standby : {3, 4}) rig.isolate(standby);
    rig.prefer({0, 1, 3, 4});
    rig.run(1s);
    rig.prefer({0, 1, 2, 3, 4});
    rig.run(5s);
    EXPECT_EQ(rig.leader(), 0) << delay.count();
  }
}

TEST(Healing, AMemberThatReturnsAfterEveryOtherHasLeftErasesItsCopy) {
  for (const bool restarts : {false, true}) {
    Rig rig(6, 1, 3);
    restarts ? rig.cut_power(2) : rig.isolate(2);
    rig.prefer({3, 4, 5});
    rig.run(15s);
    ASSERT_EQ(rig.members(), (std::set{3, 4, 5}));
    restarts ? rig.start(2) : rig.heal();
    rig.run(100ms);
    EXPECT_FALSE(rig.has_replica(2));
    EXPECT_TRUE(rig.disk(2).value().state.empty());
  }
}

TEST(Healing, ABlankSpareLearnsOfASeatThatTheClusterFileDoesNotGiveIt) {
  for (const bool power_cut : {false, true}) {
    Rig rig(6);
    rig.kill(2);
    rig.run(32s);
    rig.cut_power(5);
    rig.disk(5).reset();
    if (power_cut) {
      for (const int node : {0, 1, 3, 4}) rig.cut_power(node);
      for (const int node : {0, 1, 3, 4}) rig.start(node);
    }
    rig.start(5);
    EXPECT_LT(rig.run_until([&] { return has_caught_up(rig, 5); }, 5s),
              300ms + (power_cut ? 0s : kStandbyInterval));
  }
}

TEST(Healing, ABlankSpareThatIsAnActiveMemberDoesNotWaitAsAStandbyDoes) {
  Rig rig(6);
  for (const int node : {1, 2, 3}) {
    rig.kill(node);
    rig.run(32s);
  }
  ASSERT_EQ(rig.members(), (std::set{0, 4, 5}));
  rig.cut_power(5);
  rig.disk(5).reset();
  rig.start(5);
  EXPECT_LT(rig.run_until([&] { return has_caught_up(rig, 5); }, 5s), 300ms);
}

TEST(Healing, TheStatusNeverShowsARegionWholeInTheMiddleOfAReplacement) {
  Rig rig(4, 1, 3);
  rig.fail_disk(2);
  const auto looks_whole = [&] { return rig.status(0).waiting_on.empty(); };
  rig.run_until([&] { return !looks_whole(); }, 10ms);
  EXPECT_LT(rig.run_until(looks_whole, 5s), 5s);
  EXPECT_TRUE(has_caught_up(rig, 3));
}

TEST(Healing, APowerCutAtAnyStepOfAReplacementHeals) {
  for (Duration delay = 0ms; delay < 20ms; delay += 500us) {
    for (const bool loses_disk : {false, true}) {
      Rig rig(4, 1, 3);
      rig.idle = true;
      rig.prefer({0, 1, 3});
      rig.run_until([&] { return rig.disk(3).has_value(); }, 5s);
      const std::uint64_t sequence = rig.status(0).sequence;
      ASSERT_LT(rig.run_until([&] { return rig.status(0).sequence > sequence; }, 1s), 1s);
      rig.run(delay);
      for (const int node : {0, 1, 2, 3}) rig.cut_power(node);
      if (loses_disk) rig.disk(0).reset();
      for (const int node : {0, 1, 2, 3}) rig.start(node);
      EXPECT_LT(rig.run_until([&] { return rig.leader().has_value(); }, 5s), 500ms) << delay.count();
      EXPECT_LT(rig.run_until([&] { return has_caught_up(rig, 3); }, 5s), 5s) << delay.count();
    }
  }
}

TEST(Healing, APowerCutAtAnyStepOfAChangeOfFiveMembersHealsWithOneOfThemAbsentOrBlank) {
  for (Duration delay = 0ms; delay < 20ms; delay += 500us) {
    for (int unlucky = 0; unlucky < 12; ++unlucky) {
      SCOPED_TRACE(testing::Message() << delay.count() << " " << unlucky);
      Rig rig(6);
      rig.idle = true;
      const std::uint64_t sequence = rig.status(0).sequence;
      rig.prefer({0, 1, 2, 3, 5});
      ASSERT_LT(rig.run_until([&] { return rig.status(0).sequence > sequence; }, 5s), 5s);
      rig.run(delay);
      for (int node = 0; node < 6; ++node) rig.cut_power(node);
      if (unlucky >= 6) rig.disk(unlucky - 6).reset();
      for (int node = 0; node < 6; ++node) {
        if (node != unlucky) rig.start(node);
      }
      EXPECT_LT(rig.run_until([&] { return rig.leader().has_value(); }, 5s), 500ms);
    }
  }
}

TEST(Healing, ASoleMemberThatProposesNothingStillTakesInNewNodes) {
  Rig rig(3, 1, 1);
  rig.prefer({0});
  rig.asleep = true;
  rig.run(5s);
  rig.prefer({0, 1, 2});
  rig.run(5s);
  EXPECT_EQ(rig.at(0).route(kRegion).value().members.size(), 3);
}

}  // namespace
}  // namespace harborline::replica
