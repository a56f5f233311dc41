// Turns a claim into a vote, weighed by how well it agrees with the others.
//
// Each report reweighs its sender's votes against the rest, so the fleet's reports are the iterations of a
// reweighted least-squares fit. A lone dissenter ends with little weight, even if it spoke first.
#pragma once

#include "tracker/associate.h"

namespace harborline::tracker {

// What the votes of one view have in common.
struct Casting {
  const View& view;
  Instant instant;
  float step_s = 0;      // Since the sender's last votes.
  float mean_age_s = 0;  // Of the votes while they stand.
  bool witness = false;
};

// Writes a vote for each claim that has a track, and returns their end. The sender's last votes must be out
// of the tallies.
SeenVote* weigh(const Casting& casting, const Associator& matches, const Tracks& tracks, SeenVote* votes);

}  // namespace harborline::tracker
