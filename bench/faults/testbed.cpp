#include "bench/faults/testbed.h"

namespace harborline::faults {

Testbed::Testbed(World& its_world, const Town& town, Map map, double speed_mps)
    : world(its_world),
      cluster(town.cluster(map)),
      network(world, static_cast<int>(cluster->nodes.size())),
      ledger(world, cluster->city->region_count()),
      liar(town.credentials(Convoy::kLiar).certificate.identity.vehicle),
      convoy(world, cluster->city->plane(), speed_mps),
      referee(world, *cluster->city, ledger, convoy, liar) {
  for (std::size_t index = 0; index < cluster->nodes.size(); ++index)
    machines.emplace_back(Machine::Ties{world, network, ledger, referee}, cluster);
  for (int car = 0; car < Convoy::kCars; ++car) {
    const bool thinned = world.sparse && world.sensors.chance(0.6);
    vehicles.emplace_back(Vehicle::Ties{world, network, convoy, referee}, car,
                          town.credentials(car, thinned));
    if (world.sparse)
      world.trace("v{} reports every {} ms{}", car, vehicles.back().report_gap() / 1ms,
                  thinned ? ", thinned" : "");
  }
  for (Machine& machine : machines)
    world.after(world.between(Duration{}, 50ms), [&machine] { machine.start(); });
}

Machine* Testbed::leader_of(RegionId region) {
  for (Machine& machine : machines) {
    const auto status = machine.status(region);
    if (status && status->role == replica::Role::kLeader && status->has_majority) return &machine;
  }
  return nullptr;
}

void Testbed::demand_fresh(int odds) {
  int fresh = 0;
  int others = 0;
  for (Vehicle& vehicle : vehicles) {
    const Vehicle::Outcomes outcomes = vehicle.take_outcomes();
    fresh += outcomes.fresh;
    others += outcomes.degraded + outcomes.missed;
  }
  require(fresh >= odds * others, "recovery: {} scenes were fresh, and {} were not", fresh, others);
}

std::optional<std::string> Testbed::flaw() {
  for (std::size_t index = 0; index < ledger.region_count(); ++index) {
    const auto region = static_cast<RegionId>(index);
    const Machine* leader = leader_of(region);
    const auto led = leader != nullptr ? leader->status(region) : std::nullopt;
    if (!led) return fmt::format("r{} has no leader with a majority", index);
    const std::set<NodeId> members(led->route.members.begin(), led->route.members.end());
    const auto runs = [this](NodeId node) { return machines.at(raw(node)).running(); };
    const std::size_t running = std::ranges::count_if(cluster->active_nodes(), runs);
    if (members.size() != std::min(running, replica::kMembers))
      return fmt::format("r{} has {} members", index, members.size());
    for (const NodeId member : members) {
      const auto status = machines.at(raw(member)).status(region);
      const bool follows =
          status && status->role == replica::Role::kFollower && status->route.epoch == led->route.epoch;
      if (!follows && raw(member) != leader->number())
        return fmt::format("n{} does not follow r{}: {}", raw(member), index,
                           status ? status->trouble : "no replica");
    }
    const std::set<NodeId> before = std::exchange(members_[region], members);
    if (!before.empty() && before != members) world.tally.count(Event::kNewMembers);
  }
  return std::nullopt;
}

}  // namespace harborline::faults
