#include "admin/stranding.h"

#include <ranges>

#include "admin/membership.h"
#include "cluster/cluster_codec.h"
#include "cluster/cluster_file.h"
#include "cluster/registry.h"
#include "cluster/revocations.h"

namespace harborline::admin {
namespace {

using cluster::Standing;

// Takes the nodes back to before the act. False if it changed none.
bool undo(const cluster::Act& act, std::vector<cluster::Node>& nodes) {
  const auto set_latest = [&](Standing standing) {
    const auto node = std::ranges::find(nodes.rbegin(), nodes.rend(), act.subject, &cluster::Node::name);
    if (node != nodes.rend()) node->standing = standing;
    return true;
  };
  if (act.kind == cluster::kNodeAdded || act.kind == cluster::kNodeReplaced) {
    if (!nodes.empty() && nodes.back().name == act.subject) nodes.pop_back();
    return set_latest(act.kind == cluster::kNodeAdded ? Standing::kRevoked : Standing::kActive);
  }
  if (act.kind == cluster::kNodeRevoked || act.kind == kNodeDrained) return set_latest(Standing::kActive);
  return act.kind == cluster::kNodeRestored && set_latest(Standing::kDrained);
}

}  // namespace

std::vector<std::string> stranded_by(const cluster::Cluster& before, const cluster::Cluster& after,
                                     const wire::SigningKey& authority) {
  std::vector<cluster::Act> history = cluster::whole_history(before);
  std::ranges::stable_sort(history, {}, &cluster::Act::version);
  const auto then = std::make_shared<cluster::Cluster>(cluster::Cluster{.nodes = before.nodes});
  std::optional<cluster::Issuer> issuer;
  const auto reaches = [&](const cluster::Cluster& cluster, const std::vector<wire::Contact>& seeds) {
    return std::ranges::any_of(seeds, [&](const wire::Contact& seed) {
      return std::ranges::any_of(cluster.nodes, [&](const cluster::Node& node) {
        return !node.is_revoked() && node.has_address_of(*then->find(seed.node));
      });
    });
  };
  std::set<VehicleId> met;
  std::vector<std::string> names;
  // A restore lists the addresses that older files need.
  for (const cluster::Act& act : history | std::views::reverse) {
    if (act.kind == cluster::kClusterRestored) break;
    if (undo(act, then->nodes)) issuer.reset();
    const VehicleId vehicle = vehicle_id(act.subject);
    if ((act.kind != cluster::kEnrolled && act.kind != cluster::kRekey) || !met.insert(vehicle).second ||
        !after.vehicles.contains(vehicle) || after.has_no_key(vehicle))
      continue;
    if (!issuer) {
      then->nodes = cluster::resolved(std::move(then->nodes));
      const auto is_seed = [](const cluster::Node& node) {
        return node.standing == Standing::kActive && node.is_resolved();
      };
      if (std::ranges::none_of(then->nodes, is_seed)) break;
      issuer.emplace(authority, then);
    }
    const std::vector<wire::Contact> seeds = issuer->seeds_from(raw(vehicle));
    if (reaches(before, seeds) && !reaches(after, seeds)) names.push_back(act.subject);
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace harborline::admin
