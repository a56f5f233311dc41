#include "backup/lineage.h"

#include "base/contains.h"
#include "cluster/cluster_codec.h"
#include "cluster/revocations.h"

namespace harborline::backup {
namespace {

using cluster::Act;
using cluster::Cluster;

// The versions of the restores that `cluster` has been through, and `other` has not.
std::set<std::uint64_t> restores_missed(const Cluster& other, const Cluster& cluster) {
  std::set<std::uint64_t> versions;
  for (const Act& act : cluster.history) {
    if (act.kind == cluster::kClusterRestored && !contains(other.history, act)) versions.insert(act.version);
  }
  return versions;
}

// Whether `restored` was restored from an earlier file than this one.
bool has_news_for(const Cluster& cluster, const Cluster& restored) {
  if (cluster.incarnation >= restored.incarnation) return false;
  std::set<std::pair<std::uint64_t, WallTime>> known;
  for (const Act& act : cluster::whole_history(restored)) known.emplace(act.version, act.time);
  return !std::ranges::all_of(cluster.history, [&](const Act& act) {
    return known.contains({act.version, act.time});
  });
}

bool has_only_been_restored(const Cluster& cluster, const Cluster& since) {
  const std::set<std::uint64_t> restores = restores_missed(since, cluster);
  return restores.contains(cluster.version) && std::ranges::all_of(cluster.history, [&](const Act& act) {
           return act.version < *restores.begin() || restores.contains(act.version);
         });
}

std::vector<cluster::Node> nodes_of(const Cluster& cluster) {
  std::vector<cluster::Node> nodes;
  std::ranges::remove_copy_if(cluster.nodes, std::back_inserter(nodes), &cluster::Node::is_revoked);
  return nodes;
}

// Those that came after the backup's, if a restore has revoked any since.
std::vector<cluster::Node> later_nodes(const Cluster& cluster, const Cluster& backup) {
  std::vector<cluster::Node> nodes;
  if (cluster.incarnation == backup.incarnation) return nodes;
  for (cluster::Node node : cluster.nodes) {
    if (node.is_skipped() || node.id <= backup.nodes.back().id) continue;
    node.standing = cluster::Standing::kActive;  // Or it is not looked up.
    nodes.push_back(std::move(node));
  }
  return nodes;
}

void outrank(Cluster& draft, const Cluster& other) {
  cluster::take_revocations(draft, other);
  draft.version = std::max(draft.version, other.version);
}

void start_again_from(const Cluster& basis, Cluster& draft) {
  const Cluster earlier = std::exchange(draft, basis);
  outrank(draft, earlier);
  // These are enrolments that wait for a publication.
  std::ranges::copy_if(earlier.history, std::back_inserter(draft.history),
                       [&](const Act& act) { return act.version > earlier.version; });
}

}  // namespace

Lineage settle_lineage(admin::Publication& next, std::span<const cluster::ClusterFile> given,
                       const std::optional<cluster::ClusterFile>& noted) {
  Cluster& draft = next.draft();
  const auto ruling = cluster::without_rivals({draft.origin, next.before().cluster}).cluster;
  const Cluster* latest = nullptr;
  for (const cluster::ClusterFile& file : given) {
    if (has_news_for(*file.cluster, *ruling) &&
        (latest == nullptr || file.cluster->version > latest->version))
      latest = file.cluster.get();
  }
  const bool starts_again = latest != nullptr && has_only_been_restored(*ruling, *latest);
  Lineage lineage{nodes_of(starts_again ? *latest : draft), latest != nullptr && !starts_again};
  const bool follows_note = noted && !has_news_for(starts_again ? *latest : draft, *noted->cluster);
  if (starts_again) start_again_from(*latest, draft);
  if (noted) outrank(draft, *noted->cluster);
  if (follows_note && noted->cluster->incarnation > ruling->incarnation)
    lineage.nodes = nodes_of(*noted->cluster);
  lineage.known_nodes = lineage.nodes;
  const auto add_known = [&](const std::vector<cluster::Node>& nodes) {
    for (const cluster::Node& node : nodes) {
      if (!contains(lineage.known_nodes, node.key, &cluster::Node::key)) lineage.known_nodes.push_back(node);
    }
  };
  for (const cluster::ClusterFile& file : given) add_known(nodes_of(*file.cluster));
  add_known(later_nodes(draft, *given.front().cluster));
  next.registry().adopt(draft);
  return lineage;
}

}  // namespace harborline::backup
