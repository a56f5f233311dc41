#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "gateway/losses.h"
#include "gateway/sorter.h"

namespace harborline::gateway {

// The messages that wait for one shard. Bound senders' go first, and unbound ones' last. Between them go the
// doubtful: those of a sender that has many waiting, and signed ones from where forgeries have just come.
// Any thread may call it.
class Inbox {
 public:
  // A list of eight segments, from eight roadside units.
  static constexpr int kManyOfOneSender = 64;
  // Longer rides out a longer burst, and is slower to see an overload.
  static constexpr Duration kLongestWait = 250ms;
  // A doubtful message must be taken or known lost before its sender's next can overtake it. In an
  // overload no message waits longer, so that those which are taken can still be answered in time.
  static constexpr Duration kShortWait = 80ms;

  explicit Inbox(Losses& losses) : losses_(losses) {}

  void add(Parcel parcel);
  // Replaces `out` with the oldest.
  void take(std::size_t most, Instant now, std::vector<Parcel>& out);
  // The senders of those that it has had no time or room for, since the last call.
  absl::flat_hash_set<SenderKey> take_shed();
  bool is_empty() const;
  // A forgery came from there.
  void suspect(const Origin& origin, Instant now);

  // A bound sender's new message came from there.
  void vouch_for(const Origin& origin);
  std::uint64_t overloaded() const { return overloaded_; }

 private:
  struct Queue {
    std::size_t most_bytes;
    Duration longest_wait;
    std::deque<Parcel> parcels;
    std::size_t bytes = 0;
  };

  Instant& suspect_until(const Origin& origin);
  Queue& queue_for(const Parcel& parcel);
  void shed(const Parcel& parcel, Instant now);

  Losses& losses_;
  mutable std::mutex mutex_;
  Queue bound_{64 << 20, kLongestWait};  // About what a shard can translate in that time.
  Queue suspect_{4 << 20, kShortWait};
  Queue unbound_{4 << 20, kLongestWait};
  Instant behind_since_;  // bound_ has not been empty since.
  // Until when each is suspect, by its hash. Origins that have brought nothing good share their entries, so a
  // forger who varies his address soon finds all of those taken, and spoils no other.
  absl::flat_hash_map<std::size_t, Instant> known_origins_;
  std::array<Instant, 64> other_origins_{};
  absl::flat_hash_map<SenderKey, int> waiting_;  // In bound_.
  absl::flat_hash_set<SenderKey> shed_;
  std::atomic<std::uint64_t> overloaded_ = 0;
};

}  // namespace harborline::gateway
