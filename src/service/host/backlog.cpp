#include "host/backlog.h"

#include "region/rhythm.h"

namespace harborline::host {
namespace {

// A report that has waited this long shows that the lane is behind. Less would queue, and so copy, the
// reports of a lane that is only busy.
constexpr Duration kBehindAfter = 2 * region::kFrameGap;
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
Instant deadline_began(const Backlog::Entry& entry) {
  const wire::Request& request = entry.request;
  if (!request.resent) return entry.caller.arrived;
  return entry.caller.arrived -
         std::clamp(request.sent - request.report.measured, kLeastLostByResend, kMostLostByResend);
}

std::pair<VehicleId, std::uint32_t> name_of(const wire::Request& request) {
  return {request.sender.vehicle, request.sequence};
}

bool surely_late(const Backlog::Entry& entry, Instant now) {
  return now - entry.caller.arrived + (entry.request.resent ? kLeastLostByResend : Duration{}) > kDeadline;
}

}  // namespace

bool Backlog::must_wait(const Caller& caller, Instant now) const {
  // Nothing says how long a report lay in a link, so a crowd's queue must stand here, where it is timed.
  return caller.packed || !waiting_.empty() || now - caller.arrived > kBehindAfter;
}

bool Backlog::add(Entry entry, Instant now) {
  if (waiting_.size() == kMostWaiting) return false;
  if (waiting_.empty()) shedder_.note_short_queue(now);
  const Instant began = deadline_began(entry);
  const auto added = waiting_.emplace(began, std::move(entry));
  const wire::Request& request = added->second.request;
  if (!request.resent) originals_.try_emplace(name_of(request), added);
  auto& newest = newest_.try_emplace(request.sender.vehicle, added).first->second;
  if (request.report.measured > newest->second.request.report.measured) newest = added;
  return true;
}

Backlog::Turn Backlog::take(Instant now) {
  put_original_first();
  const auto newest = newest_.find(waiting_.begin()->second.request.sender.vehicle);
  if (newest != newest_.end() && newest->second == waiting_.begin()) newest_.erase(newest);
  auto first = waiting_.extract(waiting_.begin());
  Turn turn{std::move(first.mapped())};
  const auto unserved = unserved_for(turn.entry.request.sender.vehicle, now);
  if (crossed_its_answer(turn.entry) && !is_cheap_second_way(turn.entry, now)) {
    turn.dropped = Refusal::kRepeated;
  } else if (shedder_.should_shed(now - turn.entry.caller.arrived, now,
                                  unserved.value_or(Shedder::kLongestTurn)) ||
             surely_late(turn.entry, now) || better_left_to_next(turn.entry, now)) {
    turn.dropped = Refusal::kOverloaded;
    bring_forward_next_report(turn.entry.request, first.key());
  }
  return turn;
}

// A client that is answered through a fallback goes on doubting its first contact, and sends every report
// twice. One that gets a late answer from its first contact holds its copies back.
void Backlog::put_original_first() {
  Entry& first = waiting_.begin()->second;
  if (const auto original = originals_.extract(name_of(first.request)); original && first.request.resent)
    std::swap(first, original.mapped()->second);
}

// A copy doesn't say how old its report is, but the next report's wait does. An answer that comes just too
// late would leave the vehicle to wait through the queue again.
bool Backlog::better_left_to_next(const Entry& entry, Instant now) const {
  const auto newest = newest_.find(entry.request.sender.vehicle);
  if (newest == newest_.end()) return false;
  const Entry& next = newest->second->second;
  const Duration between = next.request.report.measured - entry.request.report.measured;
  const Duration way_back = entry.caller.packed ? kTwoHops : Duration{};
  return between > Duration{} && between + (now - next.caller.arrived) + way_back > Shedder::kLongestWait;
}

// So that the vehicle doesn't wait through the whole queue a second time.
void Backlog::bring_forward_next_report(const wire::Request& missed, Instant place) {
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
bool Backlog::crossed_its_answer(const Entry& entry) const {
  const auto served = served_.find(entry.request.sender.vehicle);
  if (served == served_.end()) return false;
  // An original that a copy has only just overtaken is still worth the answer that ends its client's doubt.
  if (served->second.resent && !entry.request.resent && entry.caller.arrived > served->second.at)
    return false;
  return entry.request.report.measured <= served->second.measured &&
         entry.caller.arrived < served->second.at + region::kFrameGap;
}

// A crowd's reports all queue, even when the lane keeps up. Then a copy is answered as any repeat is, since
// the answers of the original's front may not be reaching the vehicle.
bool Backlog::is_cheap_second_way(const Entry& entry, Instant now) {
  return entry.caller.packed && now - entry.caller.arrived <= kBehindAfter;
}

std::optional<Duration> Backlog::unserved_for(VehicleId vehicle, Instant now) const {
  const auto served = served_.find(vehicle);
  return served == served_.end() ? std::nullopt : std::optional(now - served->second.at);
}

void Backlog::note_served(const wire::Request& request, Instant now) {
  served_[request.sender.vehicle] = {request.report.measured, now, request.resent};
}

void Backlog::sweep(Instant now) {
  absl::erase_if(served_, [now](const auto& entry) { return now - entry.second.at > kServiceMemory; });
}

}  // namespace harborline::host
