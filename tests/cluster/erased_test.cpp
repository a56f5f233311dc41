#include "cluster/revocations.h"
#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

constexpr const char* kName = "the-mayors-car";

Cluster after(Cluster cluster, const char* kind, const char* subject) {
  cluster.history.push_back({.version = ++cluster.version, .kind = kind, .subject = subject});
  return cluster;
}

Cluster rekeyed() {
  Cluster cluster = sample_cluster(3);
  cluster.vehicles[vehicle_id(kName)] = {kName};
  cluster.sole_keys[vehicle_id(kName)] = wire::PublicKey{1};
  return after(after(cluster, kEnrolled, kName), kRekey, kName);
}

Cluster erased() {
  Cluster cluster = after(rekeyed(), kVehicleErased, "");
  cluster.history.back().nameless = vehicle_id(kName);
  cluster.sole_keys[vehicle_id(kName)].reset();
  forget_erased(cluster);
  return cluster;
}

bool names_it(const Bytes& file) {
  return std::string(file.begin(), file.end()).find(kName) != std::string::npos;
}

TEST(Erased, AnOlderFileDoesNotBringTheNameBack) {
  ASSERT_TRUE(names_it(*file_of(rekeyed()).bytes));
  EXPECT_FALSE(names_it(*join(file_of(rekeyed()), file_of(erased())).bytes));
}

TEST(Erased, ARivalThatRulesKeepsItOutAndDropsTheNameWhenItIsNextSigned) {
  const Cluster rival = after(after(rekeyed(), kEnrolled, "bus"), kEnrolled, "van");
  const ClusterFile file = join(file_of(rival), file_of(erased()));
  EXPECT_TRUE(file.cluster->is_revoked(vehicle_id(kName), {1}));
  EXPECT_FALSE(names_it(*file_of(*file.cluster).bytes));
}

TEST(Erased, ARivalsEarlierRekeyingAdmitsNobodyThoughItsVersionIsHigher) {
  Cluster later = erased();
  later.history.back().time += 1s;
  const Cluster rival = after(after(rekeyed(), kEnrolled, "bus"), kRekey, kName);
  EXPECT_FALSE(names_it(*file_of(*join(file_of(rival), file_of(later)).cluster).bytes));
}

TEST(Roles, ARivalThatRulesGivesNoPowerBack) {
  Cluster before = sample_cluster(3);
  before.operators.push_back({"otto", {9}});
  Cluster demoted = after(before, kRoleSet, "otto");
  demoted.operators.front().role = Role::kViewer;
  const Cluster rival = after(after(before, kEnrolled, "bus"), kEnrolled, "van");
  EXPECT_EQ(join(file_of(rival), file_of(demoted)).cluster->operators.front().role, Role::kViewer);
}

}  // namespace
}  // namespace harborline::cluster
