#include "cluster/succession.h"

namespace harborline::cluster {

std::optional<wire::Succession> succession_of(const Cluster& cluster, const Node& node) {
  wire::Succession succession{.heir = node.id, .key = node.key, .signature = node.succession};
  std::vector<NodeId>& predecessors = succession.predecessors;
  for (const Node& other : cluster.nodes) {
    if (other.id >= node.id || other.name != node.name) continue;
    if (predecessors.size() == wire::Succession::kMostPredecessors) predecessors.erase(predecessors.begin());
    predecessors.push_back(other.id);
  }
  return node.is_revoked() || predecessors.empty() ? std::nullopt : std::optional(std::move(succession));
}

}  // namespace harborline::cluster
