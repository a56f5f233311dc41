#include "host/report_queue.h"

#include "region/rhythm.h"

namespace harborline::host {
namespace {

// A report that has waited this long shows that the lane is behind, and not only busy.
constexpr Duration kBehindAfter = 2 * region::kFrameGap;
// Leaves a report time to be fused, and its answer to travel.
constexpr Duration kLongestWait = kDeadline - 20ms;
// A lane is overloaded once no report has waited less than kShortWait for this long.
constexpr Duration kOverloadAfter = 300ms;
constexpr Duration kShortWait = 10ms;
constexpr Duration kLongestWaitInOverload = 30ms;
// A vehicle that has gone unserved for this long has as much priority as it can have.
constexpr Duration kLongestTurn = 600ms;
constexpr int kUnservedPerWait = 15;  // Less keeps turns more evenly, and makes answers later.
// A deadline's worth of reports for a lane that is at its limit, at about 3 KB each.
constexpr std::size_t kMostWaiting = 4096;
// Longer than any vehicle waits for its turn in overload.
constexpr Duration kServiceMemory = 2s;
// A report has lost at least this much of its deadline when it is resent.
constexpr Duration kLostByResend = 35ms;

}  // namespace

bool ReportQueue::add(PendingReport report) {
  if (waiting_.size() == kMostWaiting) return false;
  const auto arrival = [](const PendingReport& one) { return one.caller.arrived; };
  const auto place = std::ranges::upper_bound(waiting_, arrival(report), {}, arrival);
  waiting_.insert(place, std::move(report));
  return true;
}

ReportQueue::Turn ReportQueue::take(Instant now) {
  Turn turn{std::move(waiting_.front())};
  waiting_.pop_front();
  const wire::Request& request = turn.report.request;
  const Duration waited = now - turn.report.caller.arrived;
  // A front holds reports back on purpose, so that wait is no sign of a standing queue.
  const Duration queued = turn.report.caller.from_front ? now - turn.report.queued : waited;
  note_wait(queued, now);
  // A lane that keeps up answers every copy, since the way back of the original may be broken.
  if (waited > kBehindAfter && crossed_its_answer(turn.report)) {
    turn.dropped = Refusal::kRepeated;
  } else if (waited > kLongestWait || queued > longest_wait(request.sender.vehicle, now) ||
             (request.resent && waited + kLostByResend > kDeadline)) {
    turn.dropped = Refusal::kOverloaded;
  }
  return turn;
}

// A copy that came after the answer left may mean that the answer was lost, and is answered again.
bool ReportQueue::crossed_its_answer(const PendingReport& report) const {
  const auto served = served_.find(report.request.sender.vehicle);
  if (served == served_.end()) return false;
  // An original that a copy has overtaken is still worth the answer that ends its client's doubt.
  if (served->second.resent && !report.request.resent && report.caller.arrived > served->second.at)
    return false;
  return report.request.report.measured <= served->second.measured &&
         report.caller.arrived < served->second.at + region::kFrameGap;
}

Duration ReportQueue::longest_wait(std::optional<VehicleId> vehicle, Instant now) const {
  if (now - standing_since_ <= kOverloadAfter || now - last_wait_noted_ > region::kRound) return kLongestWait;
  if (!vehicle) return kLongestWaitInOverload;
  const auto served = served_.find(*vehicle);
  const Duration unserved = served == served_.end() ? kLongestTurn : now - served->second.at;
  return kLongestWaitInOverload + std::min(unserved, kLongestTurn) / kUnservedPerWait;
}

void ReportQueue::note_wait(Duration waited, Instant now) {
  if (waited < kShortWait || now - last_wait_noted_ > region::kRound) standing_since_ = now;
  last_wait_noted_ = now;
}

void ReportQueue::note_served(const wire::Request& request, Instant now) {
  served_[request.sender.vehicle] = {request.report.measured, now, request.resent};
}

void ReportQueue::sweep(Instant now) {
  absl::erase_if(served_, [now](const auto& each) { return now - each.second.at > kServiceMemory; });
}

}  // namespace harborline::host
