#pragma once

namespace harborline::node {

// The allocator keeps freed pages, since a takeover has no time to wait for new ones. But a whole copy or a
// large cluster file leaves far more than that needs, so this gives the rest back once it has lain idle.
class SpareMemory {
 public:
  // Call it once a second.
  void trim();

 private:
  int idle_seconds_ = 0;
};

}  // namespace harborline::node
