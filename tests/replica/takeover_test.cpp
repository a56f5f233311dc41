#include <gtest/gtest.h>

#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

TEST(Takeover, ABrokenLinkEndsACrashAtOnce) {
  Rig rig;
  rig.kill(0);
  EXPECT_LT(rig.run_until_led_by(1), 20ms);
  EXPECT_EQ(rig.epoch(), 2);
  EXPECT_EQ(rig.status(2).route.leader, NodeId{1});
}

TEST(Takeover, ACandidateThatLostItsQuorumLeavesItsFollowerStranded) {
  int candidates = 0;
  for (Duration apart{}; apart < 20ms; apart += 250us) {
    Rig rig(5);
    rig.run(1s);
    rig.kill(0);
    rig.run(apart);
    rig.kill(3);
    rig.kill(4);
    rig.run(3s);
    if (rig.status(1).role != Role::kCandidate) continue;
    ++candidates;
    for (int look = 0; look < 20; ++look, rig.run(100ms))
      ASSERT_TRUE(rig.at(1).is_stranded(kRegion, rig.now()) && rig.at(2).is_stranded(kRegion, rig.now()));
  }
  EXPECT_GT(candidates, 0);
}

TEST(Takeover, AClientsComplaintEndsAPauseQuickly) {
  Rig rig;
  rig.pause(0);
  rig.at(2).suspect_leader(kRegion, rig.now());
  EXPECT_LT(rig.run_until_led_by(1), 70ms);
}

TEST(Takeover, SilenceAloneEndsAPause) {
  Rig rig;
  rig.pause(0);
  EXPECT_LT(rig.run_until_led_by(1), 220ms);
}

TEST(Takeover, ADeposedLeaderCommitsNothingOnWaking) {
  Rig rig;
  rig.pause(0);
  rig.run(1s);
  rig.resume(0);
  rig.run(200ms);
  EXPECT_EQ(rig.leader(), 1);
  EXPECT_EQ(rig.status(0).role, Role::kFollower);
  EXPECT_EQ(rig.epoch(), 2);
}

TEST(Takeover, TheWinnerAdoptsACommitThatItMissed) {
  Rig rig;
  rig.block(0, 1);
  rig.put({Table::kFlag, 1}, Bytes{9});
  rig.run(100ms);
  rig.kill(0);
  rig.run_until_led_by(1);
  EXPECT_TRUE(rig.at(1).state(kRegion).contains({Table::kFlag, 1}));
}

TEST(Takeover, ComplaintsAboutAHealthyLeaderChangeNothing) {
  Rig rig;
  rig.clients_complain = true;
  rig.loss_percent = 2;
  rig.run(20s);
  EXPECT_EQ(rig.epoch(), 1);
}

TEST(Takeover, FollowersThatWakeFromAPauseDeposeNobody) {
  Rig rig;
  rig.clients_complain = true;
  for (const Duration pause : {30ms, 80ms, 400ms, 3000ms}) {
    for (const int node : {1, 2}) rig.pause(node);
    rig.run(pause);
    for (const int node : {1, 2}) rig.resume(node);
    rig.run(537ms);
  }
  EXPECT_EQ(rig.epoch(), 1);
}

TEST(Takeover, AStallOfTheWholeMachineDeposesNobody) {
  Rig rig;
  for (const int node : {0, 1, 2}) rig.pause(node);
  rig.run(2s);
  for (const int node : {1, 2}) rig.resume(node);
  rig.run(15ms);
  rig.resume(0);
  rig.run(1s);
  EXPECT_EQ(rig.epoch(), 1);
}

TEST(Takeover, AFollowerThatIsCutOffRaisesNoEpoch) {
  Rig rig;
  rig.isolate(1);
  rig.run(10s);
  rig.heal();
  rig.run(1s);
  EXPECT_EQ(rig.epoch(), 1);
  EXPECT_EQ(rig.status(1).sequence, rig.status(0).sequence);
}

// Each new leader is deaf for a while, as it works off the reports that waited.
TEST(Takeover, ALeaderThatIsBusyWarmingUpIsNotDeposed) {
  Rig rig;
  rig.clients_complain = true;
  rig.kill(0);
  rig.start(0);
  rig.run_until([&] { return rig.epoch() == 2; }, 1s);
  const int leader = rig.leader().value();
  rig.pause(leader);
  rig.run(90ms);
  rig.resume(leader);
  rig.run(1s);
  EXPECT_EQ(rig.epoch(), 2);
}

TEST(Takeover, ALoadThatKeepsAnyLeaderBusyCostsFewEpochs) {
  Rig rig;
  rig.clients_complain = true;
  for (int burst = 0; burst < 100; ++burst) {
    rig.run_until([&] { return rig.leader().has_value(); }, 1s);
    const int leader = rig.leader().value();
    rig.pause(leader);
    rig.run(80ms);
    rig.resume(leader);
    rig.run(20ms);
  }
  EXPECT_LE(rig.epoch(), 3);
}

void stall_leader(Rig& rig, Duration stall) {
  const int leader = rig.leader().value();
  rig.pause(leader);
  rig.run(stall);
  rig.resume(leader);
  rig.run(1s);
}

// How long a leader that falls silent for good is left in place.
Duration takeover_time(Rig& rig) {
  const int leader = rig.leader().value();
  const Instant paused = rig.now();
  rig.pause(leader);
  rig.run_until([&] { return rig.leader() && rig.leader() != leader; }, 1s);
  return rig.now() - paused;
}

TEST(Takeover, ARegionStaysPutAfterANeedlessTakeover) {
  Rig rig;
  rig.clients_complain = true;
  rig.run(1s);
  for (int burst = 0; burst < 10; ++burst) stall_leader(rig, 75ms);
  EXPECT_EQ(rig.epoch(), 2);
  EXPECT_LT(rig.run_until_led_by(0), 10s);
}

// A stall of over 80 ms looks like a death for as long as a takeover can wait and still meet the deadline.
TEST(Takeover, TenStallsCostTwoTakeoversAtMostIfShortAndOneEachIfLong) {
  for (Duration stall = 10ms; stall <= 160ms; stall += 10ms) {
    Rig rig;
    rig.clients_complain = true;
    rig.run(1s);
    for (int burst = 0; burst < 10; ++burst) stall_leader(rig, stall);
    EXPECT_LE(rig.epoch(), stall <= 80ms ? 3 : 11) << stall / 1ms << " ms";
    EXPECT_LT(rig.run_until_led_by(0), 10s) << stall / 1ms << " ms";
  }
}

TEST(Takeover, NoNumberOfStallsMakesADeathTakeLongerThanADeadline) {
  Rig rig;
  rig.clients_complain = true;
  rig.run(1s);
  for (int burst = 0; burst < 10; ++burst) stall_leader(rig, 160ms);
  EXPECT_LE(rig.epoch(), 11);
  EXPECT_LT(takeover_time(rig), kDeadline);
}

TEST(Takeover, ALongPauseDoesNotSlowTheNextTakeover) {
  Rig rig;
  rig.clients_complain = true;
  rig.run(1s);
  stall_leader(rig, 400ms);
  EXPECT_LT(takeover_time(rig), 70ms);
}

TEST(Takeover, ALeaderThatCanSendButNotHearIsDeposed) {
  Rig rig;
  rig.block(1, 0);
  rig.block(2, 0);
  EXPECT_LT(rig.run_until_led_by(1), 400ms);
  rig.run(10s);
  EXPECT_EQ(rig.epoch(), 2);
}

TEST(Takeover, ALeaderWithASlowDiskIsDeposedAndStaysSo) {
  for (const Duration sync_time : {120ms, 450ms}) {
    Rig rig;
    rig.set_sync_time(0, sync_time);
    EXPECT_LT(rig.run_until_led_by(1), 1s);
    rig.run(10s);
    EXPECT_EQ(rig.epoch(), 2);
    EXPECT_NE(rig.status(0).trouble.find("disk"), std::string::npos);
  }
}

TEST(Takeover, DisksThatAreAllSlowCostNoEpochs) {
  Rig rig(4);
  for (const int node : {0, 1, 2, 3}) rig.set_sync_time(node, 400ms);
  rig.clients_complain = true;
  rig.run(40s);
  EXPECT_EQ(rig.epoch(), 1);
  EXPECT_GT(rig.commits(), 40);
}

TEST(Takeover, LeadershipReturnsToThePreferredNodeWithoutAGap) {
  Rig rig;
  rig.kill(0);
  rig.run(1s);
  rig.start(0);
  rig.longest_leaderless = {};
  EXPECT_LT(rig.run_until_led_by(0), 3s);
  EXPECT_LT(rig.longest_leaderless, 10ms);
  EXPECT_EQ(rig.epoch(), 3);
}

TEST(Takeover, ARetiringLeaderHandsOverWithoutAGapAndTakesNothingBack) {
  Rig rig;
  rig.at(0).retire(rig.now());
  EXPECT_LT(rig.run_until_led_by(1), 20ms);
  rig.run(5s);
  EXPECT_EQ(rig.epoch(), 2);
  EXPECT_LT(rig.longest_leaderless, 10ms);
}

TEST(Takeover, ARetiringLeaderPassesOverASuccessorThatHasJustDied) {
  Rig rig;
  rig.cut_power(1);
  rig.at(0).retire(rig.now());
  EXPECT_LT(rig.run_until_led_by(2), 400ms);
  EXPECT_LT(rig.longest_leaderless, 10ms);
}

TEST(Takeover, ALargePatchIsNotSentAgainWhileItMayStillBeOnItsWay) {
  constexpr std::size_t kLarge = 8'000'000;
  Rig rig;
  rig.isolate(1);
  rig.put({Table::kFlag, 1}, Bytes(kLarge));
  rig.run(300ms);
  rig.kill(0);
  rig.heal();
  int sent = 0;
  rig.on_send = [&](int from, int to, const Bytes& message) {
    if (message.size() > kLarge && sent++ == 0) rig.block(from, to);
  };
  rig.run_until([&] { return sent > 0; }, 2s);
  rig.run(600ms);
  EXPECT_EQ(sent, 1);
  rig.heal();
  EXPECT_LT(rig.run_until([&] { return rig.leader().has_value(); }, 2s), 500ms);
}

}  // namespace
}  // namespace harborline::replica
