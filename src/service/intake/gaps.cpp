#include "intake/gaps.h"

namespace harborline::intake {
namespace {

using tracker::kShortestInterval;

constexpr Duration kHabitMemory = 5s;
// One vehicle may see an object for this long before the next does.
constexpr Duration kComingIntoView = 1s;
// At which a standing object is listed. A sender may wait for the report after the one in which it is due.
constexpr std::array<Duration, 3> kPeriods{500ms, 1s, 1100ms};
constexpr Duration kApart = 60ms;  // The least between a lost report and one that came.
// Losses that keep step for so many periods take away its say against others, before that could convict one.
constexpr int kPeriodsInStep = 2;

}  // namespace

void Gaps::begin(const tracker::View& view, Duration gap) {
  thinned_ = view.sender.thinned;
  date_ = view.measured;
  gap_ = gap;
  if (!thinned_ || gap <= 0s || is_break(gap)) return;
  // It may send nothing until an object is due, so long gaps may be its habit.
  if (2 * gap > 3 * habitual_gap_ || gap > tracker::kLongestInterval + kLate) {
    silent_from_ = date_ - gap - kComingIntoView;
    silent_to_ = date_;
  }
  habitual_gap_ += from_seconds(seconds(gap - habitual_gap_) * seconds(gap) / seconds(kHabitMemory));
}

void Gaps::note_break() {
  inherited_ = false;
  first_date_ = date_;
}

void Gaps::note_own(const tracker::View& view, Cadence::Wait wait) {
  if (gap_ > 0s) beat_ = std::clamp(gap_, kShortestInterval, beat_);
  const bool is_lost = wait.is_long && wait.skips;
  const bool is_pleaded = thinned_ && wait.is_long && view.follows_loss;
  const bool lacks_reports =
      thinned_ && (is_lost || is_pleaded || (!wait.is_numbered && 2 * gap_ > 3 * beat_));
  const bool lacks_a_part = view.follows_loss && !is_pleaded;
  if (!lacks_a_part) had_all_parts_ = date_;
  if (!lacks_reports && !view.follows_loss) return;
  after_gap_ = date_;
  const Duration step = std::min(beat_, gap_ / 2);
  last_gap_ = {lacks_reports ? date_ - gap_ + step : date_, view.follows_loss ? date_ : date_ - step};
  if (is_pleaded) after_plea_ = date_;
  if (thinned_ && is_lost) note_loss();
}

void Gaps::note_loss() {
  const Instant last = date_ - gap_;
  if (last - after_loss_ >= kSightingStands) broken_since_ = last;
  after_loss_ = date_;
  std::erase_if(losses_, [&](Gap loss) { return date_ - loss.to > (kPeriodsInStep + 1) * kSightingStands; });
  const Gap loss = losses_.emplace_back(Gap{last + kApart, date_ - kApart});
  if (std::ranges::any_of(kPeriods, [&](Duration one) { return recurs(loss, one, kPeriodsInStep * one); }))
    after_losses_in_step_ = date_;
}

bool Gaps::recurs(Gap loss, Duration period, Duration span) const {
  return span < period || std::ranges::any_of(losses_, [&](Gap earlier) {
           const Gap both{std::max(loss.from - period, earlier.from), std::min(loss.to - period, earlier.to)};
           return both.from < both.to && recurs(both, period, span - period);
         });
}

void Gaps::note_foreign(bool lacks_listings) {
  inherited_ = false;
  had_all_parts_ = date_;
  if (lacks_listings) told_of_loss_ = date_;
}

void Gaps::retime(Duration later) {
  for (Instant* date :
       {&date_, &last_gap_.from, &last_gap_.to, &first_date_, &had_all_parts_, &after_gap_, &after_drop_,
        &after_loss_, &after_losses_in_step_, &after_plea_, &told_of_loss_, &broken_since_})
    *date += later;
  for (Gap& loss : losses_) loss = {loss.from + later, loss.to + later};
}

Duration Gaps::period_of(ObjectClass kind, Vec2 velocity) const {
  return thinned_ ? std::max(relisted_after(kind, velocity), beat_) : 0s;
}

// The report in which it is due at the latest has come.
bool Gaps::is_whole_for(const sight::Figure& object) const {
  const Duration period = period_of(object.kind, object.has_velocity ? object.velocity : Vec2{});
  return date_ > last_gap_.to + period + std::max(lateness() - kShortestInterval, {});
}

bool Gaps::keeps_losing_reports() const {
  const bool lacks_a_part = had_all_parts_ < date_ && date_ - had_all_parts_ < kSightingStands;
  return lacks_a_part || told_of_loss_ == date_ || is_recent(after_plea_) ||
         (is_recent(after_losses_in_step_) && broken_for() > (kPeriodsInStep + 1) * kPeriods.front());
}

void Gaps::spare_what_it_may_have_listed(const tracker::View& view, tracker::Tracks& tracks) const {
  if (denies_until() > view.measured) return;
  const auto vote_rounds =
      static_cast<std::uint8_t>((view.interval + tracker::kVoteGrace) / kShortestInterval + 2);
  for (const tracker::Miss& miss : view.misses) {
    tracker::Track& track = tracks[miss.slot];
    if (track.rounds * kShortestInterval < view.measured - denies_until())
      track.rounds_unrefutable = std::max(track.rounds_unrefutable, vote_rounds);
  }
}

}  // namespace harborline::intake
