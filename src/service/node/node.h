#pragma once

#include "base/error.h"
#include "cluster/directory.h"

namespace harborline::node {

inline constexpr std::size_t kMaxLanes = 64;

// Starting the node again is of no use: its key is revoked, or its program can't speak the format in force.
class StaysDown : public Error {
 public:
  using Error::Error;
};

struct Options {
  std::string name;         // Empty if the directory has only one node's folder.
  std::size_t threads = 0;  // Lanes. 0 is default_lanes, for all the cores that the process may use.
  std::string metrics_address = "127.0.0.1";
  bool unsupervised = false;  // Nothing else would start it again.
  int crashes = 0;            // In a row, after each of which it has started itself again.
};

std::size_t default_lanes(const cluster::Cluster& cluster, NodeId node, std::size_t cores);

// Whether the node is one of a cluster on one machine, and so listens on loopback alone.
bool is_local(const cluster::Node& node);

// Runs a node, logging to standard error. SIGTERM hands over its leaderships and then stops it, and SIGINT
// stops it at once. Throws StaysDown, or Error if it can't start.
void run_node(const cluster::Directory& directory, const Options& options);

}  // namespace harborline::node
