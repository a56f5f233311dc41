#include "fusion/voters.h"

namespace harborline::fusion {

Voter* Voters::find(VehicleId vehicle) {
  const auto found = index_.find(vehicle);
  return found == index_.end() ? nullptr : &voters_[found->second];
}

Voter& Voters::enter(VehicleId vehicle, GroupId group) {
  const auto [place, fresh] = index_.try_emplace(vehicle, voters_.size());
  if (fresh) voters_.push_back({.vehicle = vehicle});
  Voter& voter = voters_[place->second];
  withdraw(voter);
  if (fresh || voter.group != group) {
    if (!fresh) leave(voter);
    join(voter, group);
  }
  return voter;
}

void Voters::recount(Voter& voter, auto change) {
  const bool counted = voter.counted;
  withdraw(voter);
  change();
  if (counted) count(voter);
}

void Voters::join(Voter& voter, GroupId group) {
  voter.group = group;
  const std::uint32_t members = ++members_[group];
  voter.grouped = members > 1;
  if (members != 2) return;
  for (Voter& mate : voters_) {
    if (mate.group == group && !mate.grouped) recount(mate, [&] { mate.grouped = true; });
  }
}

void Voters::leave(const Voter& voter) {
  if (--members_[voter.group] == 0) members_.erase(voter.group);
}

void Voters::cast(Voter& voter, Instant now) {
  voter.heard = now;
  earliest_heard_ = std::min(earliest_heard_, now);
  voter.slots.resize(voter.votes.size());
  std::ranges::transform(voter.votes, voter.slots.begin(), &Vote::slot);
  const auto own =
      std::ranges::find(voter.votes, Stance::kIs, [](const Vote& vote) { return vote.claim.stance; });
  if (own != voter.votes.end()) {
    Track& spot = tracks_[own->slot];
    voter.displaced |= spot.occupied(now) && spot.occupant != voter.vehicle;
    if (voter.weight() > 0) {
      spot.occupant = voter.vehicle;
      spot.occupied_until = now + kSpotLifetime;
    }
  }
  count(voter);
}

void Voters::restamp(Voter& voter, const Stamp& stamp) {
  if (!voter.stamp || stamp.version <= voter.stamp->version) return;
  if (stamp.down_weighted() == voter.stamp->down_weighted()) {
    voter.stamp = stamp;
  } else {
    recount(voter, [&] { voter.stamp = stamp; });
  }
}

void Voters::count(Voter& voter) {
  const double age_s = tracks_.age_s(voter.measured);
  const std::uint8_t weight = voter.weight();
  for (Vote& vote : voter.votes) {
    if (!tracks_.holds(vote.slot, vote.object)) continue;
    vote.weight = weight;
    vote.seconds = voter.displaced;
    if (voter.grouped && weight > 0 &&
        !seats_.try_emplace({voter.group, vote.object}, Seat{vote, voter.measured}).second) {
      vote.weight = 0;
      vote.seconds = true;
    }
    tracks_.count(vote, age_s, 1);
    if (affirms(vote.claim.stance)) tracks_.observe(vote, voter.measured);
  }
  voter.counted = true;
}

void Voters::withdraw(Voter& voter) {
  if (!voter.counted) return;
  const auto fetch = [&](std::size_t index) {
    hint(voter.votes[index]);
    hint(tracks_[voter.slots[index]]);
  };
  const double age_s = tracks_.age_s(voter.measured);
  visit_fetching(voter.votes.size(), fetch, [&](std::size_t index) {
    Vote& vote = voter.votes[index];
    if (voter.grouped && vote.weight > 0) seats_.erase({voter.group, vote.object});
    if (tracks_.holds(vote.slot, vote.object)) tracks_.count(vote, age_s, -1);
    vote.weight = 0;
  });
  voter.counted = false;
}

const Tally& Voters::without_group(GroupId group, Slot slot) {
  const Track& track = tracks_[slot];
  const auto seat = seats_.find({group, track.id});
  if (seat == seats_.end()) return track.tally;
  scratch_ = track.tally;
  scratch_.count(seat->second.vote, tracks_.age_s(seat->second.measured), -1);
  return scratch_;
}

void Voters::clear() {
  voters_.clear();
  index_.clear();
  members_.clear();
  seats_.clear();
}

void Voters::expire_by(Voter& voter, Instant latest) {
  voter.heard = std::min(voter.heard, latest - kVoteLifetime);
  earliest_heard_ = std::min(earliest_heard_, voter.heard);
}

void Voters::expire(Instant now) {
  if (earliest_heard_ >= now - kVoteLifetime) return;
  earliest_heard_ = Instant::max();
  for (Voter& voter : voters_) {
    if (now - voter.heard > kVoteLifetime) withdraw(voter);
    if (voter.counted) earliest_heard_ = std::min(earliest_heard_, voter.heard);
  }
}

void Voters::end_round(Instant now) {
  expire(now);
  for (std::uint32_t index = 0; index < voters_.size();) {
    Voter& voter = voters_[index];
    if (now - voter.heard <= kTrackLifetime) {
      ++index;
      continue;
    }
    leave(voter);
    index_[voters_.back().vehicle] = index;
    index_.erase(voter.vehicle);
    std::swap(voter, voters_.back());
    voters_.pop_back();
  }
}

}  // namespace harborline::fusion
