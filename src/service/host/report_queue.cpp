#include "host/report_queue.h"

#include "model/unbound.h"
#include "region/rhythm.h"

namespace harborline::host {
namespace {

// A report that has waited this long shows that the lane is behind, and not only busy.
constexpr Duration kBehindAfter = 2 * region::kFrameGap;
// A copy that has waited longer is in a backlog, such as a takeover leaves, and not only behind a short
// stall. Less drains a backlog sooner, and fails vehicles that can hear only the answers to their copies.
constexpr Duration kBacklogAfter = 60ms;
// Leaves a report time to be fused, and its answer to travel.
constexpr Duration kLongestWait = kDeadline - 20ms;
// A lane is overloaded once no report has waited less than kShortWait for this long.
constexpr Duration kOverloadAfter = 300ms;
constexpr Duration kShortWait = 10ms;
// One such wait presses it for this long.
constexpr Duration kPressedFor = 1s;
// A vehicle gets no second turn in a round for this long after a report has been shed for want of time.
constexpr Duration kShortOfTimeFor = 30ms;
// Overload ends when the queue is empty, and none has been for this long. So it ends only if the lane has
// kept up with those second reports too.
constexpr Duration kCalmAfter = kShortOfTimeFor + region::kRound;
// A deadline's worth of reports for a lane that is at its limit, at about 3 KB each.
constexpr std::size_t kMostWaiting = 4096;
// Longer than any copy follows its original.
constexpr Duration kServiceMemory = 1s;
// A report has lost at least this much of its deadline when it is resent.
constexpr Duration kLostByResend = 35ms;
// More rides out a larger burst of strangers, and serves older ones when there is little time to spare.
constexpr std::size_t kMostStrangers = 32;

}  // namespace

std::optional<Refusal> ReportQueue::add(PendingReport report) {
  if (is_stranger(report.request.sender.vehicle) || !report.request.originals.empty()) {
    if (strangers_.size() == kMostStrangers) return Refusal::kTooFrequent;
    strangers_.push_back(std::move(report));
    return std::nullopt;
  }
  if (waiting_.size() + turns_.size() == kMostWaiting) return Refusal::kOverloaded;
  if (overloaded_) {
    const Instant now = report.queued;
    const auto refusal = turns_.add(std::move(report), now);
    if (refusal == Refusal::kOverloaded) last_shed_ = now;
    return refusal;
  }
  const auto arrival = [](const PendingReport& one) { return one.caller.arrived; };
  const auto place = std::ranges::upper_bound(waiting_, arrival(report), {}, arrival);
  waiting_.insert(place, std::move(report));
  return std::nullopt;
}

ReportQueue::Turn ReportQueue::take(Instant now) {
  if (!has_others()) {
    Turn turn{std::move(strangers_.front())};
    strangers_.pop_front();
    return turn;
  }
  Turn turn{waiting_.empty() ? turns_.take() : std::move(waiting_.front())};
  if (!waiting_.empty()) waiting_.pop_front();
  const wire::Request& request = turn.report.request;
  const Duration waited = now - turn.report.caller.arrived;
  // A front holds reports back on purpose, so that wait is no sign of a standing queue.
  const Duration queued = turn.report.caller.from_front ? now - turn.report.queued : waited;
  note_wait(queued, now);
  // A lane that keeps up answers every copy, since the way back of the original may be broken.
  if (waited > (overloaded_ ? kBehindAfter : kBacklogAfter) && crossed_its_answer(turn.report)) {
    turn.dropped = Refusal::kRepeated;
  } else if (waited > kLongestWait ||
             (overloaded_ && queued + (request.resent ? kLostByResend : 0ms) > Turns::kLongestWait) ||
             (request.resent && waited + kLostByResend > kDeadline)) {
    turn.dropped = Refusal::kOverloaded;
    last_shed_ = now;
  } else if (!turns_.spend(turn.report) && overloaded_ && now - last_shed_ < kShortOfTimeFor) {
    // This shows no want of time, or a few vehicles that send often would keep an idle lane overloaded.
    turn.dropped = Refusal::kOverloaded;
  }
  end_overload_if_calm(now);
  return turn;
}

bool ReportQueue::is_behind(Instant now) const {
  return overloaded_ ||
         (waiting_.size() > kUsualPace.slice && now - waiting_.front().caller.arrived > kBehindAfter);
}

// A large batch is no sign that time is short, unless one has lately outlasted the gap to the next.
bool ReportQueue::hurries(const PendingReport& report, const Pace& pace, Instant now) const {
  return now - report.queued >= pace.hurry_after && (overloaded_ || now < pressed_until_);
}

void ReportQueue::end_overload_if_calm(Instant now) {
  overloaded_ &= has_others() || now - last_shed_ < kCalmAfter;
}

void ReportQueue::expire(Instant now, const std::function<void(const PendingReport&)>& on_drop) {
  const std::size_t before = turns_.size();
  turns_.expire(now, on_drop);
  if (turns_.size() < before) last_shed_ = now;
  end_overload_if_calm(now);
}

bool ReportQueue::refuses(std::optional<VehicleId> claimed, RegionId region, Duration waited, Instant now) {
  if (waited > (overloaded_ ? Turns::kLongestWait : kLongestWait)) {
    note_wait(waited, now);
  } else if (!claimed || turns_.has_chance(*claimed, region, now - waited, now)) {
    return false;
  }
  last_shed_ = now;
  return true;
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

void ReportQueue::note_wait(Duration waited, Instant now) {
  if (waited < kShortWait || now - last_wait_noted_ > region::kRound) standing_since_ = now;
  last_wait_noted_ = now;
  if (waited >= kShortWait) pressed_until_ = now + kPressedFor;
  overloaded_ |= now - standing_since_ > kOverloadAfter;
}

void ReportQueue::note_served(const wire::Request& request, Instant now) {
  served_[request.sender.vehicle] = {request.report.measured, now, request.resent};
}

void ReportQueue::sweep(Instant now) {
  turns_.sweep(now);
  absl::erase_if(served_, [now](const auto& each) { return now - each.second.at > kServiceMemory; });
}

}  // namespace harborline::host
