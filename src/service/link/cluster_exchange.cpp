#include "link/cluster_exchange.h"

#include "base/codec.h"

namespace harborline::link {
namespace {

// How long one peer has to send its file. Longer spares a slow network copies, and waits longer for a dead
// peer.
constexpr Duration kAskNextAfter = 250ms;

}  // namespace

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

void ClusterOffers::add(Connection& connection, const Message& announcement) {
  offers_.push_back({connection.weak_from_this(), decode<std::uint64_t>(announcement.body).value_or(0)});
  if (!asking_) ask_next();
}

void ClusterOffers::ask_next() {
  for (asking_ = false; !asking_ && !offers_.empty(); offers_.pop_front()) {
    const auto connection = offers_.front().connection.lock();
    asking_ = offers_.front().version > own_.cluster->version && connection &&
              connection->send({MessageKind::kWantCluster});
    if (asking_) connection->flush();
  }
  if (!asking_) return;
  timer_.expires_after(kAskNextAfter);
  timer_.async_wait([this](asio::error_code moved) {
    if (!moved) ask_next();
  });
}

}  // namespace harborline::link
