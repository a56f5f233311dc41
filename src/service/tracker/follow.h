// What is listed with no velocity may part from its track before a second sighting gives it one: it is fast,
// or another vehicle's false velocity has carried the track off.
#pragma once

#include "tracker/associate.h"

namespace harborline::tracker {

// Finds the sender's last sighting of each such claim by its id, or by a line of three, and gives the claim
// the velocity between the two. One with no track takes that sighting's. It comes after the view's match.
void follow_strays(View& view, Voter& voter, const Tracks& tracks, Associator& matches);

}  // namespace harborline::tracker
