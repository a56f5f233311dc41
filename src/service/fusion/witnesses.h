// What the other vehicles say one by one, where a track's sums are not enough. It is slow. Each answer is for
// the vehicle that the tracker has located last.
#pragma once

#include "model/evidence.h"
#include "tracker/tracker.h"
#include "trust/look.h"

namespace harborline::fusion {

// Those that list the object, as they are at that instant.
std::vector<trust::Lister> listers_of(const tracker::Tracker& tracker, const trust::Look& look,
                                      Instant instant);
// One layout for each of the nearest other groups that is not down-weighted, as of the view's instant.
std::vector<trust::Layout> layouts_near(const tracker::Tracker& tracker, const tracker::View& view);
// What the object says of the vehicle, if it is a witness itself.
trust::Regard regard_of(tracker::Tracker& tracker, const tracker::View& view, const trust::Look& look,
                        Instant now);
// The object's witnesses. Those that bear out such a flag come first.
std::vector<Testimony> testimonies(const tracker::Tracker& tracker, const trust::Look& look, FlagKind kind);

}  // namespace harborline::fusion
