#include "tracker/disputes.h"

namespace harborline::tracker {

bool is_outvoted(const Track& track) {
  const Ballot& ballot = track.tally.ballot;
  return !is_small(track.family) && ballot.seen >= 2 && ballot.missed >= std::max<int>(ballot.seen, 3);
}

void carry_disputes_over(const Accounts& accounts, Tracks& tracks) {
  for (const Slot slot : tracks.in_id_order()) {
    Track& track = tracks[slot];
    if (!accounts.any_outvoted() && !track.rests_on_outvoted) continue;
    int outvoted = 0;
    int others = 0;
    for (const Account& account : accounts.of(slot, track))
      (account.outvoted ? outvoted : others) += !account.on_trial;
    const bool denied = outvoted >= 2 && (track.tally.ballot.missed > 0 || track.rests_on_outvoted);
    // A new leader has yet to count who lost.
    const bool counted =
        !track.inherited || !track.rests_on_outvoted || track.rounds >= kRoundsToBeHeard + kRoundsOutvoted;
    track.rounds_outvoted = others >= 2 && counted ? 0
                            : denied               ? kRoundsOutvoted
                                                   : std::max(track.rounds_outvoted - 1, 0);
    track.rests_on_outvoted = track.rounds_outvoted > 0;
  }
}

}  // namespace harborline::tracker
