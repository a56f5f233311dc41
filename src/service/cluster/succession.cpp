#include "cluster/succession.h"

namespace harborline::cluster {
namespace {

std::vector<wire::Succession> unsigned_successions(const Cluster& cluster, const Node& node) {
  std::vector<wire::Succession> successions;
  for (auto other = cluster.nodes.rbegin(); other != cluster.nodes.rend() && !node.is_revoked(); ++other) {
    if (other->id >= node.id || other->heirs_name() != node.name) continue;
    if (successions.empty() || successions.back().predecessors.size() == wire::Succession::kMostPredecessors)
      successions.push_back({.heir = node.id, .key = node.key});
    std::vector<NodeId>& predecessors = successions.back().predecessors;
    predecessors.insert(predecessors.begin(), other->id);
  }
  return successions;
}

}  // namespace

std::optional<wire::Succession> succession_of(const Cluster& cluster, const Node& node, std::uint64_t turn) {
  std::vector<wire::Succession> successions = unsigned_successions(cluster, node);
  const std::size_t count = std::min(successions.size(), node.successions.size());
  if (count == 0) return std::nullopt;
  successions[turn % count].signature = node.successions[turn % count];
  return std::move(successions[turn % count]);
}

std::vector<wire::Signature> sign_successions(const Cluster& cluster, const Node& node,
                                              const wire::SigningKey& authority) {
  std::vector<wire::Signature> signatures;
  for (const wire::Succession& succession : unsigned_successions(cluster, node))
    signatures.push_back(wire::sign(authority, succession));
  return signatures;
}

}  // namespace harborline::cluster
