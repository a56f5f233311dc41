#pragma once

#include <deque>

#include "base/time.h"
#include "replica/environment.h"

namespace harborline::replica {

// A node's writes that are not yet synced, and what their delay says of its disk.
class DiskQueue {
 public:
  explicit DiskQueue(Environment& environment) : environment_(environment) {}

  // Numbers the write and starts it.
  WriteId write(DiskWrite write, Instant now);
  // Returns the regions whose writes these were.
  std::vector<RegionId> synced(WriteId through, Instant now);
  void fail(std::string_view cause) { failure_ = cause; }

  bool is_synced(WriteId write) const { return unsynced_.empty() || write < unsynced_.front().id; }
  std::size_t unsynced_bytes() const { return unsynced_bytes_; }
  // A write is stalled, or lately was.
  bool is_slow(Instant now) const;
  bool keeps_stalling(Instant now) const;
  const std::optional<std::string>& failure() const { return failure_; }

 private:
  struct Unsynced {
    WriteId id;
    RegionId region;
    Instant started;
    std::size_t bytes;
  };

  bool stalled_lately(Instant now) const;

  Environment& environment_;
  WriteId last_{};
  std::deque<Unsynced> unsynced_;  // A replica waits for its writes before it makes many more.
  std::size_t unsynced_bytes_ = 0;
  int stalls_ = 0;  // Since the disk last was not slow.
  Instant last_stall_ended_;
  Instant last_synced_;
  std::optional<std::string> failure_;
};

}  // namespace harborline::replica
