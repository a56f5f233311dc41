#include "fusion/source.h"

namespace harborline::fusion {
namespace {

using tracker::in_seconds;
using tracker::kLongestInterval;
using tracker::kShortestInterval;
using tracker::kVoteGrace;

// More evens out a worse radio, and lets a liar put off its catch by as much.
constexpr Duration kDateSlack = 200ms;
// No vote is recalled after this long.
constexpr Duration kLongStall = kLongestInterval + kVoteGrace;
// Older reports are refused.
constexpr Duration kLongestBunch = 500ms;
// No report counts for a longer absence.
constexpr Duration kLongestAbsence = 5s;
// Vehicles and objects move on through all of one. In this time they could be anywhere on the map.
constexpr Duration kLongestTravel = 1h;
// Of a sender's gaps. Longer allows for a rate that falls more seldom, and keeps the sightings of more that
// have stopped.
constexpr Duration kMemory = 10s;
// With no round for this long, the node itself was not running.
constexpr Duration kStall = 200ms;
// A gateway's plea of loss excuses omissions for a while, which takes so many times as long to work off. A
// sender that owes more than the first has no weight, and none owes more than the second.
constexpr int kCostOfExcuse = 4;
constexpr Duration kMostOwedWithWeight = 6s;
constexpr Duration kMostOwed = 12s;

Duration as_interval(Duration gap) { return std::clamp(gap, kShortestInterval, kLongestInterval); }

Duration postdating_of(const Arrival& arrival) {
  return std::max(arrival.report.measured - arrival.time_of_day, Duration{});
}

}  // namespace

void Upsets::note_round(Instant now) {
  if (now - std::exchange(round_ended, now) >= kStall) woke = now;
}

bool Upsets::stalled_within(Duration span, Instant now) const {
  return now - round_ended >= kStall || now - woke < span;
}

// ---- Its clock

// If a report soon follows its sender's last judged one, and is much less postdated, it took that much
// longer, or its clock was set back. Only the traffic can tell.
Duration Source::hidden_delay(const trust::Dossier& dossier, WallTime date, WallTime now) {
  // Dates that hardly rise are those of a clock that has stopped.
  const bool follows =
      date >= dossier.judged + kShortestInterval / 2 && date <= dossier.judged + kLongestInterval;
  if (date - now <= kDeadline || !follows || !dossier.postdated) return {};
  const Duration delay = *dossier.postdated - (date - now);
  return delay > kDeadline ? delay : Duration{};
}

// Another node judged the last report, or this one did long ago, so only times of day can say when. The two
// nodes' times of day may differ until both are confirmed. The vehicle's dates then place its objects, and
// the longer of the two absences counts.
Source::Counted Source::counted_by(const trust::Dossier& dossier, const Arrival& arrival, Instant now) {
  const bool comparable = dossier.postdated && arrival.time_confirmed;
  const Duration by_nodes = arrival.time_of_day - dossier.judged_at();
  const Duration by_dates = arrival.report.measured - dossier.judged -
                            (comparable ? postdating_of(arrival) - *dossier.postdated : Duration{});
  const Instant measured = arrival.measured - by_dates;
  return {now - (comparable ? by_nodes : std::max(by_nodes, by_dates)), measured,
          measured - from_seconds(dossier.bearings.alignment.lead_s)};
}

float Source::count(const Arrival& arrival, trust::Dossier& dossier, Instant now) {
  if (!counted_ || now - counted_->to > kLongestAbsence) counted_ = counted_by(dossier, arrival, now);
  const Duration dated = std::max(arrival.measured - std::exchange(counted_->measured, arrival.measured), {});
  // The first report after a long stall meets no witness, so it must leave the rest of its bunch their time.
  const Duration slack = now - counted_->to > kLongStall ? kLongestBunch : kDateSlack;
  const Instant to = std::clamp(counted_->to + dated, now - slack, now);
  const Duration elapsed = to - std::exchange(counted_->to, to);
  // Nothing resends a standard message, nor numbers it, so only its dates can show that one was lost.
  if (arrival.sender.carried) {
    const auto is_missing = [](const trust::Pair& pair) { return pair.lie == trust::Lie::kHidden; };
    if (std::ranges::none_of(dossier.pairs, is_missing)) list_.note_habit();
    for (const trust::Pair& pair : dossier.pairs) {
      const Instant began = measured_ - from_seconds(pair.length_s);
      if (pair.lie == trust::Lie::kHidden && pair.length_s > 0 && pair.serial == 0 &&
          pair.sum() >= trust::kPromotion && !(pair.sudden && list_.pauses_by_habit()))
        missing_since_ = std::max(missing_since_, began);
    }
  }
  dossier.judged = arrival.report.measured;
  dossier.counted_beyond = arrival.time_of_day - (now - to) - dossier.judged;
  dossier.postdated = arrival.time_confirmed ? std::optional(postdating_of(arrival)) : std::nullopt;
  return static_cast<float>(seconds(std::clamp(elapsed, {}, kLongestAbsence)));
}

void Source::retime(Duration later) {
  measured_ += later;
  resumed_ += later;
  list_.retime(later);
}

// ---- Its cadence

void Source::note_gap(Duration gap, Instant now) {
  for (Gap& one : longest_) {
    if (now - one.ended > kMemory) one = {};
  }
  Gap& lesser = *std::ranges::min_element(longest_, {}, &Gap::length);
  if (gap >= lesser.length) lesser = {gap, now};
}

void Source::note_sequence(std::optional<std::uint32_t> sequence) {
  // A report that had no weight may come again.
  skipped_ = sequence && sequence_ && *sequence - *sequence_ > 1;
  sequence_ = sequence;
}

void Source::begin(const tracker::View& view, bool is_foreign, Instant now) {
  if (gap_ > 0s) last_gap_ = follows_on() ? gap_ : 0s;
  gap_ = view.measured - std::exchange(measured_, view.measured);
  // By its dates a report may follow on from the last, though it comes long after.
  if (now - std::exchange(heard_, now) > 2 * kLongestInterval) gap_ = std::max(gap_, kMemory);
  is_foreign_ = is_foreign;
  if (!follows_on()) {
    resumed_ = view.measured;
    longest_ = {};
  }
  list_.begin(view, gap_);
}

void Source::take(tracker::View& view, tracker::Tracker& tracker, const Upsets& upsets, Instant now,
                  float elapsed_s) {
  const bool was_foreign = is_foreign_;
  begin(view, false, now);
  // A neighbour sends only the views that concern this region, so the gaps between those say nothing.
  const Duration gap = was_foreign && follows_on() ? std::min(gap_, lists_within_) : gap_;
  if (was_foreign) last_gap_ = gap;
  const bool may_lack_some = now - upsets.dropped < kLongestInterval;
  if (follows_on()) {
    note_gap(gap, now);
    // The lesser of two gaps, so that one lost report lengthens no vote.
    view.interval = as_interval(last_gap_ == 0s ? gap : std::min(gap, last_gap_));
    // A thinned sender may pause whenever nothing is due. Only a stall since it resumed can have made its
    // gaps.
    if (view.sender.thinned && view.measured - list_.last_loss() > kMemory && !skipped_ &&
        !upsets.stalled_within(std::min(kMemory, view.measured - resumed_ - kStall), now))
      view.interval = as_interval(std::max(view.interval, longest_that_recurs()));
  } else {
    // A slow sender's first votes, after an outage or at a new leader, must stand until its next report.
    const bool is_usual = elapsed_s <= in_seconds(2 * kLongestInterval);
    view.interval = as_interval(std::max(interval_, is_usual ? from_seconds(elapsed_s) : 0s));
  }
  // A thinned sender need send nothing until an object is due.
  view.next_within = view.sender.thinned ? kLongestInterval : as_interval(std::max(gap, longest_gap()));
  view.lists_within = as_interval(std::max(longest_that_recurs(), follows_on() ? view.interval : 0s)) +
                      (view.sender.thinned ? kSightingStands - kShortestInterval : 0s);
  // Where reports are being dropped, a long gap is no accident. But once a sender is heard at its own rate
  // again, weight that outlasted its next report would be for time that no judge counts.
  if (may_lack_some && 2 * std::max(gap, last_gap_) > 3 * kShortestInterval)
    view.interval = as_interval(std::max(longest_gap(), view.interval));
  const bool has_gap = 2 * gap > 3 * kShortestInterval;
  // The sender did not choose a stall of the node, so no count of lost listings limits that excuse.
  if (gap > view.interval + kVoteGrace && upsets.stalled_within(gap, now)) list_.note_break();
  if (view.sender.thinned && skipped_ && has_gap && !was_foreign) list_.note_loss();
  list_.complete(view, tracker, (view.follows_loss || may_lack_some) && has_gap);
  list_.doubt_misses_since(std::exchange(missing_since_, tracker::kLongAgo));
  if (view.follows_loss && has_gap) {
    const Duration excused = std::min<Duration>(now - std::exchange(pleaded_, now), kSightingStands);
    owes_until_ = std::min(std::max(owes_until_, now) + kCostOfExcuse * excused, now + kMostOwed);
  }
  if (!std::isinf(elapsed_s)) return;
  was_unjudged_ = true;
  resumed_ = view.measured;
  list_.note_unjudged(tracker);
}

void Source::take_foreign(tracker::View& view, tracker::Tracker& tracker, Instant now) {
  begin(view, true, now);
  was_unjudged_ = false;
  list_.complete_foreign(view, tracker);
}

Duration Source::slowest_listing(Instant now) const {
  // A neighbour's may only have gone out of view.
  const Duration silent = now - heard_ - kVoteGrace;
  if (!is_foreign_ && silent > lists_within_ && silent <= next_within_) return next_within_;
  return now - heard_ <= 2 * kLongestInterval ? lists_within_ : 0s;
}

bool Source::is_excused_too_often() const {
  return list_.is_unproven() || owes_until_ - heard_ > kMostOwedWithWeight;
}

bool Source::is_gone(Instant now) const {
  return now - std::max(heard_, counted_ ? counted_->to : heard_) > kMemory;
}

// A track takes about as long to reach a neighbour as that neighbour's view took to come here.
Instant Source::knew_until() const {
  return list_.answers_until(is_foreign_ ? measured_ - (heard_ - measured_) - tracker::kViewWait : heard_,
                             is_foreign_);
}

// ---- For the judge

void Source::examine(trust::Examination& examination, const tracker::View& view,
                     const tracker::Tracks& tracks, trust::Dossier& dossier, const Upsets& upsets,
                     Instant now) {
  // No report that is accepted describes a much earlier instant than the last. That is a clock set back.
  const Duration moved = view.instant() - std::exchange(counted_.value().described, view.instant());
  examination.moved_s = moved < -1s ? 0 : static_cast<float>(seconds(std::min(moved, kLongestTravel)));

  // The sender's usual gap is no absence, nor is one lost report among others that are judged here.
  const float elapsed_s = examination.elapsed_s;
  const bool stalled = upsets.stalled_within(from_seconds(elapsed_s), now);
  const Duration usual = !follows_on() ? kShortestInterval
                         : stalled     ? view.interval
                                       : std::max(view.interval, longest_that_recurs());
  const bool steady = follows_on() && !was_unjudged_;
  const float beyond_s = elapsed_s - in_seconds(usual);
  examination.unheard_s = beyond_s > (steady ? in_seconds(kVoteGrace) : kReportS / 2) ? beyond_s : 0;
  if (examination.unheard_s > in_seconds(kVoteGrace)) resumed_ = view.measured;

  // A thinned list may take a while more to give an object that the witnesses are then back for.
  const bool thinned = view.sender.thinned;
  examination.resuming = view.measured - resumed_ < kLongStall + (thinned ? kSightingStands : 0s);
  examination.interval_s = thinned ? in_seconds(kLongestInterval)
                                   : std::max(in_seconds(view.interval), elapsed_s - examination.unheard_s);
  examination.least_interval_s = in_seconds(view.interval);
  list_.explain(examination, view, tracks, dossier, !steady || gap_ > tracker::kTrackLifetime);
}

void Source::close(const tracker::View& view, tracker::Tracks& tracks) {
  interval_ = view.interval;
  next_within_ = view.next_within;
  lists_within_ = view.lists_within;
  list_.spare_what_it_may_have_listed(view, tracks);
}

void Source::close(const tracker::View& view, tracker::Tracks& tracks, const trust::Examination& examination,
                   trust::Dossier& dossier) {
  close(view, tracks);
  was_unjudged_ = false;
  if (!dossier.bearings.lost()) list_.record(examination, dossier.last_list);
}

}  // namespace harborline::fusion
