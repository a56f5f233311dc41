#include "intake/clock.h"

namespace harborline::intake {
namespace {

// More evens out a worse radio, and lets a liar put off its catch by as much.
constexpr Duration kDateSlack = 200ms;
// No report counts for a longer absence.
constexpr Duration kLongestAbsence = 5s;
// Vehicles and objects move on through all of one. In this time they could be anywhere on the map.
constexpr Duration kLongestTravel = 1h;

Duration postdating_of(const Arrival& arrival) {
  return std::max(arrival.report.measured - arrival.time_of_day, Duration{});
}

}  // namespace

// If a report soon follows its sender's last judged one, and is much less postdated, it took that much
// longer, or its clock was set back. Only the traffic can tell.
Duration Clock::hidden_delay(const Kept& kept, WallTime date, WallTime now) {
  // Dates that hardly rise are those of a clock that has stopped.
  const bool follows =
      date >= kept.judged + tracker::kShortestInterval / 2 && date <= kept.judged + tracker::kLongestInterval;
  if (date - now <= kDeadline || !follows || !kept.postdated) return {};
  const Duration delay = *kept.postdated - (date - now);
  return delay > kDeadline ? delay : Duration{};
}

// Another node judged the last report, or this one did long ago, so only times of day can say when. The two
// nodes' times of day may differ until both are confirmed. The vehicle's dates then place its objects, and
// the longer of the two absences counts.
Clock::Counted Clock::counted_by(const Past& past, const Arrival& arrival, Instant now) {
  const Kept& kept = past.kept;
  const bool comparable = kept.postdated && arrival.time_confirmed;
  const Duration by_nodes = arrival.time_of_day - (kept.judged + kept.counted_beyond);
  const Duration by_dates = arrival.report.measured - kept.judged -
                            (comparable ? postdating_of(arrival) - *kept.postdated : Duration{});
  const Instant measured = arrival.measured - by_dates;
  return {now - (comparable ? by_nodes : std::max(by_nodes, by_dates)), measured,
          measured - from_seconds(past.lead_s)};
}

float Clock::count(const Arrival& arrival, const Past& past, Instant now) {
  if (!counted_ || now - counted_->to > kLongestAbsence) counted_ = counted_by(past, arrival, now);
  const Duration dated = std::max(arrival.measured - std::exchange(counted_->measured, arrival.measured), {});
  // The first report after a long stall meets no witness, so it must leave the rest of its bunch their time.
  const Duration slack = now - counted_->to > kLongStall ? kOldestReport : kDateSlack;
  const Instant to = std::clamp(counted_->to + dated, now - slack, now);
  const Duration elapsed = to - std::exchange(counted_->to, to);
  Kept& kept = past.kept;
  kept.judged = arrival.report.measured;
  kept.counted_beyond = arrival.time_of_day - (now - to) - kept.judged;
  kept.postdated = arrival.time_confirmed ? std::optional(postdating_of(arrival)) : std::nullopt;
  return static_cast<float>(seconds(std::clamp(elapsed, {}, kLongestAbsence)));
}

// No report that is accepted describes a much earlier instant than the last. That is a clock set back.
float Clock::move_on_to(Instant described) {
  const Duration moved = described - std::exchange(counted_.value().described, described);
  return moved < -1s ? 0 : static_cast<float>(seconds(std::min(moved, kLongestTravel)));
}

}  // namespace harborline::intake
