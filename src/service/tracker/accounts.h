// The witnesses' accounts of each track, one by one. A tally's sums give a mean, and can't tell who is for
// it.
#pragma once

#include "model/account.h"
#include "tracker/voters.h"

namespace harborline::tracker {

class Accounts {
 public:
  // Once a round. That reads every vote, so in a crowd that is heard seldom, a track on which many agree
  // keeps its accounts until most votes are new.
  void gather(const Voters& voters, const Tracks& tracks, Instant now);
  AccountTable table() const { return {shelves_, accounts_}; }
  std::span<const Account> of(Slot slot, const Track& track) const {
    return table().of(slot, track.generation);
  }
  bool are_new(Slot slot) const { return shelves_[slot].is_new; }
  bool any_outvoted() const { return any_outvoted_; }

 private:
  using Shelf = AccountTable::Shelf;

  bool are_most_votes_new(const Voters& voters, Instant now) const;
  bool has_lost_often(const Voter& voter) const;
  void make_room(const Voters& voters, const Tracks& tracks, Instant now);

  std::vector<Shelf> shelves_;  // By slot.
  std::vector<Account> accounts_;
  std::uint32_t used_ = 0;
  int outvoted_tracks_ = 0;
  bool any_outvoted_ = false;  // Of the accounts.
  Instant all_gathered_ = kLongAgo;
};

}  // namespace harborline::tracker
