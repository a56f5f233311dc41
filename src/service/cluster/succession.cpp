#include "cluster/succession.h"

namespace harborline::cluster {
namespace {

// Ids in a node's wide successions. More reach vehicles with older files, and take longer to go through.
constexpr std::size_t kWidest = 512;

void add_predecessor(NodeId predecessor, const Node& node, std::vector<wire::Succession>& successions) {
  if (successions.empty() || successions.back().predecessors.size() == wire::Succession::kMostPredecessors)
    successions.push_back({.heir = node.id, .key = node.key});
  std::vector<NodeId>& predecessors = successions.back().predecessors;
  predecessors.insert(predecessors.begin(), predecessor);
}

std::vector<wire::Succession> unsigned_successions(const Cluster& cluster, const Node& node) {
  std::vector<wire::Succession> successions;
  for (auto other = cluster.nodes.rbegin(); other != cluster.nodes.rend() && !node.is_revoked(); ++other) {
    if (other->id >= node.id || other->heirs_name() != node.name) continue;
    add_predecessor(other->id, node, successions);
  }
  return successions;
}

std::vector<wire::Succession> unsigned_wide_successions(const Cluster& cluster, const Node& node) {
  std::vector<wire::Succession> successions;
  auto other = std::find_if(cluster.nodes.rbegin(), cluster.nodes.rend(),
                            [&](const Node& each) { return each.id < node.id && each.is_skipped(); });
  for (std::size_t count = 0; other != cluster.nodes.rend() && !node.is_revoked() && count < kWidest;
       ++other, ++count)
    add_predecessor(other->id, node, successions);
  return successions;
}

std::optional<wire::Succession> one_of(std::vector<wire::Succession> successions,
                                       std::span<const wire::Signature> signatures, std::uint64_t turn) {
  const std::size_t count = std::min(successions.size(), signatures.size());
  if (count == 0) return std::nullopt;
  successions[turn % count].signature = signatures[turn % count];
  return std::move(successions[turn % count]);
}

std::vector<wire::Signature> signatures_of(const std::vector<wire::Succession>& successions,
                                           const wire::SigningKey& authority) {
  std::vector<wire::Signature> signatures;
  signatures.reserve(successions.size());
  for (const wire::Succession& succession : successions)
    signatures.push_back(wire::sign(authority, succession));
  return signatures;
}

}  // namespace

std::optional<wire::Succession> succession_of(const Cluster& cluster, const Node& node, std::uint64_t turn) {
  return one_of(unsigned_successions(cluster, node), node.successions, turn);
}

std::vector<wire::Succession> wide_successions_of(const Cluster& cluster, const Node& node) {
  std::vector<wire::Succession> successions = unsigned_wide_successions(cluster, node);
  successions.resize(std::min(successions.size(), node.wide_successions.size()));
  for (std::size_t index = 0; index < successions.size(); ++index)
    successions[index].signature = node.wide_successions[index];
  return successions;
}

std::optional<wire::Succession> succession_for_link(const Cluster& cluster, const Node& node) {
  const std::vector<wire::Succession> successions = unsigned_successions(cluster, node);
  const auto had_address = [&](NodeId id) { return node.has_address_of(*cluster.find(id)); };
  if (successions.empty()) return one_of(unsigned_wide_successions(cluster, node), node.wide_successions, 0);
  const auto likeliest = std::ranges::find_if(successions, [&](const wire::Succession& each) {
    return std::ranges::any_of(each.predecessors, had_address);
  });
  return one_of(successions, node.successions, likeliest - successions.begin());
}

void sign_successions(const Cluster& cluster, Node& node, const wire::SigningKey& authority) {
  node.successions = signatures_of(unsigned_successions(cluster, node), authority);
  node.wide_successions = signatures_of(unsigned_wide_successions(cluster, node), authority);
}

}  // namespace harborline::cluster
