#include "host/report_queue.h"

namespace harborline::host {
namespace {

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
// How much of its deadline a report has lost when it is resent.
constexpr Duration kLeastLostByResend = 35ms;
constexpr Duration kMostLostByResend = 95ms;
// What a relayed report and its answer spend between nodes, which no node times.
constexpr Duration kTwoHops = 10ms;

// A report's age includes the time that its sensors took, so it orders reports and is no reason to drop one.
Instant deadline_began(const PendingReport& report) {
  const wire::Request& request = report.request;
  if (!request.resent) return report.caller.arrived;
  return report.caller.arrived -
         std::clamp(request.sent - request.report.measured, kLeastLostByResend, kMostLostByResend);
}

std::pair<VehicleId, std::uint32_t> name_of(const wire::Request& request) {
  return {request.sender.vehicle, request.sequence};
}

bool surely_late(const PendingReport& report, Instant now) {
  return now - report.caller.arrived + (report.request.resent ? kLeastLostByResend : Duration{}) > kDeadline;
}

}  // namespace

bool ReportQueue::add(PendingReport report) {
  if (waiting_.size() == kMostWaiting) return false;
  const Instant began = deadline_began(report);
  const auto added = waiting_.emplace(began, std::move(report));
  const wire::Request& request = added->second.request;
  if (!request.resent) originals_.try_emplace(name_of(request), added);
  auto& newest = newest_.try_emplace(request.sender.vehicle, added).first->second;
  if (request.report.measured > newest->second.request.report.measured) newest = added;
  return true;
}

ReportQueue::Turn ReportQueue::take(Instant now) {
  put_original_first();
  const auto newest = newest_.find(waiting_.begin()->second.request.sender.vehicle);
  if (newest != newest_.end() && newest->second == waiting_.begin()) newest_.erase(newest);
  auto first = waiting_.extract(waiting_.begin());
  Turn turn{std::move(first.mapped())};
  const PendingReport& report = turn.report;
  const Duration waited = now - report.caller.arrived;
  note_wait(waited, now);
  // A lane that keeps up answers every copy, since the way back of the original may be broken.
  if (waited > kBehindAfter && crossed_its_answer(report)) {
    turn.dropped = Refusal::kRepeated;
  } else if (waited > longest_wait(report.request.sender.vehicle, now) || surely_late(report, now) ||
             better_left_to_next(report, now)) {
    turn.dropped = Refusal::kOverloaded;
    bring_forward_next_report(report.request, first.key());
  }
  return turn;
}

// A client that is answered through a fallback goes on doubting its first contact, and sends every report
// twice. One that gets a late answer from its first contact holds its copies back.
void ReportQueue::put_original_first() {
  PendingReport& first = waiting_.begin()->second;
  if (const auto original = originals_.extract(name_of(first.request)); original && first.request.resent)
    std::swap(first, original.mapped()->second);
}

// A copy doesn't say how old its report is, but the next report's wait does. An answer that comes just too
// late would leave the vehicle to wait through the queue again.
bool ReportQueue::better_left_to_next(const PendingReport& report, Instant now) const {
  const auto newest = newest_.find(report.request.sender.vehicle);
  if (newest == newest_.end()) return false;
  const PendingReport& next = newest->second->second;
  const Duration between = next.request.report.measured - report.request.report.measured;
  const Duration way_back = report.caller.from_front ? kTwoHops : Duration{};
  return between > Duration{} && between + (now - next.caller.arrived) + way_back > kLongestWait;
}

// So that the vehicle doesn't wait through the whole queue a second time.
void ReportQueue::bring_forward_next_report(const wire::Request& missed, Instant place) {
  const auto newest = newest_.find(missed.sender.vehicle);
  if (newest == newest_.end() || newest->second->second.request.report.measured <= missed.report.measured)
    return;
  const auto original = originals_.find(name_of(newest->second->second.request));
  const bool is_original = original != originals_.end() && original->second == newest->second;
  auto next = waiting_.extract(newest->second);
  next.key() = place;
  newest->second = waiting_.insert(std::move(next));
  if (is_original) original->second = newest->second;
}

// A copy that came after the answer left may mean that the answer was lost, and is answered again.
bool ReportQueue::crossed_its_answer(const PendingReport& report) const {
  const auto served = served_.find(report.request.sender.vehicle);
  if (served == served_.end()) return false;
  // An original that a copy has only just overtaken is still worth the answer that ends its client's doubt.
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
