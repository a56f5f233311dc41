// Whole nodes, of which one alone has a flag when the power fails. Its disk is the same as if the flag had
// been committed and the other four had gone back.
#include <gtest/gtest.h>

#include "bench/faults/testbed.h"

namespace harborline::faults {
namespace {

bool has_flag(const Machine& machine) {
  return std::ranges::any_of(machine.disk(), [](const auto& entry) {
    const TableEntries flags = entries_of(entry.second.state, Table::kFlag);
    return flags.begin() != flags.end();
  });
}

class LastWrite : public testing::TestWithParam<int> {};

TEST_P(LastWrite, AFlagThatOneDiskHadAtAPowerCutComesBackWithIt) {
  static const Town town;
  World world(GetParam(), false);
  Testbed testbed(world, town, Map::kQuarters, 0);
  const auto flags = [&] { return testbed.ledger.find(testbed.liar)->dossier.open_flags.size(); };
  Machine& quickest = testbed.machines.at(GetParam() % kMachines);
  for (Machine& machine : testbed.machines) machine.set_disk_delay(&machine == &quickest ? 1ms : 10ms);
  while (world.now() < 8s && std::ranges::none_of(testbed.machines, has_flag)) world.run_for(50us);
  const auto found = std::ranges::find_if(testbed.machines, has_flag);
  ASSERT_NE(found, testbed.machines.end());
  Machine& witness = *found;
  for (Vehicle& vehicle : testbed.vehicles) vehicle.fall_silent(1min);
  for (Machine& machine : testbed.machines) {
    Machine::Disk synced = machine.disk();
    machine.crash(Machine::Crash::kPowerLoss, &machine == &witness ? 5s : 1s);
    if (&machine != &witness) machine.replace_disk(std::move(synced));
  }
  world.run_for(4900ms);
  ASSERT_EQ(flags(), 0);
  world.run_for(4s);
  EXPECT_EQ(flags(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LastWrite, testing::Range(0, 8));

// EH3. A sync that has yet to end leaves nothing on a disk, so no design can keep what came during it.
TEST(SameInputs, AfterAPowerCutSlowDisksAreTheSameWhetherOrNotTheLastReportsCame) {
  const Town town;
  const auto disks_after = [&](bool reports_go_on) {
    World world(1, false);
    Testbed testbed(world, town, Map::kWhole, 0);
    world.run_for(2s);
    for (Machine& machine : testbed.machines) machine.set_disk_delay(200ms);
    world.run_for(2s);
    for (Vehicle& vehicle : testbed.vehicles) vehicle.fall_silent(reports_go_on ? 0s : 1s);
    world.run_for(199ms);
    std::vector<State> disks;
    disks.reserve(testbed.machines.size());
    for (const Machine& machine : testbed.machines) disks.push_back(machine.disk().begin()->second.state);
    return std::pair(disks, testbed.network.fingerprint());
  };
  const auto [with_reports, without] = std::pair(disks_after(true), disks_after(false));
  EXPECT_NE(with_reports.second, without.second);
  EXPECT_EQ(with_reports.first, without.first);
}

}  // namespace
}  // namespace harborline::faults
