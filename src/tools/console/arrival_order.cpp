#include "console/arrival_order.h"

namespace harborline::console {

ArrivalOrder::Fate ArrivalOrder::add(Line line, Instant now) {
  const WallTime arrived = line.arrived;
  if (arrived < last_taken_) return Fate::kTooLate;
  if (!reports_.emplace(line.vehicle, line.measured, line.fingerprint).second) return Fate::kRepeat;
  waiting_.emplace(arrived, std::pair{now + kHold, std::move(line)});
  return Fate::kKept;
}

std::vector<std::string> ArrivalOrder::take_due(Instant now) {
  std::vector<std::string> due;
  while (!waiting_.empty() && waiting_.begin()->second.first <= now) {
    Line line = std::move(waiting_.extract(waiting_.begin()).mapped().second);
    last_taken_ = line.arrived;
    reports_.erase({line.vehicle, line.measured, line.fingerprint});
    due.push_back(std::move(line.text));
  }
  return due;
}

}  // namespace harborline::console
