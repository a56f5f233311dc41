#include "fusion/owed.h"

#include <utility>

namespace harborline::fusion {
namespace {

// Longer than between a segment's scenes on the feed.
constexpr Duration kOwedFor = 100ms;
// A track that this many witnesses see strays less than this in that time, so most sightings need no
// watching. Fewer witnesses or less room saves time, and lets a sighting slip.
constexpr int kSteadyWitnesses = 3;
constexpr float kSteadyWithinM = 1.2F;
// Enough for two rounds of 800 vehicles, though none of their objects is steady.
constexpr std::size_t kMostDebts = 1 << 16;

}  // namespace

bool Owed::is_near(Slot slot, Vec2 place, Instant measured, float within_m) const {
  return slot != kNoSlot &&
         norm_squared(tracks_.position(slot, tracks_.since_epoch_s(measured)) - place) < square(within_m);
}

void Owed::add(const Claim& sighting, Vec2 place, float within_m, Slot slot, Instant measured, Instant now) {
  settled_ = {};
  if (is_near(slot, place, measured, within_m - kSteadyWithinM) &&
      tracks_[slot].tally.ballot.seen >= kSteadyWitnesses)
    return;
  if (debts_.size() == kMostDebts) {
    overflowed_ = true;
    return;
  }
  debts_.push_back({sighting, within_m, slot, measured, now});
  debts_.back().sighting.position = place;
}

Slot Owed::find_or_start(const Debt& debt) {
  thread_local Forecast forecast;
  thread_local std::vector<Slot> near;
  tracks_.forecast(debt.sighting.position, debt.measured, forecast);
  forecast.around({}, debt.within_m, near);
  const auto shown = std::ranges::find_if(
      near, [&](Slot slot) { return tracks_[slot].tally.reporters > 0 || tracks_[slot].rounds_owed > 0; });
  if (shown != near.end()) return *shown;
  const Slot slot = tracks_.start(debt.sighting, debt.measured);
  if (slot != kNoSlot) tracks_[slot].echo = true;
  return slot;
}

bool Owed::settle(Instant now) {
  if (std::exchange(settled_, now) == now) return true;
  expire(now);
  for (Debt& debt : debts_) {
    if (is_near(debt.slot, debt.sighting.position, debt.measured, debt.within_m)) continue;
    debt.slot = find_or_start(debt);
    if (debt.slot == kNoSlot) {
      // The table is full, and scenes will say so. Searching it for the rest would add to the overload.
      debts_.clear();
      return false;
    }
    tracks_[debt.slot].rounds_owed = kRoundsOwed;
  }
  return !std::exchange(overflowed_, false);
}

void Owed::expire(Instant now) {
  while (!debts_.empty() && now - debts_.front().arrived > kOwedFor) debts_.pop_front();
}

}  // namespace harborline::fusion
