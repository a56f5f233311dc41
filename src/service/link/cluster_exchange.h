// How cluster files spread. Each end of a link announces its version when the link opens and whenever the
// version rises, and the end with the older file asks for the newer.
#pragma once

#include <asio/steady_timer.hpp>
#include <deque>

#include "cluster/cluster_file.h"
#include "link/connection.h"

namespace harborline::link {

void announce_cluster(const cluster::ClusterFile& own, Connection& connection);

// Handles any message but a payload. Returns the file that it carried, if any, which is not yet verified.
std::optional<Bytes> exchange_cluster(const cluster::ClusterFile& own, Connection& connection,
                                      const Message& message);

// Takes up many peers' announcements one at a time, or each would send the whole file before the first had
// come.
class ClusterOffers {
 public:
  ClusterOffers(asio::io_context& io, const cluster::ClusterFile& own) : own_(own), timer_(io) {}

  void add(Connection& connection, const Message& announcement);
  // Asks the next peer that has a newer file. Call it when this end's version has risen.
  void ask_next();

 private:
  struct Offer {
    std::weak_ptr<Connection> connection;
    std::uint64_t version = 0;
  };

  const cluster::ClusterFile& own_;
  asio::steady_timer timer_;
  std::deque<Offer> offers_;
  bool asking_ = false;
};

}  // namespace harborline::link
