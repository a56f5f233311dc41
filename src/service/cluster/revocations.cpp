#include "cluster/revocations.h"

#include <algorithm>

#include "base/contains.h"
#include "cluster/cluster_codec.h"

namespace harborline::cluster {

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

namespace {

using Acts = std::set<Act>;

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

// Two acts of rival files are in no order, unless a restore lies between them. Its leap of the version shows
// that. The times must agree, since a directory that has missed the restore can still sign.
class Order {
 public:
  Order(const Cluster& one, const Cluster& other) {
    for (const Cluster* cluster : {&one, &other}) {
      for (const Act& act : cluster->history) {
        if (act.kind == kClusterRestored) restores_.insert(act.version);
      }
    }
  }

  bool has_restore_between(const Act& earlier, const Act& later) const {
    const auto restore = restores_.upper_bound(earlier.version);
    return restore != restores_.end() && *restore <= later.version;
  }
  bool is_before(const Act& earlier, const Act& later) const {
    return has_restore_between(earlier, later) && earlier.time < later.time;
  }
  // Whether `acts` has each of `others`, or one that is later.
  bool outdate(const Acts& acts, const Acts& others) const {
    return std::ranges::all_of(others, [&](const Act& other) {
      return acts.contains(other) ||
             std::ranges::any_of(acts, [&](const Act& act) { return is_before(other, act); });
    });
  }
  // Whether the cluster has a later act about the same subject, of one of these kinds.
  bool is_overruled(const Act& act, const Cluster& cluster,
                    std::initializer_list<std::string_view> kinds) const {
    return !restores_.empty() && std::ranges::any_of(cluster.history, [&](const Act& own) {
      return is_before(act, own) && own.subject == act.subject && contains(kinds, own.kind);
    });
  }

 private:
  std::set<std::uint64_t> restores_;  // Their versions.
};

// For each of these vehicles, the acts that set its enrolment, oldest first.
std::map<VehicleId, std::vector<Act>> enrolling_acts(const Cluster& cluster,
                                                     const std::set<VehicleId>& vehicles) {
  std::map<VehicleId, std::vector<Act>> found;
  if (vehicles.empty()) return found;
  for (const Act& act : whole_history(cluster)) {
    if ((act.kind == kEnrolled || act.kind == kRekey) && vehicles.contains(vehicle_id(act.subject)))
      found[vehicle_id(act.subject)].push_back(act);
  }
  return found;
}

// The detail of such an act begins with the group.
bool have_one_group(const Act& one, const Act& other) {
  const auto group_in = [](const Act& act) { return act.detail.substr(0, act.detail.find(", make \"")); };
  return group_in(one) == group_in(other);
}

// A rekeying brings its enrolment, but for what the cluster has set without its knowledge and not before it.
void take_enrolments(Cluster& cluster, const Cluster& other, const std::set<VehicleId>& rekeyed,
                     const Order& order) {
  auto own_acts = enrolling_acts(cluster, rekeyed);
  auto others_acts = enrolling_acts(other, rekeyed);
  for (const VehicleId vehicle : rekeyed) {
    const std::vector<Act>& acts = own_acts[vehicle];
    const auto is_superseded = [&](const Act& act) {
      return std::ranges::any_of(others_acts[vehicle], [&](const Act& rival) {
        return act == rival || order.is_before(act, rival);
      });
    };
    const auto basis = std::find_if(acts.rbegin(), acts.rend(), is_superseded);
    Enrolment taken = other.vehicles.at(vehicle);
    if (const auto own = cluster.vehicles.find(vehicle); own && basis != acts.rbegin()) {
      taken.make = own->make;
      taken.station = own->station;
      taken.thinned = own->thinned;
      const bool is_first = basis == acts.rend();  // Then what it left blank changes nothing.
      if (is_first && own->profile != SensorProfile{}) taken.profile = own->profile;
      if (is_first ? !own->group.empty() : !have_one_group(*basis, acts.back())) taken.group = own->group;
    }
    for (const auto& [key, gateway] : cluster.gateways) {
      if (gateway.vehicles.contains(vehicle)) taken.group = gateway.group.value_or(taken.group);
    }
    cluster.vehicles[vehicle] = taken;
  }
}

void take_sole_keys(Cluster& cluster, const Cluster& other, const Order& order) {
  auto own_acts = by_vehicle(revoking_acts(cluster));
  std::set<VehicleId> rekeyed;
  for (const auto& [vehicle, acts] : by_vehicle(revoking_acts(other))) {
    const Acts& own = own_acts[vehicle];
    if (order.outdate(own, acts)) continue;
    const auto sole = other.sole_keys.find(vehicle);
    const bool other_is_later = order.outdate(acts, own) && sole != other.sole_keys.end();
    cluster.sole_keys[vehicle] = other_is_later ? sole->second : std::nullopt;
    if (other_is_later && other.vehicles.contains(vehicle)) rekeyed.insert(vehicle);
  }
  take_enrolments(cluster, other, rekeyed, order);
}

void take_gateways(Cluster& cluster, const Cluster& other, const Order& order) {
  for (const auto& [key, gateway] : other.gateways) {
    if (gateway.is_revoked) cluster.gateways[key] = gateway;
  }
  const Acts known = revoking_acts(cluster);
  for (const Act& act : revoking_acts(other)) {
    if (act.kind != kGatewayNarrowed || !act.nameless || known.contains(act)) continue;
    if (order.is_overruled(act, cluster, {kGatewayAdded, kGatewayChanged})) continue;
    for (auto& [key, gateway] : cluster.gateways) {
      if (gateway.name == act.subject) gateway.vehicles.erase(*act.nameless);
    }
  }
}

void take_operators(Cluster& cluster, const Cluster& other, const Order& order) {
  const Acts known = revoking_acts(cluster);
  for (const Act& act : other.history) {
    if ((act.kind != kOperatorRevoked && act.kind != kRoleSet) || known.contains(act)) continue;
    for (Operator& each : cluster.operators) {
      if (each.name != act.subject) continue;
      const Operator* there = other.operator_with(each.key);
      if (act.kind == kOperatorRevoked && there == nullptr &&
          !order.is_overruled(act, cluster, {kOperatorAdded}))
        cluster.dismissals.try_emplace(each.key);
      if (act.kind == kRoleSet && there != nullptr && !order.is_overruled(act, cluster, {kRoleSet}))
        each.role = std::max(each.role, there->role);
    }
  }
}

// A rekeying that knew nothing of an erasure may have the higher version, and yet have come first. It loses
// its name, and so admits nobody.
void take_history(Cluster& cluster, const Cluster& other, const Order& order) {
  const Acts own = revoking_acts(cluster);
  const Acts others = revoking_acts(other);
  for (const Act& act : other.history) {
    if (revokes(act) && !own.contains(without_name(act))) cluster.history.push_back(act);
  }
  for (const Act& erasure : cluster.history) {
    if (erasure.kind != kVehicleErased || own.contains(erasure) == others.contains(erasure)) continue;
    const Acts& beside_it = own.contains(erasure) ? own : others;
    for (Act& act : cluster.history) {
      if (act.kind == kRekey && vehicle_of(act) == erasure.nameless && act.time < erasure.time &&
          !beside_it.contains(without_name(act)) && !order.has_restore_between(erasure, act))
        act = without_name(act);
    }
  }
}

bool knows(const Cluster& cluster, const Node& node) {
  const Node* listed = cluster.find(node.id);
  return node.is_skipped() || (listed != nullptr && listed->key == node.key) ||
         cluster.dismissals.contains(node.key);
}

void displace(Cluster& cluster, const Node& node) {
  if (!node.is_skipped() && cluster.dismissals.try_emplace(node.key).second)
    cluster.displaced.insert(node.key);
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

bool has_all_but_acts_of(const Cluster& cluster, const Cluster& other) {
  const auto is_let_in = [&](const Node& node) {
    return node.is_revoked() && cluster.node_with(node.key) != nullptr;
  };
  return cluster.format >= other.format && cluster.withdrawals.include(other.withdrawals) &&
         std::ranges::includes(cluster.revoked_keys, other.revoked_keys) &&
         std::ranges::none_of(other.nodes, is_let_in) &&
         std::ranges::all_of(other.nodes, [&](const Node& node) { return knows(cluster, node); });
}

// Whether it would take anything from an operator or a gateway.
bool takes_powers(const Cluster& cluster, const Cluster& other, const Order& order) {
  Cluster merged{.operators = cluster.operators,
                 .dismissals = other.dismissals,
                 .history = cluster.history,
                 .gateways = cluster.gateways};
  take_gateways(merged, other, order);
  take_operators(merged, other, order);
  const auto is_as_before = [&](const auto& entry) {
    const auto own = cluster.gateways.find(entry.first);
    return own != cluster.gateways.end() && own->second.is_revoked == entry.second.is_revoked &&
           own->second.vehicles == entry.second.vehicles;
  };
  const auto is_known = [&](const auto& entry) { return cluster.dismissals.contains(entry.first); };
  return !std::ranges::all_of(merged.gateways, is_as_before) ||
         !std::ranges::all_of(merged.dismissals, is_known) ||
         !std::ranges::equal(merged.operators, cluster.operators, {}, &Operator::role, &Operator::role);
}

}  // namespace

bool has_revocations_of(const Cluster& cluster, const Cluster& other) {
  return has_all_but_acts_of(cluster, other) &&
         std::ranges::includes(revoking_acts(cluster), revoking_acts(other));
}

bool can_do_without(const Cluster& cluster, const Cluster& other) {
  const Acts known = revoking_acts(cluster);
  const Acts others = revoking_acts(other);
  if (!has_all_but_acts_of(cluster, other)) return false;
  if (std::ranges::includes(known, others)) return true;
  const auto is_new_erasure = [&](const Act& own) {
    return own.kind == kVehicleErased && !others.contains(own);
  };
  if (std::ranges::none_of(known, is_new_erasure)) return false;

  const Order order(cluster, other);
  const std::set<VehicleId> erased = erased_in(cluster);
  auto own_acts = by_vehicle(known);
  // An act on a vehicle's key may change nothing today, and yet outrank one that a third file brings. So a
  // later act must stand in for it.
  const auto is_needless = [&](const Act& act) {
    if (known.contains(act)) return true;
    if (!act.nameless || act.kind == kGatewayNarrowed) return act.kind != kClusterRestored;
    const bool decides_erasure =
        act.kind == kVehicleErased || (act.kind == kRekey && erased.contains(*act.nameless));
    return std::ranges::any_of(own_acts[*act.nameless], [&](const Act& own) {
      return order.is_before(act, own) && (!decides_erasure || own.kind == kVehicleErased);
    });
  };
  return std::ranges::all_of(others, is_needless) && !takes_powers(cluster, other, order);
}

void take_revocations(Cluster& cluster, const Cluster& other) {
  cluster.format = std::max(cluster.format, other.format);  // A raised format shuts out older programs.
  const Order order(cluster, other);
  take_gateways(cluster, other, order);
  take_sole_keys(cluster, other, order);
  cluster.withdrawals.take(other.withdrawals);
  cluster.revoked_keys.insert(other.revoked_keys.begin(), other.revoked_keys.end());
  for (const auto& [key, signature] : other.dismissals) {
    if (!other.displaced.contains(key) && cluster.displaced.erase(key) > 0) cluster.dismissals.erase(key);
    cluster.dismissals.emplace(key, signature);
  }
  // A file of format 2 may have no dismissals, but it marks its revoked nodes and names its revoked
  // operators.
  for (const Node& node : other.nodes) {
    if (node.is_revoked() && !node.is_skipped()) cluster.dismissals.try_emplace(node.key);
  }
  take_operators(cluster, other, order);
  take_history(cluster, other, order);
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
    if (act.kind == kRekey && !act.nameless) erased.erase(vehicle_id(act.subject));
  }
  return erased;
}

std::vector<Erasure> erasures_in(const Cluster& cluster) {
  const std::set<VehicleId> erased = erased_in(cluster);
  std::vector<Erasure> erasures;
  std::set<VehicleId> met;
  for (auto act = cluster.history.rbegin(); act != cluster.history.rend(); ++act) {
    const std::optional<VehicleId> vehicle = act->nameless;
    if (act->kind == kVehicleErased && vehicle && met.insert(*vehicle).second)
      erasures.push_back({*vehicle, act->version, erased.contains(*vehicle) ? WallTime::max() : act->time});
  }
  return erasures;
}

std::map<VehicleId, WallTime> readmitted_in(const Cluster& cluster) {
  std::map<VehicleId, WallTime> erased_at;
  for (const Erasure& erasure : erasures_in(cluster)) {
    if (erasure.before != WallTime::max()) erased_at[erasure.vehicle] = erasure.before;
  }
  return erased_at;
}

bool names_any(const Cluster& cluster, const std::set<VehicleId>& vehicles) {
  const auto names_one = [&](const Act& act) {
    const auto vehicle = vehicle_of(act);
    return !act.nameless && vehicle && vehicles.contains(*vehicle);
  };
  return !vehicles.empty() &&
         (std::ranges::any_of(vehicles, [&](VehicleId each) { return cluster.vehicles.contains(each); }) ||
          std::ranges::any_of(cluster.history, names_one));
}

void forget_erased(Cluster& cluster) {
  const std::set<VehicleId> erased = erased_in(cluster);
  for (const VehicleId vehicle : erased) {
    if (const auto enrolment = cluster.vehicles.find(vehicle)) {
      cluster.erased_as_default.erase(vehicle);
      if (enrolment->has_only_defaults()) cluster.erased_as_default.insert(vehicle);
    }
    cluster.vehicles.erase(vehicle);
    for (auto& [key, gateway] : cluster.gateways) gateway.vehicles.erase(vehicle);
  }
  if (erased.empty()) return;
  amend_history(cluster, [&](Act& act) {
    if (const auto vehicle = vehicle_of(act); vehicle && erased.contains(*vehicle)) act = without_name(act);
  });
}

}  // namespace harborline::cluster
