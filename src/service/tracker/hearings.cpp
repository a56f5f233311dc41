#include "tracker/hearings.h"

namespace harborline::tracker {
namespace {

// Witnesses are remembered through a silence of the whole region for this long. Longer waits for more that
// have driven off.
constexpr Duration kLongestSilence = 10s;

// A track takes about as long to reach a neighbour as that neighbour's view took to come here.
Instant knew_until(const Voter& voter) {
  if (voter.may_have_listed_anything(voter.measured)) return kLongAgo;
  if (voter.judged_here) return voter.heard;
  // Its holder may have excused all that it omits after a silence.
  return std::min(voter.measured - (voter.heard - voter.measured) - kViewWait,
                  voter.lost_listings.denies_until(voter.measured));
}

// Its votes have lapsed so lately that its reports may only be waiting for a radio that has stalled.
bool is_held_up(const Voter& voter, Instant now) {
  return voter.weighed_by && !voter.weighed_by->down_weighted() && now > voter.overdue &&
         now <= voter.overdue + kLongestInterval;
}

}  // namespace

void Hearings::open(Slot slot, Track& track, Instant now) {
  track.yet_to_speak = UINT8_MAX;
  open_[slot] = {track.generation, now};
}

void Hearings::reopen(const Voters& voters, const Tracks& tracks, Instant known_from) {
  for (auto& [slot, hearing] : open_) hearing.opened = known_from;
  for (const Voter& voter : voters.all()) {
    if (voter.judged_here) continue;
    for (const Vote& miss : voter.misses) {
      if (tracks.holds(miss.slot, miss.generation)) open_[miss.slot] = {miss.generation, known_from};
    }
  }
}

void Hearings::find_listeners(const Voters& voters, Instant now) {
  listeners_.clear();
  for (const Voter& voter : voters.all()) {
    // On a slow link, a neighbour's vehicle has weight in some rounds and not in others.
    const bool may_weigh = voter.trust > 0 || (!voter.judged_here && !voter.stamp);
    if (voter.displaced || voter.sender.on_trial) continue;
    if (is_held_up(voter, now)) {
      listeners_.push_back({kLongAgo, &voter});
    } else if (voter.counted && may_weigh) {
      listeners_.push_back({knew_until(voter), &voter});
    }
  }
}

// While nobody is heard, a witness's silence is no sign that it has gone.
void Hearings::find_silenced(const Voters& voters, Instant now) {
  const bool is_silent = std::ranges::none_of(
      voters.all(), [&](const Voter& voter) { return now - voter.heard <= kShortestInterval + kVoteGrace; });
  if (is_silent) {
    for (const auto& [knew, voter] : listeners_) {
      const Duration interval = std::min(voter->overdue - voter->heard - kVoteGrace, kLongestInterval);
      silenced_[voter->sender.vehicle] = {voter->standpoint, interval, now + kLongestSilence};
    }
  }
  absl::erase_if(silenced_, [&](const auto& entry) {
    return now > entry.second.awaited_until || entry.second.unheard > kLongestInterval + kVoteGrace;
  });
  for (auto& [vehicle, witness] : silenced_) {
    witness.is_listener = false;
    // Only time in which others are heard uses up the wait.
    if (!is_silent) witness.unheard += kShortestInterval;
  }
  if (silenced_.empty()) return;
  for (const Listener& listener : listeners_) {
    const auto found = silenced_.find(listener.voter->sender.vehicle);
    if (found != silenced_.end()) found->second.is_listener = true;
  }
}

Duration Hearings::interval_before_silence(VehicleId vehicle) const {
  const auto found = silenced_.find(vehicle);
  return found == silenced_.end() ? Duration{} : found->second.interval;
}

void Hearings::end_round(const Voters& voters, Tracks& tracks, Instant now) {
  find_listeners(voters, now);
  find_silenced(voters, now);
  if (open_.empty()) return;
  std::ranges::sort(listeners_, {}, &Listener::knew_until);
  absl::erase_if(open_, [&](const auto& entry) {
    const auto& [slot, hearing] = entry;
    if (!tracks.holds(slot, hearing.generation)) return true;
    const Vec2 place = tracks.position(slot, now);
    const auto is_on_it = [&](const Subject& vote) {
      return vote.slot == entry.first && vote.generation == entry.second.generation;
    };
    auto waiting = static_cast<int>(std::ranges::count_if(silenced_, [&](const auto& one) {
      return !one.second.is_listener && norm_squared(one.second.standpoint - place) <= square(kDeniedWithinM);
    }));
    bool all_knew = waiting == 0;
    for (const auto& [knew, voter] : listeners_) {
      const bool lapses = voter->expires <= now + kShortestInterval;
      if (knew > hearing.opened) {
        waiting += lapses && std::ranges::any_of(voter->misses, is_on_it);
      } else if (norm_squared(voter->standpoint - place) <= square(kDeniedWithinM)) {
        all_knew = false;
        // A miss may be gone before the next count, if it is older than the hearing or about to lapse.
        waiting += lapses || voter->heard < hearing.opened ? std::ranges::none_of(voter->sightings, is_on_it)
                                                           : std::ranges::none_of(voter->subjects, is_on_it);
      }
    }
    // What three list stays unverified only for as long as its deniers' votes stand.
    const Ballot& ballot = tracks[slot].tally.ballot;
    const bool closes = all_knew && (ballot.seen < 3 || ballot.seen > ballot.missed + waiting);
    tracks[slot].yet_to_speak = closes ? 0 : static_cast<std::uint8_t>(std::min(waiting, UINT8_MAX - 1));
    return closes;
  });
}

}  // namespace harborline::tracker
