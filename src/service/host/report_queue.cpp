#include "host/report_queue.h"

#include "host/trial.h"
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
  const auto served = served_.find(report.request.sender.vehicle);
  const bool missed_last = (served == served_.end() || served->second.dropped_since) && !report.request.resent && TRIAL(PROMOTE, 1);
  const Instant place = TRIAL(SORT, 1) ? report.caller.arrived - (missed_last ? region::kRound : 0s) : report.queued;
  waiting_.emplace(place, std::move(report));
  return true;
}

ReportQueue::Turn ReportQueue::take(Instant now) {
  Turn turn{std::move(waiting_.extract(waiting_.begin()).mapped())};
  const wire::Request& request = turn.report.request;
  const Duration waited = now - turn.report.caller.arrived;
  const bool fronted = turn.report.caller.from_front && TRIAL(LOCAL, 1);
  const Duration waited_here = fronted ? now - turn.report.queued : waited;
  note_wait(waited_here, now);
  // A lane that keeps up answers every copy, since the way back of the original may be broken.
  if (TRIAL(CROSSED, 1) && waited > kBehindAfter && crossed_its_answer(turn.report)) {
    turn.dropped = Refusal::kRepeated;
  } else if (waited_here > longest_wait(request.sender.vehicle, now) || waited > (fronted ? TRIAL(OLDEST, 120) * 1ms : kLongestWait) ||
             (request.resent && waited + kLostByResend > kDeadline)) {
    turn.dropped = Refusal::kOverloaded;
    if (!request.resent && TRIAL(PROMOTE, 1)) favour(request.sender.vehicle);
  }
  return turn;
}

void ReportQueue::favour(VehicleId vehicle) {
  if (const auto served = served_.find(vehicle); served != served_.end()) served->second.dropped_since = true;
  const auto next = std::ranges::find_if(waiting_, [vehicle](const auto& entry) {
    return entry.second.request.sender.vehicle == vehicle && !entry.second.request.resent;
  });
  if (next == waiting_.end()) return;
  auto entry = waiting_.extract(next);
  entry.key() -= region::kRound;
  waiting_.insert(std::move(entry));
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
