// Turns a claim into a vote, weighed by how well it agrees with the others.
//
// Each report reweighs its sender's votes against the rest, so the fleet's reports are the iterations of a
// reweighted least-squares fit. A lone dissenter ends with little weight, even if it spoke first.
#pragma once

#include "tracker/voters.h"

namespace harborline::tracker {

// What the votes of one view have in common.
struct Casting {
  const View& view;
  Instant instant;
  float step_s = 0;      // Since the sender's last votes.
  float mean_age_s = 0;  // Of the votes while they stand.
  bool witness = false;
};

// The sender's votes must be out of the tally. `last` is its last sighting of the track, or null.
void weigh(const Claim& claim, const SeenVote* last, const Casting& casting, const Tracks& tracks,
           SeenVote& vote);

}  // namespace harborline::tracker
