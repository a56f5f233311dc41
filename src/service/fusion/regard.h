#pragma once

#include "tracker/tracker.h"
#include "trust/look.h"

namespace harborline::fusion {

// What the object of a look says of the vehicle that the tracker has just located, if it is a witness itself.
trust::Regard regard_of(tracker::Tracker& tracker, const tracker::View& view, const trust::Look& look,
                        Instant now);

}  // namespace harborline::fusion
