#pragma once

#include <future>

namespace harborline::node {

// The allocator keeps freed pages, since a takeover has no time to wait for new ones. But a whole copy or a
// large cluster file leaves far more than that needs, so this gives the rest back once it has lain idle.
class SpareMemory {
 public:
  // Call it once a second.
  void trim();
  // A lane may soon take over a costly region, or take a clerk. Any thread may call it, about once a second.
  static void expect_crowd();

 private:
  int idle_seconds_ = 0;
  std::shared_future<void> stocking_;
};

}  // namespace harborline::node
