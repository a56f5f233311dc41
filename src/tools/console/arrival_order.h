#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::console {

// Merges the lines that many nodes send into one order of arrival, with each report once. No I/O.
class ArrivalOrder {
 public:
  // A line waits this long for earlier ones. Longer outlasts a longer stall of a node, and takes more memory.
  static constexpr Duration kHold = 3s;

  struct Line {
    WallTime arrived;  // At its node.
    VehicleId vehicle{};
    WallTime measured;
    std::string text;
    std::uint32_t fingerprint = 0;  // Of its content, since two reports may share a date.
  };
  enum class Fate : std::uint8_t { kKept, kRepeat, kTooLate };

  Fate add(Line line, Instant now);
  // The lines that have waited long enough. Instant::max() takes all.
  std::vector<std::string> take_due(Instant now);

 private:
  std::multimap<WallTime, std::pair<Instant, Line>> waiting_;
  // Around a failover, a report and its copy can each reach a leader. One that was paused takes its copy
  // when it wakes, so reports are remembered by number and not by age.
  absl::flat_hash_set<std::uint64_t> reports_;
  std::deque<std::uint64_t> oldest_first_;
  WallTime last_taken_ = WallTime::min();
};

}  // namespace harborline::console
