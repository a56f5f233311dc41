#include <gmock/gmock.h>

#include "base/error.h"
#include "replica/vouch.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

using testing::HasSubstr;

constexpr Key kFlag{Table::kFlag, 1};

// Commits a flag that node 2 doesn't get.
void commit_on_first_two(Rig& rig) {
  rig.isolate(2);
  rig.put(kFlag, Bytes{1});
  rig.run(200ms);
}

void vouch(Rig& rig, int node) { rig.at(node).vouch(kRegion, "ada", "the cabinet burnt", {rig.now()}); }

TEST(Recovery, APowerCutHealsSoonAfterTheLastStart) {
  Rig rig;
  for (const int node : {0, 1, 2}) rig.cut_power(node);
  rig.start(1);
  rig.start(0);
  rig.run(5s);
  EXPECT_EQ(rig.leader(), std::nullopt);
  EXPECT_EQ(rig.status(0).waiting_on, std::vector{NodeId{2}});
  EXPECT_THAT(rig.status(0).trouble, HasSubstr("until it hears from node 2"));
  rig.start(2);
  EXPECT_LT(rig.run_until_led_by(0), 30ms);
  EXPECT_EQ(rig.epoch(), 2);
}

TEST(Recovery, APowerCutHealsWithAnyOneNodeAbsentAndAnyOneDiskOldOrBlank) {
  for (const int nodes : {4, 5}) {
    for (int absent = 0; absent < nodes; ++absent) {
      for (int spoilt = 0; spoilt < 2 * nodes; ++spoilt) {
        Rig rig(nodes);
        const auto bad_disk = spoilt < nodes ? rig.disk(spoilt) : std::nullopt;
        rig.put(kFlag, Bytes{1});
        rig.run(200ms);
        for (int node = 0; node < nodes; ++node) rig.cut_power(node);
        rig.disk(spoilt % nodes) = bad_disk;
        for (int node = 0; node < nodes; ++node) {
          if (node != absent) rig.start(node);
        }
        ASSERT_LT(rig.run_until([&] { return rig.leader().has_value(); }, 5s), 200ms);
        EXPECT_TRUE(rig.at(rig.leader().value_or(0)).state(kRegion).contains(kFlag));
      }
    }
  }
}

TEST(Recovery, AFollowerRestartsWhileTheOldLeaderIsStillDead) {
  for (const int nodes : {4, 5}) {
    for (int restarted = 1; restarted < nodes; ++restarted) {
      Rig rig(nodes);
      rig.kill(0);
      rig.run(10s);
      rig.kill(restarted);
      rig.start(restarted);
      rig.run(400ms);
      EXPECT_TRUE(rig.leader());
      EXPECT_NE(rig.status(restarted).role, Role::kRecovering);
    }
  }
}

TEST(Recovery, TwoOldDisksAndAnAbsentNodeBeginAProbationWithNoOperator) {
  for (const bool epoch_is_reused : {false, true}) {
    Rig rig(4);
    rig.expects_loss = true;
    const std::array old_disks{rig.disk(1), rig.disk(2), rig.disk(3)};
    if (epoch_is_reused) rig.at(0).renew_epoch(kRegion, rig.now());
    rig.put(kFlag, Bytes{1});
    rig.run(500ms);
    for (const int node : {0, 1, 2, 3}) rig.kill(node);
    for (const int node : {1, 2, 3}) rig.disk(node) = old_disks.at(node - 1);
    for (const int node : {1, 2, 3}) rig.start(node);
    rig.run(1s);
    EXPECT_FALSE(rig.disk(1).value().state.contains(kDoubtKey));

    rig.start(0);
    rig.run(5s);
    EXPECT_TRUE(rig.disk(1).value().state.contains(kDoubtKey));
    rig.run(5s);
    EXPECT_TRUE(rig.disk(1).value().state.contains(kFlag));
    EXPECT_EQ(rig.leader(), 0);
    EXPECT_EQ(rig.status(0).trouble, "");
    EXPECT_EQ(rig.status(0).waiting_on, std::vector<NodeId>{});
  }
}

TEST(Recovery, APromiseIsNotCountedOnceItsDiskIsRolledBack) {
  Rig rig(5);
  const auto old_disk = rig.disk(2);
  for (const int node : {0, 4}) rig.kill(node);
  rig.run_until([&] { return rig.status(1).role == Role::kCandidate; }, 1s);
  const std::uint64_t sequence = rig.status(1).sequence;
  rig.block(1, 3);
  rig.run(20ms);
  ASSERT_EQ(rig.status(1).waiting_on, (std::vector{NodeId{0}, NodeId{3}, NodeId{4}}));
  rig.kill(2);
  rig.disk(2) = old_disk;
  rig.start(2);
  rig.heal();
  rig.run(1s);
  EXPECT_EQ(rig.status(1).sequence, sequence);
}

TEST(Recovery, ADeposedLeaderAdmitsNobody) {
  Rig rig(5);
  for (const int near : {0, 1}) {
    for (const int far : {2, 3, 4}) {
      rig.block(near, far);
      rig.block(far, near);
    }
  }
  rig.run_until_led_by(2);
  rig.kill(1);
  rig.start(1);
  rig.run(1s);
  EXPECT_EQ(rig.status(1).role, Role::kRecovering);
}

TEST(Recovery, OneAndTwoNodesRestart) {
  for (const int nodes : {1, 2}) {
    Rig rig(nodes);
    rig.kill(0);
    rig.run(1s);
    rig.start(0);
    EXPECT_LT(rig.run_until([&] { return rig.leader().has_value(); }, 1s), 100ms);
  }
}

TEST(Recovery, AnOldDiskMakesNoMajorityWithAReplicaThatIsBehind) {
  Rig rig;
  const auto old_disk = rig.disk(1);
  commit_on_first_two(rig);
  rig.cut_power(0);
  rig.cut_power(1);
  rig.disk(1) = old_disk;
  rig.start(1);
  rig.heal();
  rig.run(5s);
  EXPECT_EQ(rig.leader(), std::nullopt);
  rig.start(0);
  rig.run(300ms);
  EXPECT_TRUE(rig.disk(1).value().state.contains(kFlag));
  EXPECT_TRUE(rig.leader());
}

TEST(Recovery, ABlankOrUnreadableDiskIsRefilled) {
  for (const auto& disk :
       {std::optional<StoredReplica>{}, {{kRegion, Bytes{7, 7}, {{{Table::kResident}, {}}}}}}) {
    Rig rig;
    commit_on_first_two(rig);
    for (const int node : {0, 1, 2}) rig.cut_power(node);
    rig.heal();
    rig.disk(0) = disk;
    for (const int node : {0, 1, 2}) rig.start(node);
    EXPECT_LT(rig.run_until_led_by(1), 300ms);
    rig.run(50ms);
    EXPECT_TRUE(rig.at(1).state(kRegion).contains(kFlag));
    EXPECT_EQ(rig.disk(0).value().state, rig.at(1).state(kRegion));
  }
}

TEST(Recovery, TwoBlankDisksStopUntilAnOperatorVouches) {
  Rig rig;
  for (const int node : {0, 1}) {
    rig.kill(node);
    rig.disk(node).reset();
  }
  for (const int node : {0, 1}) rig.start(node);
  rig.run(5s);
  EXPECT_EQ(rig.leader(), std::nullopt);
  EXPECT_TRUE(rig.status(0).blank);
  EXPECT_THAT(rig.status(0).trouble, HasSubstr("node 0, node 1 have blank disks"));

  vouch(rig, 0);
  EXPECT_LT(rig.run_until_led_by(2), 3s);
  rig.run(5s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 2}));
  EXPECT_EQ(rig.leader(), 0);
}

TEST(Recovery, AVouchGoesOnFromTheNewestCopyAndIsOnTheRecord) {
  Rig rig(4, 1, 3);
  commit_on_first_two(rig);
  for (const int node : {0, 1, 2}) rig.cut_power(node);
  rig.heal();
  for (const int node : {1, 2}) rig.start(node);
  rig.run(1s);
  for (const int node : {1, 2}) vouch(rig, node);
  rig.run(5s);
  ASSERT_EQ(rig.leader(), 1);
  EXPECT_EQ(rig.members(), (std::set{1, 2, 3}));

  const State& state = rig.at(1).state(kRegion);
  EXPECT_TRUE(state.contains(kFlag));
  const auto record = read_vouch(state.at({Table::kVouch, rig.epoch()})).value_or(VouchRecord{});
  EXPECT_EQ(record.by, "ada");
  EXPECT_EQ(record.reason, "the cabinet burnt");
  EXPECT_EQ(record.disk, NodeId{1});
  EXPECT_EQ(record.given_up, std::vector{NodeId{0}});
}

TEST(Recovery, ASoleSurvivorGoesOnAfterAVouchAndTheOthersFindThemselvesUnseated) {
  Rig rig(5, 1, 3);
  for (const int node : {0, 1}) rig.cut_power(node);
  rig.run(3s);
  EXPECT_THAT(rig.status(2).trouble, HasSubstr("vouch"));
  vouch(rig, 2);
  rig.run(5s);
  EXPECT_EQ(rig.members(), (std::set{2, 3, 4}));
  rig.prefer({2, 3, 4});
  for (const int node : {0, 1}) rig.start(node);
  rig.run(1s);
  EXPECT_EQ(rig.leader(), 2);
  EXPECT_FALSE(rig.has_replica(0));
  EXPECT_FALSE(rig.has_replica(1));
}

TEST(Recovery, AVouchIsRefusedWhileTheRegionIsServed) {
  Rig rig(6);
  for (const int node : {0, 1, 3, 5}) EXPECT_THROW(vouch(rig, node), Error);
  rig.cut_power(2);
  rig.block(2, 1);
  rig.start(2);
  rig.run(2s);
  EXPECT_THROW(vouch(rig, 2), Error);
}

TEST(Recovery, BlankDisksAloneNeverStartARegion) {
  for (const int nodes : {1, 3}) {
    Rig rig(nodes);
    for (int node = 0; node < nodes; ++node) {
      rig.cut_power(node);
      rig.disk(node).reset();
    }
    for (int node = 0; node < nodes; ++node) rig.start(node);
    rig.run(5s);
    EXPECT_EQ(rig.leader(), std::nullopt);
    EXPECT_THAT(rig.status(0).trouble, HasSubstr("has no copy"));
  }
}

}  // namespace
}  // namespace harborline::replica
