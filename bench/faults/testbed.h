#pragma once

#include "bench/faults/machine.h"
#include "bench/faults/town.h"
#include "bench/faults/vehicle.h"

namespace harborline::faults {

// A running cluster with its convoy, its network and its judges.
struct Testbed {
  Testbed(World& its_world, const Town& town, Map map, double speed_mps);

  // The machine that leads the region with a majority, if any does.
  Machine* leader_of(RegionId region);
  // Why the cluster is not whole: a region without a leader, or with a member that is down or not caught up.
  std::optional<std::string> flaw();
  // Since the vehicles' outcomes were last taken, this many reports got a fresh scene for each that did not.
  void demand_fresh(int odds);

  World& world;
  std::shared_ptr<const cluster::Cluster> cluster;
  Network network;
  Ledger ledger;
  VehicleId liar;
  Convoy convoy;
  Referee referee;
  std::deque<Machine> machines;
  std::deque<Vehicle> vehicles;

 private:
  std::map<RegionId, std::set<NodeId>> members_;
};

}  // namespace harborline::faults
