// What trust/decks.h needs of the tracker, and the tracker of the map's levels.
#pragma once

#include "tracker/tracker.h"
#include "trust/look.h"

namespace harborline::fusion {

// The vehicles that list the object, but for the one whose report is being judged, as they are at that
// instant.
std::vector<trust::Lister> listers_of(const tracker::Tracker& tracker, const trust::Look& look,
                                      Instant instant);

// Marks the claims that are where two things could be one above the other.
void mark_stacked(const LevelIndex& map, tracker::View& view);

}  // namespace harborline::fusion
