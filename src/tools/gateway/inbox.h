#pragma once

#include <deque>

#include "gateway/losses.h"
#include "gateway/sorter.h"

namespace harborline::gateway {

// The messages that wait for one shard. Bound senders' go first, and no one sender can crowd out the rest.
// Any thread may call it.
class Inbox {
 public:
  // A list of eight segments, from eight roadside units.
  static constexpr int kMostOfOneSender = 64;
  // Longer rides out a longer stall, and makes every report that much older in an overload.
  static constexpr Duration kLongestWait = 250ms;

  explicit Inbox(Losses& losses) : losses_(losses) {}

  void add(Parcel parcel);
  // Replaces `out` with the oldest.
  void take(std::size_t most, Instant now, std::vector<Parcel>& out);
  bool is_empty() const;

  std::uint64_t overloaded() const { return overloaded_; }
  std::uint64_t too_frequent() const { return too_frequent_; }

 private:
  struct Queue {
    std::deque<Parcel> parcels;
    std::size_t bytes = 0;
  };

  void shed(const Parcel& parcel, Instant now);

  Losses& losses_;
  mutable std::mutex mutex_;
  Queue bound_, unbound_;
  absl::flat_hash_map<SenderKey, int> waiting_;
  std::atomic<std::uint64_t> overloaded_ = 0, too_frequent_ = 0;
};

}  // namespace harborline::gateway
