// Says whether a node is running. The kernel drops the lock when its process ends, so a zombie, a stale pid
// file or a reused process id can't pass for a live node.
#pragma once

#include <sys/types.h>

#include <optional>

#include "cluster/directory.h"

namespace harborline::node {

class ProcessLock {
 public:
  // Also writes the pid file. Throws Error if the node is running already.
  explicit ProcessLock(const cluster::NodeFolder& folder);
  ~ProcessLock();
  ProcessLock(const ProcessLock&) = delete;
  ProcessLock& operator=(const ProcessLock&) = delete;

 private:
  std::filesystem::path pid_path_;
  int file_;
};

// Not for the node's own process, where closing the file would drop the lock. The id is 0 if the process is
// in another pid namespace.
std::optional<pid_t> running_process(const cluster::NodeFolder& folder);

}  // namespace harborline::node
