// Trouble that strikes every member at once is waited out, and one member's is mended as fast as ever.
#include <gtest/gtest-spi.h>

#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

void cut_all(Rig& rig, Duration span) {
  for (int node = 0; node < 5; ++node) rig.isolate(node);
  rig.run(span);
  rig.heal();
}

Duration failover(Rig& rig) {
  const int leader = rig.leader().value_or(0);
  rig.kill(leader);
  return rig.run_until([&] { return rig.leader().has_value(); }, 5s);
}

TEST(Backoff, ALeaderWhoseLinksAreTheLastToReturnIsKept) {
  for (const Duration outage : {1s, 3s, 20s}) {
    Rig rig(5);
    rig.run(5s);
    cut_all(rig, outage);
    rig.isolate(0);
    rig.run(150ms);
    rig.heal();
    rig.run(3s);
    EXPECT_EQ(rig.epoch(), 1) << outage / 1s;
    EXPECT_EQ(rig.leader(), 0);
  }
}

TEST(Backoff, OneThatDiedInTheOutageIsReplacedSoonAfter) {
  Rig rig(5);
  rig.run(5s);
  rig.cut_power(0);
  cut_all(rig, 20s);
  EXPECT_LT(rig.run_until([&] { return rig.leader().has_value(); }, 5s), 500ms);
}

TEST(Backoff, ItIsOverSecondsAfterTheOutageAndALoneFollowersSlowsNoFailover) {
  Rig calm(5);
  calm.run(5s);
  const Duration usual = failover(calm);

  Rig rig(5);
  rig.run(5s);
  cut_all(rig, 20s);
  rig.run(5s);
  rig.isolate(2);
  rig.run(5s);
  rig.heal();
  rig.run(200ms);
  EXPECT_LE(failover(rig), usual + 10ms);
}

TEST(Backoff, StandbysAreLeftOutWhenTheyAreAsSlowAsTheFollowers) {
  Rig rig(5);
  for (int node = 0; node < 5; ++node) rig.set_sync_time(node, 70ms);
  rig.run(10s);
  std::map<int, int> sent_to;
  rig.on_send = [&](int from, int to, const Bytes&) { sent_to[to] += from == 0 ? 1 : 0; };
  rig.run(10s);
  EXPECT_EQ(rig.epoch(), 1);
  EXPECT_LT(5 * (sent_to[3] + sent_to[4]), sent_to[1] + sent_to[2]);
}

TEST(Backoff, StandbysThatAreNoQuickerLeaveOnceALateFollowerKeepsUp) {
  Rig rig(5);
  for (int node = 0; node < 5; ++node) rig.set_sync_time(node, 48ms);
  rig.run(5s);
  rig.block(1, 0);
  rig.run(500ms);
  rig.heal();
  rig.run(600ms);
  EXPECT_EQ(rig.at(0).peers(kRegion).size(), 2);
}

std::size_t messages_in(Rig& rig, Duration span) {
  rig.traffic = {};
  rig.run(span);
  return rig.traffic.messages;
}

TEST(Backoff, AMemberThatCannotHearItsLeaderDrawsFewMessagesFromTheOthers) {
  Rig rig(5);
  rig.run(5s);
  rig.block(0, 4);
  rig.kill(4);
  rig.start(4);
  rig.run(1s);
  EXPECT_LT(messages_in(rig, 1s), 130);
}

TEST(Backoff, ALeaderSendsADeadFollowerFewRepeats) {
  Rig rig(5);
  for (int node = 0; node < 5; ++node) rig.set_sync_time(node, 30ms);
  rig.cut_power(1);
  rig.run(2s);
  int sent = 0;
  rig.on_send = [&](int /*from*/, int to, const Bytes&) { sent += to == 1 ? 1 : 0; };
  rig.run(1s);
  EXPECT_LE(sent, 5);
}

// Two members are back from a cut, and have yet to hear the leader. Its link to a third is held up.
TEST(Backoff, OneSuddenDoubtDeposesNoLeaderWithTheVotesOfThoseThatWereAway) {
  Rig rig(5);
  rig.clients_complain = true;
  for (const int away : {3, 4}) rig.block(0, away);
  rig.run(250ms);
  rig.block(0, 1);
  rig.run(90ms);
  EXPECT_EQ(rig.epoch(), 1);
  EXPECT_LT(rig.run_until_led_by(1), 200ms);
}

TEST(Backoff, WhatStandbysLastHeardOfSlowCommitsSlowsNoLaterFailover) {
  for (const Duration slow_for : {3s, 4s, 5s}) {
    Rig rig(5);
    for (int node = 0; node < 5; ++node) rig.set_sync_time(node, 70ms);
    rig.run(slow_for);
    for (int node = 0; node < 5; ++node) rig.set_sync_time(node, 2ms);
    rig.run(1s);
    rig.kill(2);
    EXPECT_LT(failover(rig), 20ms) << slow_for / 1s;
  }
}

// See the known issues. It passes only for as long as its inner check fails. Vehicles need the last 100
// ms of a gap of 500.
TEST(OpenBugs, ALeaderThatIsLostWhileCommitsAreSlowIsReplacedInTime) {
  Rig rig(5);
  for (int node = 1; node < 5; ++node) rig.set_sync_time(node, 150ms);
  rig.run(5s);
  for (int node = 0; node < 5; ++node) rig.set_sync_time(node, 2ms);
  rig.cut_power(0);
  const Duration taken = rig.run_until([&] { return rig.leader().has_value(); }, 5s);
  EXPECT_LT(taken, 800ms) << "worse than the known issue";
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(taken, 400ms), "taken");
}

}  // namespace
}  // namespace harborline::replica
