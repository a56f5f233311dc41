#include "base/error.h"
#include "base/socket_address.h"
#include "cluster/directory.h"
#include "judge/sensor_model_file.h"
#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

TEST(ClusterFile, GivesBackWhatWasSigned) {
  Cluster cluster = sample_cluster(4);
  cluster.version = 9;
  cluster.nodes[1].endpoint.port = 7400;
  cluster.nodes[2].host = "::1";
  judge::MakeModel make = judge::built_in_model();
  make.name = "acme";
  cluster.sensor_model.put(make);
  cluster.sensor_model = judge::parse_sensor_model(judge::to_json(cluster.sensor_model), "model.json");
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

TEST(ClusterFile, KeepsEnrolmentsSettingsAndTheHistory) {
  Cluster cluster = sample_cluster(1);
  CityPlan plan = cluster.city->plan();
  plan.barriers.push_back({{{0, 9}, {50, 9}}, 2, 0});
  plan.ways.push_back({{{0, -40}, {0, 40}}, 8, -1, true});
  cluster.city = std::make_shared<const City>(plan);
  cluster.vehicles[vehicle_id("pole")] = {
      "pole", "city", "acme", Station::kRoadside, true, {1, 2, 3, 4, 0.25F}, 77};
  cluster.sole_keys = {{VehicleId{1}, std::nullopt}, {VehicleId{2}, wire::PublicKey{3}}};
  cluster.hold_all_flags = true;
  cluster.trial_makes[make_id("acme")] = "acme";
  cluster.trial_groups[group_id("city", {})] = "city";
  cluster.history.push_back({2, WallTime{5s}, "maria", "rekey", "pole", "a detail"});

  const auto held = [](const Cluster& each) {
    return std::tie(each.city->plan(), each.vehicles, each.sole_keys, each.hold_all_flags, each.trial_makes,
                    each.trial_groups, each.history);
  };
  EXPECT_TRUE(held(*file_of(cluster).cluster) == held(cluster));
}

TEST(ClusterFile, OfFormat1OpensAndIsSignedAgainWhole) {
  const Directory released(HARBORLINE_SOURCE_DIR "/tests/live/format-2");
  const auto old = released.cluster_file().cluster;
  const auto again = open_cluster(sign_cluster(*old, released.authority()), old->authority).cluster;
  EXPECT_EQ(again->named("n0").key, released.node("n0").key().secret.public_key());
  EXPECT_NE(again->operator_with(released.operator_key().secret.public_key()), nullptr);
  EXPECT_EQ(again->city->plan().segments.at(1).name, "road-1");
  EXPECT_EQ(again->city->plan(), old->city->plan());
  EXPECT_EQ(again->placement, old->placement);
}

TEST(ClusterFile, OfAReleaseThatFittedNoModelHasTheBuiltInOne) {
  for (const char* kept : {"format-1", "format-2"}) {
    const Directory released(std::filesystem::path(HARBORLINE_SOURCE_DIR "/tests/live") / kept);
    EXPECT_TRUE(released.cluster_file().cluster->sensor_model.makes.empty()) << kept;
  }
}

TEST(ClusterFile, KeepsAnAddressWhileItsHostDoesNotResolve) {
  Cluster cluster = sample_cluster(2);
  cluster.nodes[0].host = "no such host";  // Refused with no query.
  cluster.nodes[0].endpoint.address = {0xFD, 7};
  cluster.nodes[1].host = "localhost";
  const ClusterFile opened =
      open_cluster(sign_cluster(cluster, sample_authority()), cluster.authority, &cluster);
  EXPECT_FALSE(opened.cluster->nodes[1].is_resolved());
  const ClusterFile resolved = resolve_hosts(opened);
  EXPECT_EQ(resolved.cluster->nodes[0].endpoint, cluster.nodes[0].endpoint);
  EXPECT_TRUE(resolved.cluster->nodes[1].is_resolved());
}

TEST(Cluster, ListsOutrankACertificate) {
  Cluster cluster = sample_cluster(1);
  const wire::Certificate old{Enrolment{"bus", "TRANSIT"}.identity(), {1}};
  const auto holder = [&] { return cluster.holder_of(old).value_or(Identity{}); };
  cluster.trial_makes[make_id("acme")] = "acme";
  EXPECT_FALSE(holder().on_trial);
  cluster.vehicles[vehicle_id("bus")] = {"bus", "Transit", "Acme"};
  EXPECT_EQ(holder().group, group_id("Transit", {}));
  EXPECT_TRUE(holder().on_trial);
  cluster.sole_keys[vehicle_id("bus")] = wire::PublicKey{2};
  EXPECT_FALSE(cluster.holder_of(old));
  EXPECT_TRUE(cluster.holder_of({old.identity, {2}}));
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
