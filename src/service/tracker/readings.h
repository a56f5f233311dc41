// A sighting with no velocity may be of any like object that could have reached its place. The match picks
// one reading, and the report denies none of the others.
#pragma once

#include "tracker/accounts.h"
#include "tracker/associate.h"

namespace harborline::tracker {

// Excuses the misses of the tracks that a matched view's sightings may also be of.
void excuse_other_readings(const View& view, const Tracks& tracks, const Accounts& accounts,
                           Associator& matches);

}  // namespace harborline::tracker
