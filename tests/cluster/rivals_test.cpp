// Files that were signed from one ancestor, as by a directory that was restored from a backup.
#include "base/replace_file.h"
#include "cluster/directory.h"
#include "cluster/revocations.h"
#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

constexpr wire::PublicKey kFirstKey{1};
constexpr wire::PublicKey kMariasKey{9};

class Rivals : public testing::Test {
 protected:
  Rivals() { backup.operators.push_back({"maria", kMariasKey}); }

  Cluster after(Cluster cluster, const char* kind, const char* subject) {
    cluster.history.push_back({++cluster.version, WallTime{++acts * 1s}, "admin", kind, subject});
    return cluster;
  }
  Cluster enrolled(const Cluster& cluster) { return after(cluster, "enrol", "newcomer"); }
  Cluster revoked(Cluster cluster, const char* vehicle) {
    cluster.sole_keys[vehicle_id(vehicle)] = std::nullopt;
    return after(cluster, kVehicleRevoked, vehicle);
  }
  Cluster rekeyed(Cluster cluster, const char* vehicle, std::uint8_t key) {
    cluster.sole_keys[vehicle_id(vehicle)] = wire::PublicKey{key};
    return after(cluster, kRekey, vehicle);
  }
  static Cluster with_node(Cluster cluster, const char* name, std::uint8_t key) {
    cluster.nodes.push_back({.id = static_cast<NodeId>(cluster.nodes.size()),
                             .name = name,
                             .key = sample_key(key).public_key(),
                             .host = fmt::format("127.0.1.{}", key)});
    cluster.place_regions();
    return cluster;
  }
  Cluster added(const Cluster& cluster, const char* name, std::uint8_t key) {
    return after(with_node(cluster, name, key), "node_added", name);
  }
  Cluster replaced(Cluster cluster, const char* name, std::uint8_t key) {
    cluster.nodes[raw(cluster.named(name).id)].standing = Standing::kRevoked;
    return after(with_node(cluster, name, key), kNodeReplaced, name);
  }

  // As read back after a restart.
  static ClusterFile joined(const ClusterFile& one, const ClusterFile& other) {
    EXPECT_EQ(join(one, other).edition, join(other, one).edition);
    return open_cluster(*join(one, other).bytes, one.cluster->authority);
  }
  static ClusterFile joined(const Cluster& one, const Cluster& other) {
    return joined(file_of(one), file_of(other));
  }
  static bool admits(const ClusterFile& file, const char* vehicle, const wire::PublicKey& key = kFirstKey) {
    return !file.cluster->is_revoked(vehicle_id(vehicle), key);
  }

  Cluster backup = sample_cluster(4);
  int acts = 0;
};

TEST_F(Rivals, ADescendantReplacesItsAncestor) {
  const Cluster ancestor = revoked(backup, "bus");
  const Cluster descendant = rekeyed(ancestor, "bus", 2);
  EXPECT_EQ(joined(ancestor, descendant).edition, file_of(descendant).edition);
}

TEST_F(Rivals, ALaterVersionKeepsTheRevocationAndItsAct) {
  const Cluster lost = revoked(backup, "bus");
  const ClusterFile file = joined(lost, enrolled(enrolled(backup)));
  EXPECT_EQ(file.edition.version, 3);
  EXPECT_FALSE(admits(file, "bus"));
  EXPECT_TRUE(admits(file, "tram"));
  EXPECT_EQ(std::ranges::count(file.cluster->history, lost.history.back()), 1);
}

TEST_F(Rivals, ThreeEndAsOneInAnyOrder) {
  const ClusterFile bus = file_of(revoked(backup, "bus"));
  const ClusterFile tram = file_of(revoked(backup, "tram"));
  const ClusterFile cab = file_of(revoked(enrolled(backup), "cab"));
  const ClusterFile file = joined(joined(bus, tram), cab);
  EXPECT_EQ(file.edition, joined(joined(cab, bus), joined(cab, tram)).edition);
  EXPECT_EQ(file.edition, joined(file, tram).edition);
  EXPECT_FALSE(admits(file, "bus") || admits(file, "tram") || admits(file, "cab"));
}

TEST_F(Rivals, TheNextPublicationCarriesNoRival) {
  const ClusterFile file = joined(revoked(backup, "bus"), enrolled(enrolled(backup)));
  const ClusterFile next = file_of(enrolled(*file.cluster));
  EXPECT_EQ(joined(file, next).edition, next.edition);
  EXPECT_FALSE(admits(next, "bus"));
}

TEST_F(Rivals, ARekeyingThatOnlyTheLoserHasStands) {
  const Cluster shared = rekeyed(backup, "bus", 2);
  const ClusterFile file = joined(rekeyed(shared, "bus", 3), enrolled(enrolled(shared)));
  EXPECT_TRUE(admits(file, "bus", {3}));
  EXPECT_FALSE(admits(file, "bus", {2}));
}

TEST_F(Rivals, AVehicleThatBothChangedHasNoKeyUntilItIsRekeyed) {
  const Cluster lost = revoked(backup, "bus");
  const ClusterFile file = joined(lost, rekeyed(rekeyed(backup, "bus", 2), "bus", 3));
  EXPECT_FALSE(admits(file, "bus") || admits(file, "bus", {2}) || admits(file, "bus", {3}));
  EXPECT_TRUE(admits(joined(rekeyed(*file.cluster, "bus", 4), lost), "bus", {4}));
}

TEST_F(Rivals, NodesAndOperatorsStayShutOut) {
  Cluster lost = after(after(backup, kNodeRevoked, "n1"), kOperatorRevoked, "maria");
  lost.nodes[1].standing = Standing::kRevoked;
  lost.operators.clear();  // With no dismissal, as 0.4.0 signed it.
  const auto cluster = joined(lost, enrolled(enrolled(enrolled(backup)))).cluster;
  EXPECT_EQ(cluster->node_with(sample_key(1).public_key()), nullptr);
  EXPECT_TRUE(cluster->regions_of(NodeId{1}).empty());
  EXPECT_EQ(cluster->operator_with(kMariasKey), nullptr);
}

TEST_F(Rivals, NodesThatOnlyTheLoserListsStayListed) {
  const ClusterFile file =
      joined(replaced(added(backup, "n4", 4), "n1", 5), enrolled(enrolled(enrolled(backup))));
  EXPECT_EQ(file.cluster->named("n4").key, sample_key(4).public_key());
  EXPECT_EQ(file.cluster->named("n1").key, sample_key(5).public_key());
  EXPECT_FALSE(file.cluster->regions_of(NodeId{5}).empty());
  const ClusterFile next = file_of(enrolled(*file.cluster));
  EXPECT_EQ(joined(file, next).edition, next.edition);
}

TEST_F(Rivals, AnAddedNodeIsKeptThoughNothingWasRevoked) {
  EXPECT_NE(joined(added(backup, "n4", 4), enrolled(enrolled(backup))).cluster->find("n4"), nullptr);
}

TEST_F(Rivals, ALosersNodeWhoseIdOrNameIsTakenIsDismissed) {
  const Cluster lost = added(added(backup, "east", 4), "west", 5);
  const ClusterFile file = joined(lost, enrolled(enrolled(added(backup, "west", 6))));
  EXPECT_EQ(file.cluster->named("west").key, sample_key(6).public_key());
  const ClusterFile next = file_of(enrolled(*file.cluster));
  for (const wire::PublicKey& key : {sample_key(4).public_key(), sample_key(5).public_key()}) {
    EXPECT_EQ(file.cluster->node_with(key), nullptr);
    ASSERT_TRUE(next.cluster->dismissals.contains(key));
    EXPECT_TRUE(is_dismissal(next.cluster->dismissals.at(key), key, backup.authority));
  }
  EXPECT_EQ(joined(file, next).edition, next.edition);
}

TEST_F(Rivals, AJoinedFileIsRefusedWithAnyByteChanged) {
  const Bytes sound = *joined(revoked(backup, "bus"), revoked(backup, "tram")).bytes;
  for (std::size_t index = 0; index < sound.size(); ++index) {
    Bytes changed = sound;
    changed[index] ^= 1;
    EXPECT_THROW(open_cluster(changed, backup.authority), Error) << index;
  }
}

TEST_F(Rivals, ADirectoryNeverGoesBackToAnOlderFile) {
  const ScratchFolder scratch;
  const Directory directory(scratch.path());
  directory.write_operator_key({sample_key(9), backup.authority});
  replace_file(directory.cluster_path(), *file_of(backup).bytes, Readers::kAll);
  directory.keep(file_of(revoked(backup, "bus")));
  directory.keep(file_of(backup));
  EXPECT_FALSE(admits(directory.cluster_file(), "bus"));
}

}  // namespace
}  // namespace harborline::cluster
