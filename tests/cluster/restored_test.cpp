#include "cluster/revocations.h"
#include "cluster/succession.h"
#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

Cluster restored_to_one_node(Cluster cluster) {
  for (Node& node : cluster.nodes) {
    node.standing = Standing::kRevoked;
    node.heir = "new";
  }
  cluster.nodes.push_back({.id = static_cast<NodeId>(cluster.nodes.size()),
                           .name = "new",
                           .key = sample_key(200).public_key(),
                           .host = "127.0.0.2"});
  cluster.place_regions();
  cluster.incarnation = 1;
  cluster.history.push_back({.version = cluster.version += 1000, .kind = kClusterRestored});
  return cluster;
}

TEST(Restored, OneNodeCanShowThatItIsTheHeirOfAWholePilot) {
  const ClusterFile file = file_of(restored_to_one_node(sample_cluster(120)));
  std::set<NodeId> predecessors;
  for (std::uint64_t turn = 0; turn < 8; ++turn) {
    const auto one =
        succession_of(*file.cluster, file.cluster->named("new"), turn).value_or(wire::Succession{});
    EXPECT_TRUE(one.is_signed_by(file.cluster->authority));
    EXPECT_LE(one.predecessors.size(), wire::Succession::kMostPredecessors);
    predecessors.insert(one.predecessors.begin(), one.predecessors.end());
  }
  EXPECT_EQ(predecessors.size(), 120U);
}

TEST(Restored, AFileOfTheOldClusterBringsItsRevocationsAndNoneOfItsNodes) {
  Cluster old = sample_cluster(6);
  old.sole_keys[vehicle_id("bus")] = std::nullopt;
  old.history.push_back({.version = old.version = 9, .kind = kVehicleRevoked, .subject = "bus"});
  const ClusterFile file = join(file_of(old), file_of(restored_to_one_node(sample_cluster(3))));
  EXPECT_TRUE(file.cluster->is_revoked(vehicle_id("bus"), {}));
  EXPECT_EQ(file.cluster->active_nodes(), std::vector{file.cluster->named("new").id});
}

}  // namespace
}  // namespace harborline::cluster
