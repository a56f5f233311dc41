#pragma once

#include <condition_variable>
#include <mutex>

#include "cluster/directory.h"

namespace harborline::node {

// Stores a node's newest cluster file, on a thread of its own and for as long as that takes, so that a disk
// which hangs or is full delays no revocation and loses none. Safe across threads.
class Keeper {
 public:
  // Reads the node's cluster file. Throws Error.
  Keeper(const cluster::Directory& directory, const cluster::NodeFolder& folder);
  // Waits a moment for a write that is due.
  ~Keeper();

  void keep(cluster::ClusterFile file);
  cluster::ClusterFile newest() const;
  bool has_stored(const cluster::Edition& edition) const;
  // Called on the keeper's thread after each write, and never once it has been replaced. It must not call
  // back.
  void on_stored(std::function<void()> handler);

 private:
  // The thread shares it, since nothing can wait for a write that hangs.
  struct State {
    std::mutex mutex;
    std::condition_variable changed;
    cluster::ClusterFile newest;
    cluster::Edition stored;
    std::function<void()> on_stored;
    bool stopped = false;
  };

  static void run(const std::shared_ptr<State>& state, const std::filesystem::path& path,
                  const std::optional<std::filesystem::path>& spare);

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace harborline::node
