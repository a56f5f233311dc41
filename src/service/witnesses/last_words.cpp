#include "witnesses/last_words.h"

#include "base/contains.h"
#include "city/city.h"
#include "sight/parameters.h"

namespace harborline::witnesses {
namespace {

using tracker::Vote;
using tracker::Voter;

// No more are compared.
constexpr std::size_t kMostAccounts = 64;

}  // namespace

void LastWords::tally(const Vote& vote, int sign) {
  if (!tracker_.tracks().holds(vote.slot, vote.generation)) return;
  tracker::Track& track = tracker_.tracks()[vote.slot];
  (vote.seen ? track.unheard_seen : track.unheard_missed) += sign;
}

void LastWords::keep(const Voter& voter, bool late) {
  const VehicleId vehicle = voter.sender.vehicle;
  Witness* witness = roll_.find(vehicle);
  if (witness == nullptr || !witness->has_voice || witness->word.has_lapsed) return;
  drop(*witness);
  Word& word = witness->word;
  word.has_lapsed = true;
  word.described = voter.instant;
  word.group = voter.grouped ? std::optional(voter.sender.group) : std::nullopt;
  const auto take = [&](const Vote& vote) {
    if (!late && vote.standing != tracker::Standing::kWitness) return false;
    if (word.group && !seats_.try_emplace({*word.group, vote.slot, vote.generation}, vehicle, vote).second)
      return false;
    tally(word.votes.emplace_back(vote), 1);
    return true;
  };
  for (const tracker::SeenVote& vote : voter.sightings) {
    if (take(vote)) word.sightings.push_back(figure_of(vote.claim));
  }
  for (const Vote& vote : voter.misses) {
    // The word of one on probation has just what its ballot has, so that nothing is taken for unheard.
    if (vote.nats > 0 || vote.standing != tracker::Standing::kOnTrial) take(vote);
  }
  with_words_.emplace_back(voter.standpoint, vehicle);
}

void LastWords::keep_unknown(Witness& witness, std::span<const tracker::Subject> subjects) {
  for (const tracker::Subject& subject : subjects) {
    for (const bool seen : {true, false}) tally(witness.word.votes.emplace_back(Vote{subject, {}, seen}), 1);
  }
}

void LastWords::drop(Witness& witness) {
  Word& word = witness.word;
  for (const Vote& vote : word.votes) {
    if (word.has_lapsed && word.group) {
      const auto seat = seats_.find(Seat{*word.group, vote.slot, vote.generation});
      if (seat == seats_.end() || seat->second.first != witness.member.vehicle) continue;
      seats_.erase(seat);
    }
    tally(vote, -1);
  }
  word.clear();
}

void LastWords::give_way_to(const Voter& voter) {
  if (Witness* witness = roll_.find(voter.sender.vehicle); witness != nullptr && witness->word.has_lapsed)
    drop(*witness);
  if (!voter.grouped || seats_.empty()) return;
  for (const tracker::Subject& subject : voter.subjects) {
    if (const auto seat = seats_.extract(Seat{voter.sender.group, subject.slot, subject.generation}))
      tally(seat.mapped().second, -1);
  }
}

void LastWords::end_round(Instant now) {
  with_words_.clear();
  for (auto& [vehicle, witness] : roll_.all) {
    if (!witness.stands_by_its_word(now)) {
      witness.is_awaited |= dissents(witness);
      drop(witness);
    }
    if (!witness.word.votes.empty()) with_words_.emplace_back(witness.member.place, vehicle);
  }
  std::ranges::sort(with_words_, {}, &std::pair<Vec2, VehicleId>::second);
}

void LastWords::forget_tracks() {
  for (auto& [vehicle, witness] : roll_.all) witness.word.clear();
  seats_.clear();
}

std::vector<sight::Figure> LastWords::accounts_of(Vec2 place) const {
  std::vector<sight::Figure> accounts;
  std::vector<VehicleId> asked;
  for (const auto& [standpoint, vehicle] : with_words_) {
    if (norm_squared(standpoint - place) > square(kTrackingMarginM) || contains(asked, vehicle)) continue;
    const Witness* witness = roll_.find(vehicle);
    if (witness == nullptr || witness->word.sightings.empty()) continue;
    const float since_s = tracker::in_seconds(roll_.latest - witness->word.described);
    const auto place_of = [&](const sight::Figure& one) { return one.position + one.velocity * since_s; };
    sight::Figure nearest = std::ranges::min(witness->word.sightings, {}, [&](const sight::Figure& one) {
      return norm_squared(place_of(one) - place);
    });
    nearest.position = place_of(nearest);
    if (norm(nearest.position - place) <= sight::kFarthestMoveM) accounts.push_back(nearest);
    asked.push_back(vehicle);
    if (asked.size() == kMostAccounts) break;
  }
  return accounts;
}

bool LastWords::has_fallen_silent(ObjectId object, bool seen) const {
  const tracker::Slot slot = tracker_.tracks().find(object);
  const auto says_so = [&](const Vote& vote) {
    return vote.slot == slot && vote.seen == seen && tracker_.tracks().holds(slot, vote.generation);
  };
  return std::ranges::any_of(roll_.all, [&](const auto& entry) {
    return entry.second.has_fallen_silent(roll_.latest) &&
           std::ranges::any_of(entry.second.word.votes, says_so);
  });
}

bool LastWords::dissents(const Witness& witness) const {
  return std::ranges::any_of(witness.word.votes, [&](const Vote& vote) {
    if (!tracker_.tracks().holds(vote.slot, vote.generation)) return false;
    const tracker::Track& track = tracker_.tracks()[vote.slot];
    const tracker::Ballot& ballot = track.tally.ballot;
    return vote.seen ? ballot.seen > 0 && ballot.missed > ballot.seen &&
                           ballot.seen + track.unheard_seen >= ballot.missed
                     : ballot.seen >= 2 && ballot.missed + track.unheard_missed >= ballot.seen;
  });
}

}  // namespace harborline::witnesses
