#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"
#include "model/refusal.h"
#include "region/driving.h"

namespace harborline::region {

struct Histogram {
  static constexpr std::array<Duration, 11> kUpperBounds{1ms,  2ms,  5ms,   10ms,  15ms, 25ms,
                                                         40ms, 60ms, 100ms, 150ms, 300ms};

  void add(Duration span) {
    ++counts[std::lower_bound(kUpperBounds.begin(), kUpperBounds.end(), span) - kUpperBounds.begin()];
    sum += span;
  }

  std::array<std::uint64_t, kUpperBounds.size() + 1> counts{};  // Not cumulative. The last has no bound.
  Duration sum{};
};

struct Counters {
  std::uint64_t reports = 0;
  std::uint64_t views = 0;  // Neighbours' reports.
  std::uint64_t frames = 0;
  std::uint64_t stale_answers = 0;
  std::uint64_t degraded_answers = 0;
  std::uint64_t truncated_answers = 0;
  std::uint64_t null_trust_reports = 0;  // Of `reports`, those that had no weight on arrival.
  std::uint64_t unjudged_reports = 0;    // Of `reports`, those that were only shown, for lack of time.
  std::uint64_t flags = 0;
  std::uint64_t rollbacks = 0;  // Signs that a region has lost synced state.
  std::uint64_t handoffs = 0;
  std::uint64_t wrong_clock_reports = 0;  // Dated in the future.
  std::array<std::uint64_t, kRefusalNames.size()> refused{};
  Histogram answer_time;  // From a report's arrival to its frame.
  Histogram commit_time;
  DrivingByMake driving;
};

}  // namespace harborline::region
