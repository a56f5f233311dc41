#include "link/cluster_exchange.h"

#include "base/codec.h"

namespace harborline::link {

void announce_cluster(const cluster::ClusterFile& own, Connection& connection) {
  connection.send({.kind = MessageKind::kHaveCluster, .body = encode(own.cluster->version)});
  connection.flush();
}

std::optional<Bytes> exchange_cluster(const cluster::ClusterFile& own, Connection& connection,
                                      const Message& message) {
  if (message.kind == MessageKind::kCluster) return Bytes(message.body.begin(), message.body.end());
  if (message.kind == MessageKind::kWantCluster) {
    connection.send({.kind = MessageKind::kCluster, .body = *own.bytes});
  } else if (decode<std::uint64_t>(message.body) > own.cluster->version) {
    connection.send({MessageKind::kWantCluster});
  }
  connection.flush();
  return std::nullopt;
}

}  // namespace harborline::link
