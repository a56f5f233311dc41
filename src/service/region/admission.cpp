#include "region/admission.h"

#include <algorithm>
#include <utility>

#include "base/contains.h"
#include "region/rhythm.h"

namespace harborline::region {
namespace {

// Fifty reports a second is five times what vehicles send, and the burst covers a link that stalled and
// drained.
constexpr Duration kReportCost = 20ms;
constexpr Duration kMostCredit = 10 * kReportCost;

// Longer than kOldestReport, so a repeat is late by the time it is forgotten. Short, so that a
// wrong clock that is set back does not shut its vehicle out.
constexpr Duration kMemory = 600ms;

}  // namespace

std::optional<Refusal> Visitor::admit(WallTime report_measured, bool judged, Now now) {
  if (now.wall - report_measured > kOldestReport) return Refusal::kLate;
  if (now.mono - admitted >= kMemory) on_time = {};
  if (now.mono - admitted_ahead >= kMemory) retire_ahead();
  // A repeat goes where its first copy went, whatever this node's clock has done since.
  if (contains(once_ahead, report_measured, &Newest::measured)) return Refusal::kRepeated;
  const bool in_future = report_measured > on_time.measured &&
                         (report_measured - now.wall > kClockTolerance || report_measured == ahead.measured);
  Newest& newest = in_future ? ahead : on_time;
  if (report_measured < newest.measured) return Refusal::kLate;
  if (report_measured == newest.measured) {
    if (newest.was_judged || !judged) return Refusal::kRepeated;
  } else {
    credit_from = std::max(credit_from, now.mono - kMostCredit);
    if (now.mono - credit_from < kReportCost) return Refusal::kTooFrequent;
    credit_from += kReportCost;
    if (in_future) retire_ahead();
  }
  newest = {report_measured, judged};
  admitted = now.mono;
  if (in_future) admitted_ahead = now.mono;
  return std::nullopt;
}

void Visitor::retire_ahead() {
  if (ahead.measured == Newest{}.measured) return;
  std::shift_right(once_ahead.begin(), once_ahead.end(), 1);
  once_ahead.front() = std::exchange(ahead, {});
}

bool Visitor::floods_with(WallTime report_measured) const {
  const auto follows = [&](const Newest& last) {
    return report_measured > last.measured && report_measured - kReportCost < last.measured;
  };
  return follows(on_time) || follows(ahead);
}

void Admission::forget_absent(Instant now) {
  absl::erase_if(visitors_, [now](const auto& entry) { return now - entry.second.admitted > kMemory; });
}

}  // namespace harborline::region
