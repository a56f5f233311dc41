// A Cluster as its authority signed it. Nodes store these bytes and pass them on unchanged.
#pragma once

#include <functional>
#include <istream>

#include "cluster/cluster.h"

namespace harborline::cluster {

// Of a file with a new map or new vehicles. Nearly all of it is the map. The pilot takes under 1 MiB.
inline constexpr std::size_t kMaxClusterFileBytes = 64 << 20;
// Of any other that the authority signs, so that a full file can still shut out a key or replace a node.
inline constexpr std::size_t kMaxAmendedFileBytes = 2 * kMaxClusterFileBytes;
// Until the next publication, a file also carries any rival that revoked more than it did.
inline constexpr std::size_t kMaxJoinedFileBytes = 8 * kMaxClusterFileBytes;

// Tells any two files apart, even if they have one version.
struct Edition {
  std::uint64_t version = 0;
  std::array<std::uint8_t, 16> digest{};

  // Whether the holder of `own` has something to learn from it. The holder of a lower version learns first,
  // and then has an edition of this version that carries its own revocations.
  bool is_news_to(const Edition& own) const { return version >= own.version && *this != own; }
  auto operator<=>(const Edition&) const = default;
  void fields(auto& io) { io(version, digest); }
};

struct Change;

struct ClusterFile {
  std::shared_ptr<const Bytes> bytes;
  std::shared_ptr<const Cluster> cluster;
  Edition edition;
  std::shared_ptr<const Change> change;  // For those who have the file before. It may be null.
};

// Signs each dismissal and succession too, and adds a dismissal for each revoked node.
Bytes sign_cluster(Cluster cluster, const wire::SigningKey& authority);

bool begins_as_cluster_file(std::istream& file);

// Whether this is the authority's word that the key is revoked.
bool is_dismissal(const wire::Signature& dismissal, const wire::PublicKey& key,
                  const wire::PublicKey& authority);

// Verifies and decodes, and never waits for DNS: a node has the address that its host spells out, or that
// `previous` has for that host, or else zeros. While the map is unchanged, the result shares `previous`'s
// city. Throws Error.
ClusterFile open_cluster(Bytes bytes, const wire::PublicKey& authority, const Cluster* previous = nullptr);

// Why this program can't take part in the cluster, if it can't.
std::optional<std::string> fault_in_format(const Cluster& cluster);

// The later of two files, with the revocations of both, and without the names that either has erased
// where its format allows. Either order gives the same bytes, so all who pass
// files to each other end with one.
ClusterFile join(const ClusterFile& own, const ClusterFile& other);

// The file that rules in it, as it was signed.
ClusterFile without_rivals(const ClusterFile& file);

// Looks up every host name, which may block for many seconds. One that doesn't resolve keeps its address.
// A node that `is_sound` keeps its address while that is one of those that its name has.
ClusterFile resolve_hosts(const ClusterFile& file, const std::function<bool(NodeId)>& only = {},
                          const std::function<bool(NodeId)>& is_sound = {});
std::vector<Node> resolved(std::vector<Node> nodes, const std::function<bool(NodeId)>& only = {},
                           const std::function<bool(NodeId)>& is_sound = {});

}  // namespace harborline::cluster
