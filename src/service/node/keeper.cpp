#include "node/keeper.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/replace_file.h"

namespace harborline::node {
namespace {

// Less stores the file sooner once there is room, and churns a full disk more.
constexpr Duration kRetryInterval = 500ms;
// The longest that a stopping node waits for its disk.
constexpr Duration kLastWriteTimeout = 2s;

std::optional<Error> failure_to_store(const std::filesystem::path& path, const Bytes& file) try {
  replace_file(path, file, Readers::kAll);
  return std::nullopt;
} catch (const Error& error) {
  return error;
}

}  // namespace

Keeper::Keeper(const cluster::Directory& directory, const cluster::NodeFolder& folder) {
  state_->newest = directory.cluster_file(folder, [](const Error& error) {
    spdlog::error("{}. Starting from the other copy, until a peer has a newer one", error.what());
  });
  // The directory's copy does not count, since an operator may put an older one in its place.
  if (holds(folder.cluster_path(), state_->newest)) state_->stored = state_->newest.edition;
  // An operator's commands keep the directory's copy. Elsewhere it would grow too old to name any peer.
  const bool keeps_spare = !std::filesystem::exists(directory.operator_key_path());
  std::thread(run, state_, folder.cluster_path(),
              keeps_spare ? std::optional(directory.cluster_path()) : std::nullopt)
      .detach();
}

Keeper::~Keeper() {
  std::unique_lock lock(state_->mutex);
  state_->changed.wait_for(lock, kLastWriteTimeout,
                           [this] { return state_->stored == state_->newest.edition; });
  state_->stopped = true;
  state_->changed.notify_all();
}

void Keeper::keep(cluster::ClusterFile file) {
  const std::scoped_lock lock(state_->mutex);
  state_->newest = std::move(file);
  state_->changed.notify_all();
}

cluster::ClusterFile Keeper::newest() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->newest;
}

bool Keeper::has_stored(const cluster::Edition& edition) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->stored == edition;
}

void Keeper::on_stored(std::function<void()> handler) {
  const std::scoped_lock lock(state_->mutex);
  state_->on_stored = std::move(handler);
}

void Keeper::run(const std::shared_ptr<State>& state, const std::filesystem::path& path,
                 const std::optional<std::filesystem::path>& spare) {
  std::unique_lock lock(state->mutex);
  for (bool failing = false;;) {
    state->changed.wait(lock, [&] { return state->stopped || state->stored != state->newest.edition; });
    if (state->stopped) return;
    const auto bytes = state->newest.bytes;
    const cluster::Edition edition = state->newest.edition;
    lock.unlock();
    const std::optional<Error> failure = failure_to_store(path, *bytes);
    const std::optional<Error> spare_failure = failure || !spare || cluster::holds(*spare, {bytes})
                                                   ? std::nullopt
                                                   : failure_to_store(*spare, *bytes);
    lock.lock();
    if (state->stopped) return;
    if (spare_failure) spdlog::warn("{}. The node's own copy is stored", spare_failure->what());
    if (failure) {
      if (!failing)
        spdlog::error("{}. The file is in use, and will be stored once it can be", failure->what());
      state->changed.wait_for(lock, kRetryInterval);
    } else {
      state->stored = edition;
      state->changed.notify_all();
      if (state->on_stored) state->on_stored();
    }
    failing = failure.has_value();
  }
}

}  // namespace harborline::node
