#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::replica {

// How fast a node fetches the copies that their regions commit without. A request fills the routers' queues
// on a narrow line, and every commit then waits behind it. So requests grow only while they meet no queue. If
// they do while commits are slow, they shrink, and leave the line free for most of the time.
class DownloadPace {
 public:
  // Some 256 KB. More fills a long link better, and holds the sender's other messages up for longer.
  static constexpr int kMostSlices = 32;

  int slices() const { return slices_; }
  // Only then may several regions ask at once.
  bool is_full() const { return slices_ == kMostSlices; }
  Instant next_request() const { return next_request_; }

  // Of any region that this node has a part in.
  void commits_are_slow(Instant now) { slow_until_ = now + kSlowFor; }
  void answered(NodeId sender, Duration took, Instant now) {
    Duration& quickest = quickest_.try_emplace(sender, took).first->second;
    quickest = std::min(quickest, took);
    // Word of slow commits waits in that same queue, so a long one is heeded without it.
    const bool was_least = slices_ == 1;
    const bool met_long_queue = !was_least && took > quickest + 2 * kQueued;
    if (took > quickest + kQueued) {
      if (now < slow_until_) wary_until_ = now + kWaryFor;
      if (now < slow_until_ || met_long_queue) slices_ = std::max(slices_ / 2, 1);
    } else if (now >= wary_until_) {
      slices_ = std::min(2 * slices_, kMostSlices);
    }
    if (now < wary_until_ || met_long_queue)
      next_request_ =
          now + (was_least ? kHalfRestsOfOneSlice : kHalfRests) * std::min(took, kLongestRequest) / 2;
  }

 private:
  // A request that takes this much longer than the quickest has met a queue. More allows for busier senders,
  // and holds commits up for longer.
  static constexpr Duration kQueued = 30ms;
  // It must exceed the time between a leader's reminders.
  static constexpr Duration kSlowFor = 500ms;
  // Longer disturbs commits less often, and is later to use a line that has cleared.
  static constexpr Duration kWaryFor = 3s;
  // For each request, the line is left alone this many halves as long. More leaves commits more of it, and a
  // region with fewer copies for longer.
  static constexpr int kHalfRests = 4;
  static constexpr int kHalfRestsOfOneSlice = 3;  // It leaves little queue to drain.
  static constexpr Duration kLongestRequest = 500ms;

  int slices_ = 1;
  std::map<NodeId, Duration> quickest_;
  Instant slow_until_ = Instant::min();
  Instant wary_until_ = Instant::min();
  Instant next_request_ = Instant::min();
};

}  // namespace harborline::replica
