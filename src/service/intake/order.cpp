#include "intake/order.h"

#include <algorithm>
#include <functional>

#include "base/contains.h"

namespace harborline::intake {
namespace {

// Fifty reports a second is five times what vehicles send, and the burst covers a link that stalled and
// drained.
constexpr Duration kReportCost = 20ms;
constexpr Duration kMostCredit = 10 * kReportCost;

// Overtaken reports aren't judged, so a vehicle that keeps making them up has no weight at all. One that only
// fills a gap among its vehicle's dates was delayed on its way, and is free. The burst covers a clock that is
// set back.
constexpr Duration kLeastGapFilled = 40ms;
constexpr Duration kOvertakenCost = 1s;
constexpr Duration kMostOvertakenDebt = 6 * kOvertakenCost;

// A gateway's report is named by its date alone, which a standard message gives in milliseconds.
bool came_both_ways(const ReportName& one, const ReportName& other) {
  return (one.fingerprint == 0) != (other.fingerprint == 0) && other.measured >= one.measured - 1ms &&
         other.measured <= one.measured + 1ms;
}

}  // namespace

// A date further back than any timely report's comes from a clock that was set back, which must not cost its
// vehicle its weight until it has caught up.
bool is_overtaken(WallTime measured, WallTime by) { return measured <= by && measured + kOldestReport >= by; }

// Decimetres, so that a copy that was relayed in another coding has the same name.
ReportName name_of(const Report& report) {
  constexpr std::uint32_t kMultiplier = 0x9E3779B1;
  constexpr double kDecimetresInADegree = 1e6;
  std::uint32_t fingerprint = 0;
  const auto add = [&](double decimetres) {
    fingerprint =
        fingerprint * kMultiplier + static_cast<std::uint32_t>(static_cast<std::int64_t>(decimetres));
  };
  add(report.position.lat * kDecimetresInADegree);
  add(report.position.lon * kDecimetresInADegree);
  for (const Detection& object : report.objects) {
    add(object.offset.x * 10);
    add(object.offset.y * 10);
  }
  return {report.measured, fingerprint};
}

Verdict Order::admit(const Candidate& candidate, Instant now) {
  if (candidate.age > kOldestReport) return Refusal::kLate;
  const WallTime measured = candidate.name.measured;
  if (candidate.last_judged && !inherited_) inherited_ = {*candidate.last_judged, now + kOrderMemory};
  const bool judged_elsewhere =
      inherited_ && now < inherited_->until && is_overtaken(measured, inherited_->judged);
  const bool already_judged =
      judged_elsewhere || (candidate.last_judged && is_overtaken(measured, *candidate.last_judged));
  if (std::ranges::any_of(recent_, std::bind_front(came_both_ways, candidate.name)))
    return Refusal::kRepeated;
  if (contains(recent_, candidate.name)) {
    if (candidate.name != newest_ || newest_had_weight_ || !candidate.has_weight || already_judged)
      return Refusal::kRepeated;
    newest_had_weight_ = true;
    return Novelty::kNew;
  }

  credit_from_ = std::max(credit_from_, now - kMostCredit);
  if (now - credit_from_ < kReportCost) return Refusal::kTooFrequent;
  credit_from_ += kReportCost;
  admitted_ = now;
  const bool fills_a_gap =
      measured < newest_.measured && std::ranges::none_of(recent_, [&](const ReportName& other) {
        return other.measured > measured - kLeastGapFilled && other.measured < measured + kLeastGapFilled;
      });
  recent_.at(next_recent_) = candidate.name;
  next_recent_ = (next_recent_ + 1) % recent_.size();
  if (already_judged || is_overtaken(measured, newest_.measured)) {
    if (!fills_a_gap) note_backdating(now);
    return Novelty::kShowOnly;
  }
  newest_ = candidate.name;
  newest_had_weight_ = candidate.has_weight;
  const bool backdates = candidate.last_judged && overtaken_paid_off_ - now > kMostOvertakenDebt;
  return backdates ? Novelty::kWeightless : Novelty::kNew;
}

void Order::note_backdating(Instant now) {
  const Instant paid_off = std::max(overtaken_paid_off_, now) + kOvertakenCost;
  overtaken_paid_off_ = std::min(paid_off, now + kMostOvertakenDebt + kOvertakenCost);
}

}  // namespace harborline::intake
