#pragma once

#include "cluster/directory.h"

namespace harborline::node {

// A lane for each region that a node leads is the most that can help, and each lane costs wake-ups and links.
inline constexpr std::size_t kMaxLanes = 64;

struct Options {
  std::string name;         // Empty if the directory has only one node's folder.
  std::size_t threads = 0;  // The most lanes to run. 0 is one for each core that the process may use.
  std::string metrics_address = "127.0.0.1";
};

std::size_t available_cores();

// Whether the node is one of a cluster on one machine, and so listens on loopback alone.
bool is_local(const cluster::Node& node);

// Runs a node, logging to standard error. SIGTERM hands over its leaderships and then stops it, and SIGINT
// stops it at once. Throws Error if it can't start.
void run_node(const cluster::Directory& directory, const Options& options);

}  // namespace harborline::node
