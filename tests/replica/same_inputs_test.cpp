// Known issues that no rule can mend. In each, the nodes that serve wrongly have the same disks, and hear as
// little, as nodes that must serve.
#include <gtest/gtest.h>

#include "replica/timing.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

constexpr Key kFlag{Table::kFlag, 1};

using Disks = std::vector<std::pair<Bytes, State>>;

Disks disks_of(Rig& rig, int nodes) {
  Disks disks;
  for (int node = 0; node < nodes; ++node) {
    const StoredReplica disk = rig.disk(node).value_or(StoredReplica{});
    disks.emplace_back(disk.header, disk.state);
  }
  return disks;
}

void commit_flag(Rig& rig) {
  rig.put(kFlag, Bytes{1});
  rig.run(4s);
  ASSERT_TRUE(rig.disk(0).value().state.contains(kFlag));
}

// The first nodes of the rig restart, from their disks of before `meanwhile`. Returns what they start with.
Disks restart_from_before(Rig& rig, int nodes, int all, const std::function<void()>& meanwhile) {
  rig.expects_loss = true;
  std::vector<std::optional<StoredReplica>> copies(nodes);
  for (int node = 0; node < nodes; ++node) copies[node] = rig.disk(node);
  meanwhile();
  for (int node = 0; node < all; ++node) rig.cut_power(node);
  for (int node = 0; node < nodes; ++node) rig.disk(node) = copies[node];
  Disks disks = disks_of(rig, nodes);
  for (int node = 0; node < nodes; ++node) rig.start(node);
  rig.run(3s);
  EXPECT_TRUE(rig.at(0).leading(kRegion));
  EXPECT_FALSE(rig.disk(0).value().state.contains(kFlag));
  return disks;
}

// Z7. The panel's marks are on those disks too.
TEST(SameInputs, EveryDiskPutBackIsAPowerCutAtTheTimeOfTheCopy) {
  Rig cut(6);
  Rig put_back(6);
  for (Rig* rig : {&cut, &put_back}) rig->seat_panel();
  EXPECT_EQ(restart_from_before(cut, 6, 6, [] {}),
            restart_from_before(put_back, 6, 6, [&] { commit_flag(put_back); }));
}

// RS3. The machine's cluster file goes back with its disk.
TEST(SameInputs, AMachineRestoredFromBeforeItsClusterGrewIsAClusterThatNeverDid) {
  Rig alone(5, 1, 1);
  Rig grown(5, 1, 1);
  for (Rig* rig : {&alone, &grown}) rig->prefer({0});
  const auto grow = [&] {
    grown.prefer({0, 1, 2, 3, 4});
    grown.run(6s);
    commit_flag(grown);
    EXPECT_EQ(grown.members().size(), 5);
    grown.old_files[0] = {NodeId{0}};
  };
  EXPECT_EQ(restart_from_before(alone, 1, 5, [] {}), restart_from_before(grown, 1, 5, grow));
}

// L7. Neither side hears the other, and each has a twin in which the other is dead.
TEST(SameInputs, ToEachSideOfAVouchAcrossACutTheOtherIsDead) {
  enum Other : std::uint8_t { kCutOff, kFourAreDead, kOneIsDead };
  std::map<Other, Disks> disks;
  for (const Other other : {kCutOff, kFourAreDead, kOneIsDead}) {
    Rig rig(5);
    rig.expects_loss = true;
    rig.isolate(4);
    for (int node = 0; node < 5; ++node) {
      if (other == (node == 4 ? kOneIsDead : kFourAreDead)) rig.cut_power(node);
    }
    rig.run(2 * kStandbyInterval);
    disks[other] = disks_of(rig, 5);
    if (rig.is_up(4)) rig.at(4).vouch(kRegion, "ada", "the others burnt", {rig.now()});
    rig.run(2 * kVouchWait);
    for (const int node : {0, 4}) {
      EXPECT_TRUE(!rig.is_up(node) || rig.at(node).status(rig.now()).at(0).has_majority) << other << node;
    }
  }
  EXPECT_EQ(disks[kCutOff][4], disks[kFourAreDead][4]);
  EXPECT_NE(disks[kCutOff][0], disks[kFourAreDead][0]);
  for (int node = 0; node < 4; ++node) EXPECT_EQ(disks[kCutOff][node], disks[kOneIsDead][node]);
}

// AO5. The members that a vouch gave up return with those nodes of the panel that never heard of it.
TEST(SameInputs, ToThoseThatAForcedVouchGaveUpItIsAPowerCutAfterWhichOneNodeStaysOff) {
  for (const int nodes : {5, 9}) {
    Rig cut(nodes);
    Rig vouched(nodes);
    const auto vouch = [&] {
      for (int node = 0; node < nodes; ++node) {
        if (node != 4) vouched.cut_power(node);
      }
      vouched.run(2 * kStandbyInterval);
      vouched.at(4).vouch(kRegion, "ada", "the others burnt", {vouched.now()}, nodes > 5);
      vouched.run(2 * kVouchWait);
      EXPECT_TRUE(vouched.at(4).leading(kRegion));
    };
    std::map<Rig*, Disks> disks;
    for (Rig* rig : {&cut, &vouched}) {
      rig->seat_panel();
      rig->expects_loss = true;
      if (rig == &vouched) vouch();
      for (int node = 0; node < nodes; ++node) rig->cut_power(node);
      rig->disk(4).reset();
      disks[rig] = disks_of(*rig, nodes);
      for (int node = 0; node < nodes; ++node) {
        if (node != 4) rig->start(node);
      }
      rig->run(3s);
      EXPECT_TRUE(rig->at(0).leading(kRegion));
    }
    EXPECT_EQ(disks[&cut], disks[&vouched]);
  }
}

// The first nodes stop, and the rest commit and publish a flag, or else lose their power too. Then the first
// return with one more, whose disk is from when they stopped.
Disks return_with_one_more(Rig& rig, int first, int all, bool goes_on) {
  rig.expects_loss = true;
  for (int node = 0; node < first; ++node) rig.cut_power(node);
  const std::optional<StoredReplica> old_disk = rig.disk(first);
  if (goes_on) {
    rig.run(2 * kStandbyInterval);
    rig.put(kFlag, Bytes{1});
    rig.run(1s);
    const int leader = rig.leader().value();
    EXPECT_TRUE(rig.at(leader).state(kRegion).contains(kFlag) && rig.at(leader).has_published(kRegion));
  }
  for (int node = first; node < all; ++node) rig.cut_power(node);
  rig.disk(first) = old_disk;
  return disks_of(rig, first + 1);
}

// Z14 on five nodes, and XO9 on three, whose third is revoked. Those that return must wait, since in one case
// they lack a confirmed flag, and an epoch that was served.
TEST(SameInputs, ABareMajorityOfASmallClusterCannotTellAnOldDiskFromAPowerCut) {
  for (const int nodes : {3, 5}) {
    Rig cut(nodes);
    Rig gone_on(nodes);
    for (Rig* rig : {&cut, &gone_on}) rig->seat_panel();
    EXPECT_EQ(return_with_one_more(cut, nodes / 2, nodes, false),
              return_with_one_more(gone_on, nodes / 2, nodes, true));
    for (int node = 0; node <= nodes / 2; ++node) gone_on.start(node);
    gone_on.run(10s);
    for (int node = 0; node <= nodes / 2; ++node) EXPECT_FALSE(gone_on.at(node).leading(kRegion));
  }
}

// So no leap is sure to pass the epochs that were served.
TEST(SameInputs, ALoneCopyIsTheSameHoweverManyEpochsItHasMissed) {
  Rig stopped(9);
  Rig gone_on(9);
  for (Rig* rig : {&stopped, &gone_on}) {
    rig->seat_panel();
    rig->cut_power(0);
  }
  while (gone_on.epoch() < 1100) {
    gone_on.run_until([&] { return gone_on.leader().has_value(); }, 5s);
    gone_on.run(20ms);
    gone_on.at(gone_on.leader().value()).renew_epoch(kRegion, gone_on.now());
  }
  EXPECT_EQ(disks_of(stopped, 1), disks_of(gone_on, 1));
}

}  // namespace
}  // namespace harborline::replica
