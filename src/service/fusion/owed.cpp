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
  if (debts_.size() - first_ == kMostDebts) {
    overflowed_ = true;
    return;
  }
  debts_.push_back({place, within_m, slot, measured});
  sightings_.push_back({sighting, now});
}

Slot Owed::find_or_start(const Debt& debt, Claim sighting) {
  thread_local Forecast forecast;
  thread_local std::vector<Slot> near;
  tracks_.forecast(debt.place, debt.measured, forecast);
  forecast.around({}, debt.within_m, near);
  const auto shown = std::ranges::find_if(near, [&](Slot slot) {
    const Track& track = tracks_[slot];
    // An inherited track may seem too old to show, and a twin would stand in its place at the prior.
    return track.tally.reporters > 0 || track.rounds_owed > 0 ||
           (track.inherited && track.kind == sighting.kind);
  });
  if (shown != near.end()) return *shown;
  sighting.position = debt.place;
  const Slot slot = tracks_.start(sighting, debt.measured);
  if (slot != kNoSlot) tracks_[slot].echo = true;
  return slot;
}

bool Owed::settle(Instant now) {
  if (std::exchange(settled_, now) == now) return true;
  expire(now);
  for (std::size_t index = first_; index < debts_.size(); ++index) {
    Debt& debt = debts_[index];
    if (is_near(debt.slot, debt.place, debt.measured, debt.within_m)) continue;
    debt.slot = find_or_start(debt, sightings_[index].claim);
    if (debt.slot == kNoSlot) {
      // The table is full, and scenes will say so. Searching it for the rest would add to the overload.
      clear();
      return false;
    }
    tracks_[debt.slot].rounds_owed = kRoundsOwed;
  }
  return !std::exchange(overflowed_, false);
}

void Owed::expire(Instant now) {
  std::size_t end = first_;
  while (end < debts_.size() && now - sightings_[end].arrived > kOwedFor) ++end;
  drop(end);
}

void Owed::drop(std::size_t end) {
  first_ = end;
  if (2 * first_ < debts_.size()) return;
  debts_.erase(debts_.begin(), debts_.begin() + static_cast<std::ptrdiff_t>(first_));
  sightings_.erase(sightings_.begin(), sightings_.begin() + static_cast<std::ptrdiff_t>(first_));
  first_ = 0;
}

}  // namespace harborline::fusion
