// The power fails everywhere just as a record is confirmed. Of the three members that committed it, only one
// returns, and with an old disk.
#include <gtest/gtest.h>

#include "base/contains.h"
#include "bench/faults/stories.h"
#include "judge/decisions.h"

namespace harborline::faults {
namespace {

constexpr RegionId kRegion{0};

bool has_any(const Machine& machine, Table table) {
  const auto stored = machine.disk().find(kRegion);
  return stored != machine.disk().end() && !std::ranges::empty(entries_of(stored->second.state, table));
}

class ConfirmedRecord : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  ConfirmedRecord() {
    await(world, 5s, [&] { return testbed.flaw(); });
    Machine& leader = *testbed.leader_of(kRegion);
    members.push_back(&leader);
    const replica::ReplicaStatus status = leader.status(kRegion).value();
    for (const NodeId node : status.route.members) {
      if (raw(node) != leader.number()) members.push_back(&testbed.machines.at(raw(node)));
    }
  }

  void stop_two_members_if_wanted() {
    if (!std::get<1>(GetParam())) return;
    for (Machine* machine : std::span(members).last(2)) machine->crash(Machine::Crash::kPowerLoss, {});
    world.run_for(300ms);
  }
  void take_backups() {
    for (Machine* machine : members) backups[machine] = machine->backup();
  }
  void run_until(const std::function<bool()>& is_done) {
    while (world.now() < 30s && !is_done()) world.run_for(50us);
    ASSERT_TRUE(is_done());
  }
  void clear() {
    const judge::Dossier& dossier = testbed.ledger.find(testbed.liar)->dossier;
    members[0]->ask(
        {testbed.referee.asking_about(testbed.liar, true),
         host::ClearFlags{testbed.liar, dossier.flags_raised, "an appeal", judge::seen_in(dossier)}});
  }

  // No leader may lack it, and one must come once those that were away are back.
  void expect_to_survive(Table table) {
    for (Vehicle& vehicle : testbed.vehicles) vehicle.fall_silent(1h);
    std::ranges::stable_partition(members, [&](const Machine* machine) { return has_any(*machine, table); });
    for (Machine& machine : testbed.machines) machine.crash(Machine::Crash::kPowerLoss, {});
    world.tally.count(Fault::kOldDisk);
    members[2]->replace_disk(backups.at(members[2]).replicas, backups.at(members[2]).rows);
    for (Machine& machine : testbed.machines) {
      if (&machine != members[0] && &machine != members[1]) machine.start();
    }
    world.run_for(10s);
    const Machine* leader = testbed.leader_of(kRegion);
    EXPECT_TRUE(leader != nullptr ? has_any(*leader, table) : std::get<1>(GetParam()));
    members[0]->start();
    world.run_for(5s);
    ASSERT_NE(testbed.leader_of(kRegion), nullptr);
    EXPECT_TRUE(has_any(*testbed.leader_of(kRegion), table));
  }

  static inline const Town town{3};
  World world{static_cast<std::uint64_t>(std::get<0>(GetParam())), false};
  Testbed testbed{world, town, Map::kWhole, 0};
  std::vector<Machine*> members;  // The leader is the first.
  std::map<Machine*, Machine::Backup> backups;
};

TEST_P(ConfirmedRecord, AFlagThatIsOnTheFeedSurvives) {
  take_backups();
  stop_two_members_if_wanted();
  run_until([&] { return testbed.referee.caught_at().has_value(); });
  expect_to_survive(Table::kFlag);
}

TEST_P(ConfirmedRecord, ADecisionThatIsAnsweredSurvives) {
  run_until([&] { return testbed.referee.caught_at().has_value(); });
  take_backups();
  stop_two_members_if_wanted();
  clear();
  run_until([&] { return testbed.referee.orders_confirmed() > 0; });
  expect_to_survive(Table::kClearance);
}

TEST_P(ConfirmedRecord, NoDecisionIsConfirmedWhileOnlyThreeNodesRunButTheRegionServes) {
  run_until([&] { return testbed.referee.caught_at().has_value(); });
  for (Machine& machine : testbed.machines) {
    if (!contains(std::span(members).first(3), &machine)) machine.crash(Machine::Crash::kPowerLoss, {});
  }
  world.run_for(1s);
  clear();
  world.run_for(std::get<1>(GetParam()) ? 5s : 1s);
  EXPECT_TRUE(has_any(*members[0], Table::kClearance));
  EXPECT_EQ(testbed.referee.orders_confirmed(), 0);
  EXPECT_EQ(lack_of_service(testbed, false), std::nullopt);
  members[3]->start();
  world.run_for(1s);
  EXPECT_EQ(testbed.referee.orders_confirmed(), std::get<1>(GetParam()) ? 0 : 1) << "a long wait is refused";
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConfirmedRecord, testing::Combine(testing::Range(0, 4), testing::Bool()));

}  // namespace
}  // namespace harborline::faults
