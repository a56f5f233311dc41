#include <gtest/gtest.h>

#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

constexpr Key kCold{Table::kFlag, 1};
constexpr Key kHot{Table::kWorking, 1};
constexpr std::size_t kLarge = 100'000;

const State& stored(Rig& rig, int node) { return rig.disk(node).value().state; }

TEST(Commit, TheFirstFounderLeadsTheFirstEpoch) {
  for (const int nodes : {1, 2, 3, 4, 5}) {
    Rig rig(nodes);
    rig.run(1s);
    EXPECT_EQ(rig.leader(), 0);
    EXPECT_EQ(rig.epoch(), 1);
    EXPECT_GE(rig.commits(), 10);
  }
}

TEST(Commit, EveryDiskGetsTheState) {
  Rig rig;
  rig.put(kCold, Bytes{1, 2, 3});
  rig.run(200ms);
  for (const int node : {0, 1, 2}) EXPECT_EQ(stored(rig, node), rig.at(0).state(kRegion));
  EXPECT_EQ(stored(rig, 2).at(kCold), (Bytes{1, 2, 3}));
}

TEST(Commit, OneFollowerMakesAMajority) {
  Rig rig;
  rig.cut_power(1);
  const std::size_t before = rig.commits();
  rig.run(1s);
  EXPECT_EQ(rig.commits(), before + 10);
}

TEST(Commit, ALeaderAloneKeepsItsEpochButCommitsNothing) {
  Rig rig;
  rig.cut_power(1);
  rig.cut_power(2);
  const std::size_t before = rig.commits();
  rig.run(1s);
  EXPECT_EQ(rig.commits(), before);
  EXPECT_EQ(rig.at(0).leading(kRegion), Epoch{1});
  EXPECT_TRUE(rig.at(0).has_pending(kRegion));
  EXPECT_FALSE(rig.status(0).has_majority);
  EXPECT_EQ(rig.status(0).waiting_on, (std::vector{NodeId{1}, NodeId{2}}));
}

TEST(Commit, AnIdleRegionWritesNothing) {
  Rig rig;
  rig.idle = true;
  rig.traffic = {};
  const std::size_t before = rig.commits();
  rig.run(5s);
  EXPECT_EQ(rig.commits(), before + 50);
  EXPECT_EQ(rig.traffic.writes, 0);
  EXPECT_EQ(rig.traffic.messages, 4 * 50);
}

TEST(Commit, ARegionThatProposesNothingOnlyPulsesAndStillFailsOver) {
  Rig rig(5);
  rig.asleep = true;
  rig.run(4s);
  rig.traffic = {};
  rig.run(30s);
  EXPECT_EQ(rig.traffic.writes, 0);
  EXPECT_LE(rig.traffic.messages, 4 * 30 + 4 * 10);
  EXPECT_TRUE(rig.status(0).has_majority);
  rig.cut_power(0);
  EXPECT_LT(rig.run_until_led_by(1), 1300ms);
}

TEST(Commit, WorkingStateIsSyncedInEveryRoundAndOutlastsACrashOfEveryProcess) {
  Rig rig(5);
  rig.held_percent = 100;
  rig.run(4s);
  rig.traffic = {};
  rig.run(5s);
  EXPECT_GE(rig.traffic.writes, 3 * 50);
  const State before = rig.at(0).state(kRegion);
  rig.idle = true;
  for (int node = 0; node < 5; ++node) rig.kill(node);
  for (int node = 0; node < 5; ++node) rig.start(node);
  ASSERT_LT(rig.run_until_led_by(0), 50ms);
  EXPECT_EQ(rig.at(0).state(kRegion), before);
}

TEST(Commit, WorkingStateOutlastsAPowerCutToTheOnlyDiskWithTheNewestRecord) {
  Rig rig;
  rig.held_percent = 100;
  rig.put(kHot, Bytes{7});
  rig.run(300ms);
  rig.isolate(0);
  rig.put(kCold, Bytes{1});
  rig.run_until([&] { return stored(rig, 0).contains(kCold); }, 1s);
  rig.cut_power(0);
  for (const int node : {1, 2}) rig.kill(node);
  rig.heal();
  for (const int node : {0, 1, 2}) rig.start(node);
  ASSERT_LT(rig.run_until_led_by(0), 50ms);
  EXPECT_TRUE(rig.at(0).state(kRegion).contains(kCold));
  EXPECT_TRUE(rig.at(0).state(kRegion).contains(kHot));
}

TEST(Commit, WorkingStateOutlastsAPowerCutToAnyTwoMembersWhetherOrNotTheyReturn) {
  for (const Duration outage : {0ms, 100ms, 5000ms}) {
    for (int pair = 0; pair < 25; ++pair) {
      const std::set cut{pair / 5, pair % 5};
      SCOPED_TRACE(testing::Message() << outage / 1ms << " ms, " << testing::PrintToString(cut));
      Rig rig(5);
      rig.held_percent = 100;
      rig.run(4s);
      rig.idle = true;
      rig.run(100ms);
      const State before = rig.at(0).state(kRegion);
      for (const int node : cut) rig.cut_power(node);
      rig.run(outage);
      for (const int node : cut) rig.start(node);
      rig.run(1s);
      EXPECT_TRUE(rig.at(rig.leader().value()).state(kRegion) == before);
    }
  }
}

TEST(Commit, StandbysCostLittleAndStepInAtOnce) {
  Rig rig(5);
  rig.traffic = {};
  rig.run(30s);
  EXPECT_LE(rig.traffic.writes, 3 * 300 + 2 * 10);
  EXPECT_LE(rig.traffic.messages, 4 * 300 + 4 * 10);
  for (const int node : {1, 2}) rig.cut_power(node);
  const std::size_t before = rig.commits();
  rig.run(1s);
  EXPECT_EQ(rig.commits(), before + 10);
  EXPECT_EQ(rig.epoch(), 1);
}

TEST(Commit, ATakeoverBringsOneStandbyUpToDateAndLeavesTheOtherForLater) {
  Rig rig(5);
  rig.put(kHot, Bytes(kLarge));
  rig.run(200ms);
  rig.traffic = {};
  rig.kill(0);
  rig.run(200ms);
  EXPECT_EQ(rig.leader(), 1);
  EXPECT_LT(rig.traffic.bytes, 2 * kLarge);
  rig.run(300ms);
  EXPECT_TRUE(stored(rig, 4).contains(kHot));
}

TEST(Commit, ColdValuesAreNotSentAgainEvenInATakeover) {
  Rig rig;
  rig.put(kCold, Bytes(kLarge));
  rig.run(200ms);
  rig.traffic = {};
  rig.run(1s);
  rig.kill(0);
  rig.run(1s);
  EXPECT_EQ(rig.leader(), 1);
  EXPECT_LT(rig.traffic.bytes, kLarge);
}

TEST(Commit, AFollowerThatFallsBehindSkipsTheValuesInBetween) {
  Rig rig;
  rig.pause(2);
  std::size_t sent_bytes = 0;
  rig.on_send = [&](int, int to, const Bytes& message) { sent_bytes += to == 2 ? message.size() : 0; };
  for (std::uint8_t round = 0; round < 20; ++round) {
    rig.put(kHot, Bytes(kLarge, round));
    rig.run(100ms);
  }
  rig.resume(2);
  rig.run(100ms);
  EXPECT_EQ(stored(rig, 2), stored(rig, 0));
  EXPECT_LT(sent_bytes, 3 * kLarge);
}

TEST(Commit, AFollowerFarBehindGetsAndWritesOnlyTheDifference) {
  Rig rig;
  rig.put(kCold, Bytes(kLarge));
  rig.put(kHot, Bytes{1});
  rig.run(200ms);
  rig.isolate(2);
  rig.put(kHot, std::nullopt);
  rig.run(10s);
  rig.traffic = {};
  rig.heal();
  rig.run(200ms);
  EXPECT_EQ(stored(rig, 2), stored(rig, 0));
  EXPECT_LT(rig.traffic.bytes, kLarge);
  EXPECT_LT(rig.traffic.written_bytes, kLarge);
}

TEST(Commit, RenewalGivesTheSameLeaderAHigherEpoch) {
  for (const int nodes : {1, 3}) {
    Rig rig(nodes);
    rig.at(0).renew_epoch(kRegion, rig.now());
    EXPECT_EQ(rig.at(0).leading(kRegion), std::nullopt);
    rig.run(20ms);
    EXPECT_EQ(rig.at(0).leading(kRegion), Epoch{2});
  }
}

}  // namespace
}  // namespace harborline::replica
