// A Cluster as its authority signed it. Nodes store these bytes and pass them on unchanged.
#pragma once

#include "cluster/cluster.h"

namespace harborline::cluster {

// Nearly all of it is the map. The pilot takes under 1 MiB.
inline constexpr std::size_t kMaxClusterFileBytes = 64 << 20;

struct ClusterFile {
  std::shared_ptr<const Bytes> bytes;
  std::shared_ptr<const Cluster> cluster;
};

Bytes sign_cluster(const Cluster& cluster, const wire::SigningKey& authority);

// Verifies and decodes, and never waits for DNS: a node has the address that its host spells out, or that
// `previous` has for that host, or else zeros. While the map is unchanged, the result shares `previous`'s
// city. Throws Error.
ClusterFile open_cluster(Bytes bytes, const wire::PublicKey& authority, const Cluster* previous = nullptr);

// Looks up every host name, which may block for many seconds. One that doesn't resolve keeps its address.
ClusterFile resolve_hosts(const ClusterFile& file);

}  // namespace harborline::cluster
