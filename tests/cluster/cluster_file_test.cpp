#include "base/error.h"
#include "base/socket_address.h"
#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

TEST(ClusterFile, GivesBackWhatWasSigned) {
  Cluster cluster = sample_cluster(4);
  cluster.version = 9;
  cluster.nodes[1].endpoint.port = 7400;
  cluster.nodes[2].host = "::1";
  cluster.sensor_model.size_sigma = 0.25F;
  cluster.revoked_keys.insert({VehicleId{5}, {1}});

  const auto opened = file_of(cluster).cluster;
  EXPECT_EQ(opened->version, 9);
  EXPECT_EQ(opened->placement, cluster.placement);
  EXPECT_EQ(opened->city->plan(), cluster.city->plan());
  EXPECT_EQ(opened->sensor_model, cluster.sensor_model);
  EXPECT_EQ(to_string(opened->named("n1").endpoint), "127.0.0.1:7400");
  EXPECT_EQ(to_string(opened->named("n2").endpoint), "[::1]:0");
  EXPECT_TRUE(opened->is_revoked(VehicleId{5}, {1}));
  EXPECT_FALSE(opened->is_revoked(VehicleId{5}, {2}));
}

TEST(ClusterFile, IsRefusedWithAnyByteChanged) {
  const Cluster cluster = sample_cluster(1);
  const Bytes sound = sign_cluster(cluster, sample_authority());
  for (std::size_t index = 0; index < sound.size(); ++index) {
    Bytes changed = sound;
    changed[index] ^= 1;
    EXPECT_THROW(open_cluster(changed, cluster.authority), Error) << index;
  }
}

TEST(ClusterFile, IsRefusedFromAnotherAuthority) {
  const Cluster cluster = sample_cluster(3);
  EXPECT_THROW(open_cluster(sign_cluster(cluster, wire::SigningKey({8})), cluster.authority), Error);
}

TEST(ClusterFile, SharesAnUnchangedMap) {
  const Cluster cluster = sample_cluster(3);
  const ClusterFile next =
      open_cluster(sign_cluster(cluster, sample_authority()), cluster.authority, &cluster);
  EXPECT_EQ(next.cluster->city, cluster.city);
}

TEST(Cluster, KnowsARevokedNodeOnlyByItsId) {
  Cluster cluster = sample_cluster(4);
  cluster.nodes[0].standing = Standing::kRevoked;
  cluster.place_regions();
  EXPECT_EQ(cluster.name_of(NodeId{0}), "n0");
  EXPECT_EQ(cluster.find("n0"), nullptr);
  EXPECT_EQ(cluster.node_with(sample_key(0).public_key()), nullptr);
  EXPECT_TRUE(cluster.regions_of(NodeId{0}).empty());
}

}  // namespace
}  // namespace harborline::cluster
