#include "bench/faults/blackouts.h"

#include "bench/faults/stories.h"
#include "replica/messages.h"

namespace harborline::faults {
namespace {

constexpr Duration kStartWithin = 5s;
// A member is replaced after 30 s of absence.
constexpr Duration kLongBattery = 32s;
constexpr int kMostLongBatteries = 3;
// From the last machine's return, until regions have leaders and until they have all their members again.
constexpr Duration kRestartWithin = 10s;
constexpr Duration kWholeWithin = 30s;
constexpr std::size_t kLargestPanel = 9;

std::vector<Machine*> shuffled(Testbed& testbed) {
  std::vector<Machine*> order;
  for (Machine& machine : testbed.machines)
    order.insert(order.begin() + testbed.world.below(order.size() + 1), &machine);
  return order;
}

// The region's rosters by its newest disks, of which one is sure to have the last commit.
std::vector<std::vector<NodeId>> last_rosters(const Testbed& testbed, RegionId region) {
  std::multimap<replica::Version, replica::Membership, std::greater<>> newest_first;
  for (const Machine& machine : testbed.machines) {
    const auto stored = machine.disk().find(region);
    const auto header =
        stored != machine.disk().end() ? replica::read_header(stored->second.header) : std::nullopt;
    if (header && header->has_version())
      newest_first.emplace(replica::read(header->version()), replica::read(header->membership()));
  }
  std::vector<std::vector<NodeId>> rosters;
  for (std::size_t disks = 0; const auto& [version, membership] : newest_first) {
    rosters.push_back(membership.roster.nodes);
    if (!membership.next.empty()) rosters.push_back(membership.next);
    if (2 * ++disks > membership.roster.nodes.size()) break;
  }
  return rosters;
}

// Those that have a majority of their members running, unless too few run to fence the rest out. Any two
// such sets of machines share two, of which one may have an old disk.
std::vector<RegionId> regions_owed(const Testbed& testbed) {
  const auto runs = [&](NodeId node) { return testbed.machines.at(raw(node)).running(); };
  const std::size_t panel = std::min(testbed.machines.size(), kLargestPanel);
  const std::size_t away =
      testbed.machines.size() - std::ranges::count_if(testbed.machines, &Machine::running);
  std::vector<RegionId> owed;
  for (std::size_t index = 0; index < testbed.ledger.region_count() && 2 * away + 2 <= panel; ++index) {
    const auto has_majority = [&](const std::vector<NodeId>& roster) {
      return 2 * std::ranges::count_if(roster, runs) > std::ssize(roster);
    };
    if (std::ranges::all_of(last_rosters(testbed, static_cast<RegionId>(index)), has_majority))
      owed.push_back(static_cast<RegionId>(index));
  }
  return owed;
}

void demand_restart(Testbed& testbed) {
  World& world = testbed.world;
  const std::vector<RegionId> owed = regions_owed(testbed);
  const Duration deadline = world.now() + kRestartWithin;
  await(world, deadline, [&]() -> std::optional<std::string> {
    for (const RegionId region : owed) {
      if (testbed.leader_of(region) == nullptr)
        return fmt::format("a majority restarts: r{} has no leader", raw(region));
    }
    return std::nullopt;
  });
  if (owed.size() < testbed.ledger.region_count()) return;
  await(world, deadline, [&] { return lack_of_service(testbed, false); });
  await(world, deadline + kProbation, [&] { return lack_of_service(testbed, true); });
}

}  // namespace

void black_out(World& world, const Town& town, int stay_off) {
  Testbed testbed(world, town, Map::kQuarters, world.between(3, Convoy::kTopSpeedMps));
  Nemesis nemesis(testbed);
  await(world, kStartWithin, [&] { return testbed.flaw(); });
  world.run_for(world.between(100ms, 3s));
  std::vector<Machine*> order = shuffled(testbed);
  Machine& copied = *order.at(world.below(order.size()));
  const Machine::Backup backup = copied.backup();

  const Layout layout = testbed.cluster->layout();
  const auto zone_of = [&](const Machine* machine) { return layout.zone_of(NodeId(machine->number())); };
  if (const auto spared = zone_of(order.back()); spared != 0 && world.chance(0.3))
    std::erase_if(order, [&](const Machine* machine) { return zone_of(machine) == spared; });
  const int long_batteries = world.below(kMostLongBatteries + 1);
  for (int turn = 0; Machine * machine : order) {
    world.tally.count(Fault::kPowerLoss);
    machine->crash(Machine::Crash::kPowerLoss, std::nullopt);
    world.run_for(turn++ < long_batteries ? kLongBattery + world.between(-3s, 3s) : world.scattered(1ms, 2s));
  }
  if (testbed.referee.caught_at()) testbed.referee.bar_liar_from(world.now() + 1s);

  const bool has_old_disk = !copied.running() && world.chance(0.5);
  if (has_old_disk) {
    world.tally.count(Fault::kOldDisk);
    copied.replace_disk(backup.replicas, backup.rows);
  }
  order = shuffled(testbed);
  std::erase_if(order, [](const Machine* machine) { return machine->running(); });
  std::vector<Machine*> late;
  for (Machine* machine : order) {
    if (std::ssize(late) < stay_off && zone_of(machine) == zone_of(order.front())) {
      late.push_back(machine);
    } else {
      world.run_for(world.scattered(1ms, 2s));
      machine->start();
    }
  }
  // With a member away too, the panel may know of a commit that an old disk has lost. The region then waits.
  has_old_disk&& stay_off > 0 ? world.run_for(kRestartWithin) : demand_restart(testbed);
  world.run_for(world.between(Duration{}, 2s));
  for (Machine* machine : late) machine->start();
  demand_recovery(testbed, nemesis, kWholeWithin);
  demand_row_on_every_disk(testbed);
  world.tally.simulated = world.now();
  world.tally.fingerprint = testbed.network.fingerprint();
}

}  // namespace harborline::faults
