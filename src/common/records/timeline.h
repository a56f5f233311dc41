#pragma once

#include <span>
#include <vector>

#include "base/time.h"

namespace harborline::records {

// Clocks this close agree. It is half of the age at which the service refuses a report.
inline constexpr Duration kClockTolerance = 250ms;

struct DatedLine {
  WallTime stated;           // Its `arrives`, or else its `t`.
  std::uint32_t sender = 0;  // Numbered from 0.
  bool is_given = false;     // It has an `arrives` of its own.
};

// Says when each line of a recording arrives, given the lines in the recording's order.
//
// A line arrives when it says, unless its sender's clock is shown to be wrong. That takes lines that
// alternate with those of most other senders, and stay ahead of them or behind them while their time runs
// on. Such lines arrive where they stand. Joined files, batches and stalls show no such thing, so the order
// of arrival puts them back together.
std::vector<WallTime> arrivals_of(std::span<const DatedLine> lines);

}  // namespace harborline::records
