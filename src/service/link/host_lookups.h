#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <future>
#include <set>

#include "cluster/cluster_file.h"

namespace harborline::link {

// Keeps the addresses of nodes that are listed by host name up to date. Use it from the io_context's thread.
class HostLookups {
 public:
  // `file` is the owner's, which `on_moved` should replace with a copy that has other addresses.
  HostLookups(asio::io_context& io, const cluster::ClusterFile& file,
              std::function<void(cluster::ClusterFile)> on_moved)
      : timer_(io), file_(file), on_moved_(std::move(on_moved)) {}

  void look_up_all();
  // For a node that can't be reached. Calls that come too soon after its last are ignored.
  void suspect(NodeId node);
  // Vehicles are steered to nodes that this one never dials, or that have dialled it. So every name has its
  // turn.
  void look_up_next();

 private:
  void start();
  void await(const std::shared_future<cluster::ClusterFile>& found);

  asio::steady_timer timer_;
  const cluster::ClusterFile& file_;
  std::function<void(cluster::ClusterFile)> on_moved_;
  std::set<NodeId> wanted_;
  std::set<NodeId> in_turn_;  // Nothing is known against their addresses.
  std::size_t next_in_turn_ = 0;
  std::map<NodeId, Instant> next_suspicion_;
  bool looking_up_ = false;
};

}  // namespace harborline::link
