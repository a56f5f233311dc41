#include "fusion/judge_clock.h"

#include <algorithm>

#include "tracker/parameters.h"

namespace harborline::fusion {
namespace {

// No vote is recalled after this long.
constexpr Duration kLongStall = tracker::kLongestInterval + tracker::kVoteGrace;
// Older reports are refused.
constexpr Duration kLongestBunch = 500ms;

float seconds_within(Duration span, Duration least, Duration most) {
  return static_cast<float>(seconds(std::clamp(span, least, most)));
}

Duration postdating_of(const Arrival& arrival) {
  return std::max(arrival.report.measured - arrival.time_of_day, Duration{});
}

}  // namespace

// Another node judged the last report, or this one did long ago, so only times of day can say when. The two
// nodes' times of day may differ until both are confirmed. The vehicle's dates then place its objects, and
// the longer of the two absences counts.
JudgeClock::Mark JudgeClock::mark_from(const trust::Dossier& dossier, const Arrival& arrival, Instant now) {
  const bool comparable = dossier.postdated && arrival.time_confirmed;
  const Duration by_nodes = arrival.time_of_day - (dossier.judged + dossier.counted_beyond);
  const Duration by_dates = arrival.report.measured - dossier.judged -
                            (comparable ? postdating_of(arrival) - *dossier.postdated : Duration{});
  const Instant measured = arrival.measured - by_dates;
  return {now - (comparable ? by_nodes : std::max(by_nodes, by_dates)), measured,
          measured - from_seconds(dossier.bearings.alignment.lead_s)};
}

float JudgeClock::count(const Arrival& arrival, trust::Dossier& dossier, Instant now) {
  const auto [entry, fresh] = marks_.try_emplace(arrival.sender.vehicle);
  Mark& mark = entry->second;
  if (fresh) mark = mark_from(dossier, arrival, now);
  const Duration dated = std::max(arrival.measured - std::exchange(mark.measured, arrival.measured), {});
  // The first report after a long stall meets no witness, so it must leave the rest of its bunch their time.
  const Duration slack = now - mark.counted_to > kLongStall ? kLongestBunch : kDateSlack;
  const Instant counted_to = std::clamp(mark.counted_to + dated, now - slack, now);
  const Duration elapsed = counted_to - std::exchange(mark.counted_to, counted_to);
  dossier.judged = arrival.report.measured;
  dossier.counted_beyond = arrival.time_of_day - (now - counted_to) - dossier.judged;
  dossier.postdated = arrival.time_confirmed ? std::optional(postdating_of(arrival)) : std::nullopt;
  return seconds_within(elapsed, {}, kLongestAbsence);
}

float JudgeClock::travel(VehicleId vehicle, Instant instant) {
  const Duration span = instant - std::exchange(marks_.at(vehicle).described, instant);
  // No report that is accepted describes a much earlier instant than the last. That is a clock set back.
  return span < -1s ? 0 : seconds_within(span, -1s, kLongestTravel);
}

void JudgeClock::forget_absent(Instant now) {
  absl::erase_if(marks_,
                 [now](const auto& entry) { return now - entry.second.counted_to > kLongestAbsence; });
}

}  // namespace harborline::fusion
