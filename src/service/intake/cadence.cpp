#include "intake/cadence.h"

#include "intake/clock.h"
#include "intake/thinning.h"

namespace harborline::intake {
namespace {

using tracker::in_seconds;
using tracker::kLongestInterval;
using tracker::kShortestInterval;
using tracker::kVoteGrace;

Duration as_interval(Duration gap) { return std::clamp(gap, kShortestInterval, kLongestInterval); }

bool has_room_for_a_report(Duration gap) { return 2 * gap > 3 * kShortestInterval; }

}  // namespace

void Cadence::note_gap(Duration gap, Instant now) {
  for (Gap& one : longest_) {
    if (now - one.ended > kMemory) one = {};
  }
  Gap& lesser = *std::ranges::min_element(longest_, {}, &Gap::length);
  if (gap >= lesser.length) lesser = {gap, now};
}

void Cadence::note_sequence(std::optional<std::uint32_t> sequence) {
  // A report that had no weight may come again.
  step_ = sequence && sequence_ ? std::optional(*sequence - *sequence_) : std::nullopt;
  sequence_ = sequence;
}

Duration Cadence::begin(const tracker::View& view, bool is_foreign, Instant now) {
  if (gap_ > 0s) last_gap_ = follows_on() ? gap_ : 0s;
  gap_ = view.measured - std::exchange(measured_, view.measured);
  // By its dates a report may follow on from the last, though it comes long after.
  if (now - std::exchange(heard_, now) > 2 * kLongestInterval) gap_ = std::max(gap_, kMemory);
  was_foreign_ = std::exchange(is_foreign_, is_foreign);
  was_unjudged_ &= !is_foreign;
  if (!follows_on()) {
    resumed_ = view.measured;
    longest_ = {};
  }
  return gap_;
}

Cadence::Wait Cadence::pace(tracker::View& view, Instant last_loss, const Upsets& upsets, Instant now,
                            float elapsed_s) {
  // A neighbour sends only the views that concern this region, so the gaps between those say nothing.
  const Duration gap = was_foreign_ && follows_on() ? std::min(gap_, lists_within_) : gap_;
  if (was_foreign_) last_gap_ = gap;
  if (follows_on()) {
    note_gap(gap, now);
    // The lesser of two gaps, so that one lost report lengthens no vote.
    view.interval = as_interval(last_gap_ == 0s ? gap : std::min(gap, last_gap_));
    // A thinned sender may pause whenever nothing is due. Only a stall since it resumed can have made its
    // gaps.
    if (view.sender.thinned && view.measured - last_loss > kMemory && !has_skipped() &&
        !upsets.stalled_within(std::min(kMemory, view.measured - resumed_ - kStall), now))
      view.interval = as_interval(std::max(view.interval, has_room_for_a_report(longest_that_recurs())
                                                              ? longest_gap()
                                                              : longest_that_recurs()));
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
  if (upsets.has_just_dropped(now) && has_room_for_a_report(std::max(gap, last_gap_)))
    view.interval = as_interval(std::max(longest_gap(), view.interval));
  const std::optional<std::uint32_t> step = was_foreign_ ? std::nullopt : step_;
  return {.is_long = has_room_for_a_report(gap),
          .is_stall = gap > view.interval + kVoteGrace && upsets.stalled_within(gap, now),
          .is_numbered = step.has_value(),
          .skips = step > 1U};
}

void Cadence::note_unjudged() {
  was_unjudged_ = true;
  resumed_ = measured_;
}

bool Cadence::explain(sight::Examination& examination, const tracker::View& view, const Upsets& upsets,
                      Instant now) {
  // The sender's usual gap is no absence, nor is one lost report among others that are judged here.
  const float elapsed_s = examination.elapsed_s;
  const bool stalled = upsets.stalled_within(from_seconds(elapsed_s), now);
  const Duration usual = !follows_on() ? kShortestInterval
                         : stalled     ? view.interval
                                       : std::max(view.interval, longest_that_recurs());
  const bool steady = !std::exchange(was_unjudged_, false) && follows_on();
  const float beyond_s = elapsed_s - in_seconds(usual);
  examination.unheard_s = beyond_s > (steady ? in_seconds(kVoteGrace) : kReportS / 2) ? beyond_s : 0;
  if (examination.unheard_s > in_seconds(kVoteGrace)) resumed_ = view.measured;

  // A thinned list may take a while more to give an object that the witnesses are then back for.
  const bool thinned = view.sender.thinned;
  examination.resuming = view.measured - resumed_ < kLongStall + (thinned ? kSightingStands : 0s);
  examination.interval_s = thinned ? in_seconds(kLongestInterval)
                                   : std::max(in_seconds(view.interval), elapsed_s - examination.unheard_s);
  examination.least_interval_s = in_seconds(view.interval);
  return !steady || gap_ > tracker::kTrackLifetime;
}

void Cadence::close(const tracker::View& view) {
  interval_ = view.interval;
  next_within_ = view.next_within;
  lists_within_ = view.lists_within;
}

void Cadence::retime(Duration later) {
  measured_ += later;
  resumed_ += later;
}

// A track takes about as long to reach a neighbour as that neighbour's view took to come here.
Instant Cadence::knew_until() const {
  return is_foreign_ ? measured_ - (heard_ - measured_) - tracker::kViewWait : heard_;
}

Duration Cadence::slowest_listing(Instant now) const {
  // A neighbour's may only have gone out of view.
  const Duration silent = now - heard_ - kVoteGrace;
  if (!is_foreign_ && silent > lists_within_ && silent <= next_within_) return next_within_;
  return now - heard_ <= 2 * kLongestInterval ? lists_within_ : 0s;
}

}  // namespace harborline::intake
