#include <gtest/gtest.h>

#include "node/node.h"
#include "tests/cluster/sample.h"

namespace harborline::node {
namespace {

TEST(DefaultLanes, HaveRoomForALostZonesRegions) {
  cluster::Cluster cluster = cluster::sample_cluster(12);
  cluster.placement.resize(144);
  for (std::size_t region = 0; region < 144; ++region)
    cluster.placement[region] = {static_cast<NodeId>(region % 12)};
  EXPECT_EQ(default_lanes(cluster, NodeId{0}, 2), 1);
  for (cluster::Node& node : cluster.nodes) node.zone = std::to_string(raw(node.id) % 3);
  EXPECT_EQ(default_lanes(cluster, NodeId{0}, 2), 2);
  EXPECT_EQ(default_lanes(cluster, NodeId{0}, 1), 1);
}

}  // namespace
}  // namespace harborline::node
