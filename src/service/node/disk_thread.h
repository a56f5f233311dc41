#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "node/backlog.h"
#include "node/gathering.h"
#include "node/store.h"
#include "region/counters.h"

namespace harborline::node {

struct DiskCounters {
  region::Histogram sync_time;
  std::uint64_t bytes_written = 0;  // By the whole process, as the kernel has counted them for the device.
  bool set_aside = false;           // It was damaged when the node started.
  std::string failure;              // Empty while the disk works.
};

// Writes for all of a node's lanes, with one sync for whatever has gathered. Safe across threads.
class DiskThread {
 public:
  // They are called from any thread, and must not call back.
  struct Handlers {
    std::function<void(std::size_t lane, replica::WriteId through)> on_synced;
    // At most once. No write completes after it.
    std::function<void(const std::string& cause)> on_failed;
    // A failed disk works again, and a fresh start can use it.
    std::function<void()> on_mended;
    // A disk that takes no more writes may still answer these.
    std::function<void(std::size_t lane, const replica::DiskRead& read, Changes found)> on_read;
  };

  // Reads the store. One that is damaged is set aside. On a disk that doesn't work it counts as failed.
  DiskThread(std::filesystem::path folder, const wire::PublicKey& owner, const City* map = nullptr);

  std::vector<replica::StoredReplica> take_replicas();
  void start(Handlers handlers);
  void submit(std::size_t lane, std::vector<replica::DiskWrite> writes);
  // The same, but it wakes the thread only to sync. The caller must call again, with writes or none, at the
  // instant returned.
  Instant gather(std::size_t lane, std::vector<replica::DiskWrite> writes);
  void read(std::size_t lane, const replica::DiskRead& read);
  // Calls back, on its own thread, once no file has what the writes so far have replaced, or with why one
  // may.
  using OnScrubbed = std::function<void(const std::string& failure)>;
  void scrub(OnScrubbed on_scrubbed);
  // For every write that is submitted after this.
  void use_format(Format format) { format_ = format; }
  // Gives up on a sync that hangs. Call it once a second.
  void watch();
  DiskCounters counters() const;

 private:
  using Reads = std::vector<std::pair<std::size_t, replica::DiskRead>>;  // With their lanes.

  void open(const wire::PublicKey& owner, const City* map);
  void read_store(const wire::PublicKey& owner, const City* map);
  void run(const std::stop_token& stop);
  bool commit_next(const std::stop_token& stop);
  bool commit(const Backlog::Batch& batch);  // False if the disk has been given up on.
  void answer(const Reads& reads);
  void follow_scrub(std::vector<OnScrubbed> asked);
  void wait_until_mended(const std::stop_token& stop);
  bool probe(const std::stop_token& stop = {}) const;
  void fail(const std::string& cause);

  const std::filesystem::path folder_;
  std::optional<Store> store_;
  std::string unreadable_;  // Why there is no store.
  Handlers handlers_;
  std::atomic<Format> format_{};
  Reads reads_under_way_;
  std::vector<OnScrubbed> scrubs_under_way_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  Backlog pending_;
  Gathering gathering_;
  Reads reads_;
  std::vector<OnScrubbed> scrubs_;
  std::optional<int> watches_left_;  // Empty between syncs.
  DiskCounters counters_;

  std::jthread thread_;
};

}  // namespace harborline::node
