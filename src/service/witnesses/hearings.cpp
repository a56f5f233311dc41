#include "witnesses/hearings.h"

#include <numeric>

#include "base/vectorised.h"

namespace harborline::witnesses {
namespace {

using tracker::kLongestInterval;
using tracker::Voter;

// No more are counted than could level twice a track's votes and so many.
constexpr int kVotesToCome = 8;
// The hearings of so many witnesses are counted in every round, however slow they are.
constexpr std::size_t kFewOnTheRoll = 128;

}  // namespace

void Hearings::open(tracker::Slot slot, const Voter* lister, Instant now) {
  tracker::Track& track = tracker_.tracks()[slot];
  track.yet_to_speak = UINT8_MAX;
  const Witness* witness = lister != nullptr ? roll_.find(lister->sender.vehicle) : nullptr;
  const bool unbroken = witness != nullptr && now <= witness->overdue;
  hearings_[slot] = {track.generation, now, unbroken ? witness->voting_since : now};
}

void Hearings::reopen(std::span<const tracker::Vote> votes, Instant now) {
  for (const tracker::Vote& vote : votes) {
    if (vote.seen || !tracker_.tracks().holds(vote.slot, vote.generation)) continue;
    std::uint8_t& yet_to_speak = tracker_.tracks()[vote.slot].yet_to_speak;
    yet_to_speak += yet_to_speak < UINT8_MAX;
    hearings_.try_emplace(vote.slot, Hearing{vote.generation, now, now});
  }
}

void Hearings::reopen_for_neighbours(Instant known_from, Instant now) {
  count_due_ = now;
  for (auto& [slot, hearing] : hearings_) hearing.opened = known_from;
  for (const Voter& voter : tracker_.voters().all()) {
    if (voter.judged_here) continue;
    for (const tracker::Vote& miss : voter.misses) {
      if (tracker_.tracks().holds(miss.slot, miss.generation))
        hearings_[miss.slot] = {miss.generation, known_from, now};
    }
  }
}

bool Hearings::awaits(const Hearing& hearing, const Listener& listener, Instant now) {
  return (listener.knew_until <= hearing.opened) &
         (norm_squared(listener.place - hearing.place) <= square(sight::kLookRangeM)) &
         ((now <= listener.overdue + kLongestInterval) | (now <= hearing.heard_since + kPatience));
}

// In columns, since each hearing is set against them all.
struct Hearings::Listeners {
  std::vector<Instant> knew_until, overdue;
  std::vector<float> x, y;

  void add(const Listener& one) {
    knew_until.push_back(one.knew_until);
    overdue.push_back(one.overdue);
    x.push_back(one.place.x);
    y.push_back(one.place.y);
  }
  HARBORLINE_VECTORISED int awaited_by(const Hearing hearing, Instant now) const {
    int awaited = 0;
    for (std::size_t one = 0; one < x.size(); ++one)
      awaited += awaits(hearing, {knew_until[one], overdue[one], {x[one], y[one]}}, now);
    return awaited;
  }
};

// Among slow senders nearly every witness is awaited for some track, so this reads as little of each as it
// can.
void Hearings::count(Instant now) {
  tracker::Tracks& tracks = tracker_.tracks();
  absl::erase_if(hearings_,
                 [&](const auto& entry) { return !tracks.holds(entry.first, entry.second.generation); });
  if (hearings_.empty()) return;
  Instant latest = Instant::min();
  std::vector<Hearing*> by_slot(tracks.slots());
  for (auto& [slot, hearing] : hearings_) {
    latest = std::max(latest, hearing.opened);
    hearing.place = tracks.position(slot, now);
    by_slot[slot] = &hearing;
  }

  Listeners listeners;
  std::vector<std::uint16_t> heard;  // Of a voter's subjects.
  for (const auto& [vehicle, witness] : roll_.all) {
    if (!witness.has_voice || witness.knew_until > latest) continue;
    const Listener listener{witness.knew_until, witness.overdue, witness.member.place};
    listeners.add(listener);
    const auto note_answer = [&, voted = witness.voted](const tracker::Subject& vote, bool seen) {
      Hearing* hearing = by_slot[vote.slot];
      if (hearing == nullptr || hearing->generation != vote.generation) return;
      // A miss that is older than the hearing may be gone before the next count.
      hearing->answered += (seen | (voted >= hearing->opened)) & awaits(*hearing, listener, now);
    };
    for (const tracker::Vote& vote : witness.word.votes) {
      if (witness.word.has_lapsed) note_answer(vote, vote.seen);
    }
    const Voter* voter = witness.word.has_lapsed ? nullptr : tracker_.voters().find(vehicle);
    if (voter == nullptr || !voter->counted) continue;
    heard.resize(voter->subjects.size());
    std::iota(heard.begin(), heard.end(), 0);
    tracker::keep_if(heard,
                     [&](std::size_t index) { return by_slot[voter->subjects[index].slot] != nullptr; });
    for (const std::size_t index : heard)
      note_answer(voter->subjects[index], index < voter->sightings.size());
  }

  absl::erase_if(hearings_, [&](auto& entry) {
    auto& [slot, hearing] = entry;
    tracker::Track& track = tracks[slot];
    const int answered = std::exchange(hearing.answered, 0);
    const int many =
        std::min(2 * (track.tally.ballot.seen + track.tally.ballot.missed) + kVotesToCome, UINT8_MAX);
    const int awaited = std::min(listeners.awaited_by(hearing, now), answered + many);
    track.yet_to_speak =
        static_cast<std::uint8_t>(awaited - answered == many ? UINT8_MAX : awaited - answered);
    return awaited == 0;
  });
}

// A count reads every vote, so in a crowd that is heard seldom it waits until most are new. It only falls.
void Hearings::end_round(Instant now) {
  if (roll_.all.size() > kFewOnTheRoll + 2 * votes_since_count_ && now < count_due_) return;
  votes_since_count_ = 0;
  count_due_ = now + kLongestInterval;
  count(now);
}

}  // namespace harborline::witnesses
