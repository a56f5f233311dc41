#include "cluster/revocations.h"

#include <algorithm>

#include "base/contains.h"
#include "cluster/cluster_codec.h"

namespace harborline::cluster {
namespace {

using Acts = std::set<Act>;

std::optional<VehicleId> vehicle_of(const Act& act) {
  if (act.nameless) return act.nameless;
  if (act.kind == kGatewayWidened || act.kind == kGatewayNarrowed) return vehicle_id(act.detail);
  if (act.kind == kEnrolled || act.kind == kRekey || act.kind == kVehicleRevoked)
    return vehicle_id(act.subject);
  return std::nullopt;
}

Act without_name(Act act) {
  act.nameless = vehicle_of(act);
  if (act.nameless) act.detail.clear();
  if (act.nameless && act.kind != kGatewayWidened && act.kind != kGatewayNarrowed) act.subject.clear();
  return act;
}

bool revokes(const Act& act) {
  constexpr auto kKinds = std::to_array<std::string_view>(
      {kRekey, kVehicleRevoked, kVehicleErased, kOperatorRevoked, kRoleSet, kNodeRevoked, kNodeReplaced,
       kGatewayRevoked, kGatewayNarrowed, kClusterRestored});
  return contains(kKinds, act.kind);
}

// Without vehicles' names, so that an act is the same after an erasure as before.
Acts revoking_acts(const Cluster& cluster) {
  Acts acts;
  for (const Act& act : cluster.history) {
    if (revokes(act)) acts.insert(without_name(act));
  }
  return acts;
}

std::map<VehicleId, Acts> by_vehicle(const Acts& acts) {
  std::map<VehicleId, Acts> found;
  for (const Act& act : acts) {
    if (act.nameless && act.kind != kGatewayNarrowed) found[*act.nameless].insert(act);
  }
  return found;
}

void take_sole_keys(Cluster& cluster, const Cluster& other) {
  auto own_acts = by_vehicle(revoking_acts(cluster));
  for (const auto& [vehicle, acts] : by_vehicle(revoking_acts(other))) {
    const Acts& own = own_acts[vehicle];
    if (std::ranges::includes(own, acts)) continue;
    const auto sole = other.sole_keys.find(vehicle);
    const bool other_knew_all = std::ranges::includes(acts, own) && sole != other.sole_keys.end();
    cluster.sole_keys[vehicle] = other_knew_all ? sole->second : std::nullopt;
    // A rekeying also says which group and profile the new key has.
    if (const auto listed = other.vehicles.find(vehicle); other_knew_all && listed)
      cluster.vehicles[vehicle] = *listed;
  }
}

void take_gateways(Cluster& cluster, const Cluster& other) {
  for (const auto& [key, gateway] : other.gateways) {
    if (gateway.is_revoked) cluster.gateways[key] = gateway;
  }
  for (const auto& [vehicle, number] : other.withdrawals)
    cluster.withdrawals[vehicle] = std::max(cluster.withdrawals[vehicle], number);
  const Acts known = revoking_acts(cluster);
  for (const Act& act : revoking_acts(other)) {
    if (act.kind != kGatewayNarrowed || !act.nameless || known.contains(act)) continue;
    for (auto& [key, gateway] : cluster.gateways) {
      if (gateway.name == act.subject) gateway.vehicles.erase(*act.nameless);
    }
  }
}

bool knows(const Cluster& cluster, const Node& node) {
  const Node* listed = cluster.find(node.id);
  return (listed != nullptr && listed->key == node.key) || cluster.dismissals.contains(node.key);
}

void displace(Cluster& cluster, const Node& node) {
  if (cluster.dismissals.try_emplace(node.key).second) cluster.displaced.insert(node.key);
}

// A node that only the other lists may hold a quorum, and as a stranger it would serve on and hear of no
// revocation. So it is listed, or else dismissed if its id, name or address has gone to another, or its
// disk is from before a restore.
void take_nodes(Cluster& cluster, const Cluster& other) {
  const bool has_missed_a_restore = std::ranges::any_of(cluster.history, [&](const Act& act) {
    return act.kind == kClusterRestored && !contains(other.history, act);
  });
  for (const Node& node : other.nodes) {
    const auto is_in_its_place = [&](const Node& own) {
      return !own.is_revoked() && !cluster.dismissals.contains(own.key) &&
             (own.name == node.name || (own.host == node.host && own.endpoint.port == node.endpoint.port));
    };
    if (const Node* listed = cluster.find(node.id)) {
      if (listed->key != node.key) displace(cluster, node);
      if (listed->key == node.key && other.incarnation > cluster.incarnation)
        cluster.nodes[listed - cluster.nodes.data()].heir = node.heir;
      continue;
    }
    if (has_missed_a_restore || std::ranges::any_of(cluster.nodes, is_in_its_place)) displace(cluster, node);
    cluster.nodes.push_back(node);
    for (const Act& act : other.history) {
      if (act.kind == kNodeAdded && act.subject == node.name && !contains(cluster.history, act))
        cluster.history.push_back(act);
    }
  }
}

void shut_out_dismissed(Cluster& cluster) {
  std::erase_if(cluster.operators,
                [&](const Operator& each) { return cluster.dismissals.contains(each.key); });
  for (Node& node : cluster.nodes) {
    if (cluster.dismissals.contains(node.key)) node.standing = Standing::kRevoked;
  }
}

}  // namespace

bool has_revocations_of(const Cluster& cluster, const Cluster& other) {
  const auto is_let_in = [&](const Node& node) {
    return node.is_revoked() && cluster.node_with(node.key) != nullptr;
  };
  const auto is_known = [&](const auto& withdrawal) {
    const auto own = cluster.withdrawals.find(withdrawal.first);
    return own != cluster.withdrawals.end() && own->second >= withdrawal.second;
  };
  return cluster.format >= other.format && std::ranges::all_of(other.withdrawals, is_known) &&
         std::ranges::includes(revoking_acts(cluster), revoking_acts(other)) &&
         std::ranges::includes(cluster.revoked_keys, other.revoked_keys) &&
         std::ranges::none_of(other.nodes, is_let_in) &&
         std::ranges::all_of(other.nodes, [&](const Node& node) { return knows(cluster, node); });
}

void take_revocations(Cluster& cluster, const Cluster& other) {
  cluster.format = std::max(cluster.format, other.format);  // A raised format shuts out older programs.
  take_sole_keys(cluster, other);
  take_gateways(cluster, other);
  cluster.revoked_keys.insert(other.revoked_keys.begin(), other.revoked_keys.end());
  for (const auto& [key, signature] : other.dismissals) {
    if (!other.displaced.contains(key) && cluster.displaced.erase(key) > 0) cluster.dismissals.erase(key);
    cluster.dismissals.emplace(key, signature);
  }
  // A file of format 2 may have no dismissals, but it marks its revoked nodes and names its revoked
  // operators.
  for (const Node& node : other.nodes) {
    if (node.is_revoked()) cluster.dismissals.try_emplace(node.key);
  }
  const Acts known = revoking_acts(cluster);
  for (const Act& act : other.history) {
    if (!revokes(act) || known.contains(without_name(act))) continue;
    cluster.history.push_back(act);
    for (Operator& each : cluster.operators) {
      if (each.name != act.subject) continue;
      const Operator* there = other.operator_with(each.key);
      if (act.kind == kOperatorRevoked && there == nullptr) cluster.dismissals.try_emplace(each.key);
      if (act.kind == kRoleSet && there != nullptr) each.role = std::max(each.role, there->role);
    }
  }
  const std::vector<NodeId> before = cluster.active_nodes();
  take_nodes(cluster, other);
  cluster.incarnation = std::max(cluster.incarnation, other.incarnation);
  shut_out_dismissed(cluster);
  if (const auto left = cluster.active_nodes(); !left.empty() && left != before) cluster.place_regions();
  std::ranges::stable_sort(cluster.history, {}, &Act::version);
  forget_erased(cluster);
}

std::set<VehicleId> erased_in(const Cluster& cluster) {
  std::set<VehicleId> erased;
  for (const Act& act : cluster.history) {
    if (act.kind == kVehicleErased && act.nameless) erased.insert(*act.nameless);
    if (act.kind == kRekey) erased.erase(vehicle_id(act.subject));
  }
  return erased;
}

void forget_erased(Cluster& cluster) {
  const std::set<VehicleId> erased = erased_in(cluster);
  for (const VehicleId vehicle : erased) {
    cluster.vehicles.erase(vehicle);
    for (auto& [key, gateway] : cluster.gateways) gateway.vehicles.erase(vehicle);
  }
  if (erased.empty()) return;
  amend_history(cluster, [&](Act& act) {
    if (const auto vehicle = vehicle_of(act); vehicle && erased.contains(*vehicle)) act = without_name(act);
  });
}

}  // namespace harborline::cluster
