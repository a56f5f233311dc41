#pragma once

#include <algorithm>

#include "base/time.h"

namespace harborline::host {

// Decides which of a queue's reports have waited too long. After a stall, whatever can still be answered in
// time is. In lasting overload a standing queue would make every answer that late, so the limit drops, and
// those that are answered stay fresh.
class Shedder {
 public:
  static constexpr Duration kLongestWait = kDeadline - 20ms;

  // A vehicle that has gone unserved for this long has as much priority as it can have.
  static constexpr Duration kLongestTurn = 600ms;

  // In overload a report may wait longer the longer its vehicle has gone unserved, so that vehicles take
  // turns. Left to chance, some would go a second without a scene, and unjudged.
  bool should_shed(Duration waited, Instant now, Duration unserved_for = {}) {
    if (waited < kShortQueue) note_short_queue(now);
    if (now - queue_last_short_ <= kOverloadAfter) return waited > kLongestWait;
    return waited > kLongestWaitInOverload + std::min(unserved_for, kLongestTurn) / kUnservedPerWait;
  }
  void note_short_queue(Instant now) { queue_last_short_ = now; }

 private:
  static constexpr Duration kLongestWaitInOverload = 30ms;
  static constexpr int kUnservedPerWait = 15;  // Less keeps turns more evenly, and makes answers later.
  static constexpr Duration kShortQueue = 10ms;
  static constexpr Duration kOverloadAfter = 300ms;

  Instant queue_last_short_;
};

}  // namespace harborline::host
