#include "node/disk_thread.h"

#include <spdlog/spdlog.h>

#include "base/replace_file.h"

namespace harborline::node {
namespace {

// A disk this far behind is given up on, which bounds the node's memory.
constexpr std::size_t kMaxPendingBytes = 64 << 20;
// Counted in watches and not by the clock, so that a node that was paused doesn't blame its disk.
constexpr int kMaxWatchesOfOneSync = 10;
// A failed disk is tried this often. Less heals sooner, and lets a flapping disk disturb its regions more.
constexpr Duration kProbeInterval = 5s;
// It is mended when it syncs this much within kProbeInterval, which is also room for the store's log.
constexpr std::size_t kProbeBytes = 16 << 20;

std::size_t bytes_in(const replica::DiskWrite& write) {
  std::size_t bytes = write.header.size();
  if (!write.changes) return bytes;
  for (const Change& change : *write.changes)
    bytes += sizeof(Key) + (change.value ? change.value->size() : 0);
  return bytes;
}

}  // namespace

DiskThread::DiskThread(std::filesystem::path folder, const wire::PublicKey& owner, const City* map)
    : folder_(std::move(folder)) {
  try {
    open(owner, map);
  } catch (const LaterFormat& error) {
    throw LaterFormat("{}: {}", folder_.string(), error.what());
  } catch (const std::runtime_error& error) {
    unreadable_ = error.what();
  }
}

void DiskThread::open(const wire::PublicKey& owner, const City* map) {
  try {
    read_store(owner, map);
  } catch (const Corruption& damage) {
    const std::filesystem::path aside = Store::set_aside(folder_);
    spdlog::error("the store can't be used: {}. It is now in {}, and this node recovers from its peers",
                  damage.what(), aside.string());
    counters_.set_aside = true;
    store_.emplace(folder_, owner);
  }
}

// A file that still can't be read, on a disk that works, is damaged.
void DiskThread::read_store(const wire::PublicKey& owner, const City* map) {
  for (bool disk_works = false; !store_; disk_works = true) {
    try {
      store_.emplace(folder_, owner, map);
    } catch (const Unreadable& error) {
      if (disk_works) throw Corruption("{}", error.what());
      if (!probe()) throw;
    }
  }
}

std::vector<replica::StoredReplica> DiskThread::take_replicas() {
  return store_ ? store_->take_replicas() : std::vector<replica::StoredReplica>{};
}

void DiskThread::start(Handlers handlers) {
  handlers_ = std::move(handlers);
  if (!store_) fail(unreadable_);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void DiskThread::submit(std::size_t lane, std::vector<replica::DiskWrite> writes) {
  std::unique_lock lock(mutex_);
  if (!counters_.failure.empty()) return;
  for (replica::DiskWrite& write : writes) {
    pending_.bytes += bytes_in(write);
    pending_.last_of_lane[lane] = write.id;
    pending_.writes.push_back(std::move(write));
  }
  const bool overflowed = pending_.bytes > kMaxPendingBytes;
  lock.unlock();
  if (overflowed) fail(fmt::format("too slow: over {} MiB is waiting to be written", kMaxPendingBytes >> 20));
  changed_.notify_one();
}

void DiskThread::watch() {
  std::unique_lock lock(mutex_);
  const bool hung = watches_of_this_sync_ && ++*watches_of_this_sync_ > kMaxWatchesOfOneSync;
  lock.unlock();
  if (hung) fail(fmt::format("too slow: one sync has taken over {} s", kMaxWatchesOfOneSync));
}

DiskCounters DiskThread::counters() const {
  const std::lock_guard lock(mutex_);
  return counters_;
}

void DiskThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "disk");
  try {
    while (commit_next(stop)) {
    }
  } catch (const std::runtime_error& error) {
    fail(error.what());
  }
  store_.reset();
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, kProbeInterval, [] { return false; });
    lock.unlock();
    if (!stop.stop_requested() && probe()) return handlers_.on_mended();
  }
}

bool DiskThread::commit_next(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, stop, [this] { return !pending_.writes.empty() || !counters_.failure.empty(); });
  if (stop.stop_requested() || !counters_.failure.empty()) return false;
  const Batch batch = std::exchange(pending_, {});
  watches_of_this_sync_ = 0;
  lock.unlock();

  const Instant began = read_clocks().mono;
  store_->use_format(format_);
  store_->commit(batch.writes);

  lock.lock();
  watches_of_this_sync_.reset();
  counters_.sync_time.add(read_clocks().mono - began);
  counters_.bytes_written += batch.bytes;
  if (!counters_.failure.empty()) return false;
  // Under the lock, so that no lane hears of a sync after it has heard of a failure.
  for (const auto& [lane, through] : batch.last_of_lane) handlers_.on_synced(lane, through);
  return true;
}

bool DiskThread::probe() const try {
  const Instant began = read_clocks().mono;
  std::filesystem::create_directories(folder_);
  replace_file(folder_ / "probe", Bytes(kProbeBytes), Readers::kOwner);
  std::filesystem::remove(folder_ / "probe");
  return read_clocks().mono - began < kProbeInterval;
} catch (const std::runtime_error&) {
  return false;
}

void DiskThread::fail(const std::string& cause) {
  const std::lock_guard lock(mutex_);
  if (!counters_.failure.empty()) return;
  counters_.failure = cause;
  pending_ = {};
  spdlog::error("{}: {}. This node's replicas are out until the disk works again", folder_.string(), cause);
  handlers_.on_failed(cause);
  changed_.notify_one();
}

}  // namespace harborline::node
