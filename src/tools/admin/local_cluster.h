// A whole cluster on this machine.
#pragma once

#include "admin/survey.h"

namespace harborline::admin {

struct StartOptions {
  std::size_t threads = 0;  // For each node. 0 shares this machine's cores among them.
  Duration timeout = 30s;
};

// Starts the nodes that are not running, and returns once every region is served. Throws Error naming what is
// stuck, and leaves the nodes running, since they heal as soon as that is mended.
Survey bring_up(const cluster::Directory& directory, const StartOptions& options);

// Returns how many nodes were running.
std::size_t bring_down(const cluster::Directory& directory);

}  // namespace harborline::admin
