#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace harborline::tracker {

// The two longest gaps between a sender's recent reports. Its rate may change from one report to the next.
class Cadence {
 public:
  void note(Duration gap, Instant now) {
    for (Gap& one : gaps_) {
      if (now - one.ended > kMemory) one = {};
    }
    Gap& lesser = *std::ranges::min_element(gaps_, {}, &Gap::length);
    if (gap >= lesser.length) lesser = {gap, now};
  }

  Duration longest() const { return std::max(gaps_[0].length, gaps_[1].length); }
  // One outage does not make it longer.
  Duration longest_that_recurs() const { return std::min(gaps_[0].length, gaps_[1].length); }

 private:
  // Longer allows for a rate that falls more seldom, and keeps the sightings of more that have stopped.
  static constexpr Duration kMemory = 10s;

  struct Gap {
    Duration length{};
    Instant ended;
  };

  std::array<Gap, 2> gaps_{};
};

}  // namespace harborline::tracker
