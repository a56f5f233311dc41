#include "console/arrival_order.h"

namespace harborline::console {
namespace {

// About 50 MB, and half an hour of 100 vehicles.
constexpr std::size_t kMostRemembered = 1'800'000;

}  // namespace

ArrivalOrder::Fate ArrivalOrder::add(Line line, Instant now) {
  const WallTime arrived = line.arrived;
  if (arrived < last_taken_) return Fate::kTooLate;
  const std::uint64_t report =
      absl::HashOf(line.vehicle, line.measured.time_since_epoch().count(), line.fingerprint);
  if (!reports_.insert(report).second) return Fate::kRepeat;
  oldest_first_.push_back(report);
  if (oldest_first_.size() > kMostRemembered) {
    reports_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  waiting_.emplace(arrived, std::pair{now + kHold, std::move(line)});
  return Fate::kKept;
}

std::vector<std::string> ArrivalOrder::take_due(Instant now) {
  std::vector<std::string> due;
  while (!waiting_.empty() && waiting_.begin()->second.first <= now) {
    Line line = std::move(waiting_.extract(waiting_.begin()).mapped().second);
    last_taken_ = line.arrived;
    due.push_back(std::move(line.text));
  }
  return due;
}

}  // namespace harborline::console
