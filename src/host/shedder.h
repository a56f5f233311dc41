#pragma once

#include "base/time.h"

namespace harborline::host {

// Decides which of a queue's reports have waited too long. After a stall, whatever can still be answered in
// time is. In lasting overload a standing queue would make every answer that late, so the limit drops, and
// those that are answered stay fresh.
class Shedder {
 public:
  static constexpr Duration kLongestWait = kDeadline - 20ms;

  bool should_shed(Duration waited, Instant now) {
    if (waited < kShortQueue) note_short_queue(now);
    return waited > (now - queue_last_short_ > kOverloadAfter ? kLongestWaitInOverload : kLongestWait);
  }
  void note_short_queue(Instant now) { queue_last_short_ = now; }

 private:
  static constexpr Duration kLongestWaitInOverload = 30ms;
  static constexpr Duration kShortQueue = 10ms;
  static constexpr Duration kOverloadAfter = 300ms;

  Instant queue_last_short_;
};

}  // namespace harborline::host
