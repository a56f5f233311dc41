#include "intake/overdue.h"

#include "base/contains.h"

namespace harborline::intake {
namespace {

// How long before it is due a listing may come.
constexpr Duration kEarly = 50ms;

}  // namespace

bool Overdue::has(tracker::Slot slot) const { return contains(dues_, slot, &Due::slot); }

void Overdue::note_gap(const Gaps& gaps, const tracker::Tracker& tracker) {
  std::erase_if(dues_, [&](const Due& due) { return !is_omitted(due, tracker); });
  const auto [first_lost, last_lost] = gaps.last_gap();
  if (!gaps.has_a_gap()) return;
  for (const tracker::SeenVote& last : tracker.voter().sightings) {
    if (!is_omitted(last, tracker) || has(last.slot)) continue;
    const Duration period = gaps.period_of(last.claim.kind, last.claim.velocity);
    const Instant listed = gaps.date() - gaps.gap() - from_seconds(last.claim.age_s);
    dues_.push_back({last, listed + period, period});
  }
  for (Due& due : dues_) {
    if (gaps.thinned() && (last_lost < due.next - kEarly || first_lost > due.next + kLate)) continue;
    due.next = std::max(std::clamp(due.next + kEarly, first_lost, last_lost) + due.period, gaps.date());
    due.was_in_a_gap = true;
  }
  std::erase_if(dues_, [](const Due& due) { return !due.was_in_a_gap; });
}

void Overdue::excuse(const Gaps& gaps, tracker::Tracker& tracker, std::vector<tracker::Subject>& dropped) {
  std::erase_if(dues_, [&](const Due& due) {
    if (tracker.matches().claim_on(due.slot) >= 0) return false;
    if (gaps.date() <= due.next + gaps.lateness()) {
      tracker.matches().excuse(due.slot);
      return false;
    }
    dropped.push_back(due);
    return true;
  });
}

}  // namespace harborline::intake
