#include "node/disk_thread.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "base/replace_file.h"
#include "cluster/directory.h"

namespace harborline::node {
namespace {

// A disk this far behind is given up on, which bounds the node's memory.
constexpr std::size_t kMaxPendingBytes = 64 << 20;
// Counted in watches and not by the clock, so that a node that was paused doesn't blame its disk.
constexpr int kMaxWatchesOfOneSync = 10;
// A sync is allowed one more for each of these. Fewer bytes allow for slower disks, and find a hung one
// later.
constexpr std::size_t kBytesPerWatch = 512 << 10;
// A disk with nothing to write is checked for its files this often. Less notices a removal sooner, and wakes
// an idle node more.
constexpr Duration kIdleCheckInterval = 1s;
// A failed disk is tried this often. Less heals sooner, and lets a flapping disk disturb its regions more.
constexpr Duration kProbeInterval = 5s;
// It is mended when it has room for this much, as the store's log needs, and syncs each step of that within
// kProbeInterval. A disk that is any slower would be given up on again.
constexpr std::size_t kProbeBytes = 16 << 20;
constexpr std::size_t kProbeStepBytes = 1 << 20;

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
  if (gather(lane, std::move(writes)) != Instant::max()) changed_.notify_one();
}

Instant DiskThread::gather(std::size_t lane, std::vector<replica::DiskWrite> writes) {
  std::unique_lock lock(mutex_);
  if (!counters_.failure.empty() || (writes.empty() && pending_.empty())) return Instant::max();
  const Instant now = read_clocks().mono;
  for (replica::DiskWrite& write : writes) {
    gathering_.add(write, now);
    pending_.add(lane, std::move(write));
  }
  const bool overflowed = pending_.surplus_bytes() > kMaxPendingBytes;
  const Instant ends = gathering_.ends();
  lock.unlock();
  if (overflowed) fail(fmt::format("too slow: over {} MiB is waiting to be written", kMaxPendingBytes >> 20));
  if (ends > now) return ends;
  changed_.notify_one();
  return Instant::max();
}

void DiskThread::read(std::size_t lane, const replica::DiskRead& read) {
  const std::lock_guard lock(mutex_);
  reads_.emplace_back(lane, read);
  changed_.notify_one();
}

void DiskThread::scrub(OnScrubbed on_scrubbed) {
  const std::lock_guard lock(mutex_);
  if (!counters_.failure.empty()) return on_scrubbed("its disk has failed");
  scrubs_.push_back(std::move(on_scrubbed));
  changed_.notify_one();
}

void DiskThread::watch() {
  std::unique_lock lock(mutex_);
  const bool hung = watches_left_ && --*watches_left_ < 0;
  lock.unlock();
  if (hung) fail(fmt::format("too slow: one sync has taken over {} s", kMaxWatchesOfOneSync));
}

DiskCounters DiskThread::counters() const {
  constexpr std::uint64_t kSectorBytes = 512;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const std::lock_guard lock(mutex_);
  DiskCounters counters = counters_;
  counters.bytes_written = usage.ru_oublock * kSectorBytes;
  return counters;
}

void DiskThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "disk");
  try {
    while (commit_next(stop)) {
    }
  } catch (const std::runtime_error& error) {
    fail(error.what());
  }
  wait_until_mended(stop);
}

// The only copy of a region may be on a disk that is full, and can still be read.
void DiskThread::wait_until_mended(const std::stop_token& stop) {
  for (Instant probe_at = read_clocks().mono + kProbeInterval;;) {
    std::unique_lock lock(mutex_);
    std::ranges::copy(std::exchange(reads_under_way_, {}), std::back_inserter(reads_));
    changed_.wait_for(lock, stop, probe_at - read_clocks().mono, [this] { return !reads_.empty(); });
    const Reads reads = std::exchange(reads_, {});
    lock.unlock();
    if (stop.stop_requested()) return;
    try {
      if (store_) answer(reads);
    } catch (const std::runtime_error& error) {
      spdlog::error("{}: {}", folder_.string(), error.what());
    }
    if (read_clocks().mono < probe_at) continue;
    if (probe(stop)) return handlers_.on_mended();
    probe_at = read_clocks().mono + kProbeInterval;
  }
}

bool DiskThread::commit_next(const std::stop_token& stop) {
  const bool is_untidy = store_ && store_->needs_tidying();
  std::unique_lock lock(mutex_);
  watches_left_.reset();
  changed_.wait_for(lock, stop, kIdleCheckInterval, [&] {
    return !pending_.empty() || !reads_.empty() || !scrubs_.empty() || is_untidy ||
           !counters_.failure.empty();
  });
  const auto has_gathered = [this] { return gathering_.ends() <= read_clocks().mono; };
  if (!has_gathered()) changed_.wait_for(lock, stop, gathering_.ends() - read_clocks().mono, has_gathered);
  if (stop.stop_requested() || !counters_.failure.empty()) return false;
  gathering_.close();
  const std::vector<Backlog::Batch> batches = pending_.take();
  reads_under_way_ = std::exchange(reads_, {});
  std::vector<OnScrubbed> scrubs = std::exchange(scrubs_, {});
  watches_left_ = kMaxWatchesOfOneSync;
  lock.unlock();

  for (const Backlog::Batch& batch : batches) {
    if (stop.stop_requested() || !commit(batch)) return false;
  }
  answer(std::exchange(reads_under_way_, {}));
  if (batches.empty()) store_->require_files();
  if (is_untidy) store_->tidy();
  follow_scrub(std::move(scrubs));
  return true;
}

// What was set aside may be the last copy of something, so only an operator removes it.
void DiskThread::follow_scrub(std::vector<OnScrubbed> asked) {
  if (!asked.empty()) store_->begin_scrub();
  std::ranges::move(asked, std::back_inserter(scrubs_under_way_));
  if (scrubs_under_way_.empty() || store_->is_scrubbing()) return;
  std::string failure;
  for (const auto& entry : std::filesystem::directory_iterator(folder_)) {
    if (entry.is_directory())
      failure = fmt::format("remove the folders in {}, which have old data", folder_.string());
  }
  for (const auto& copy : cluster::NodeFolder(folder_.parent_path()).stray_cluster_files())
    failure = fmt::format("remove {}, which is an old copy of the cluster file", copy.string());
  for (const OnScrubbed& on_scrubbed : std::exchange(scrubs_under_way_, {})) on_scrubbed(failure);
}

bool DiskThread::commit(const Backlog::Batch& batch) {
  std::unique_lock lock(mutex_);
  watches_left_ = kMaxWatchesOfOneSync + static_cast<int>(batch.bytes / kBytesPerWatch);
  lock.unlock();
  const Instant began = read_clocks().mono;
  store_->use_format(format_);
  store_->commit(batch.writes);

  // Under the lock, so that no lane hears of a sync after it has heard of a failure.
  lock.lock();
  watches_left_ = kMaxWatchesOfOneSync;
  counters_.sync_time.add(read_clocks().mono - began);
  if (!counters_.failure.empty()) return false;
  for (const auto& [lane, through] : batch.last_of_lane) handlers_.on_synced(lane, through);
  return true;
}

void DiskThread::answer(const Reads& reads) {
  for (const auto& [lane, read] : reads) handlers_.on_read(lane, read, store_->read(read));
}

bool DiskThread::probe(const std::stop_token& stop) const try {
  make_folders(folder_);
  const DataFile file(folder_ / "probe");
  std::filesystem::remove(folder_ / "probe");
  const Bytes step(kProbeStepBytes);
  for (std::size_t offset = 0; offset < kProbeBytes; offset += step.size()) {
    const Instant began = read_clocks().mono;
    file.write_at(offset, step);
    file.sync();
    if (read_clocks().mono - began >= kProbeInterval || stop.stop_requested()) return false;
  }
  return true;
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
