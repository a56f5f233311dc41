#pragma once

#include "node/lane.h"

namespace harborline::node {

// Ends the process if a lane hangs, so that its supervisor starts it again. Under systemd, that in turn
// watches the thread that watches.
class Watchdog {
 public:
  // Tells systemd that the node has started.
  explicit Watchdog(const std::vector<std::unique_ptr<Lane>>& lanes);

  // Call it once a second.
  void watch();

 private:
  void ask(std::size_t lane);

  const std::vector<std::unique_ptr<Lane>>& lanes_;
  std::vector<std::atomic<int>> unanswered_;  // For each lane.
};

}  // namespace harborline::node
