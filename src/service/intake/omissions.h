#pragma once

#include <span>

#include "tracker/tally.h"

namespace harborline::intake {

// What it means that a sender's latest list lacks an object. Such an object is omitted, unless this says that
// it is unknown.
struct Omissions {
  // The tracks that it may be listing, though it has no vote on them.
  std::span<const tracker::Subject> unknown;
  // It may have listed anything, for all that is known here.
  bool deny_nothing = false;
  // They answer the tracks that were here by then.
  Instant answer_until;
  // The next list is due within this.
  Duration stand_for{};
  Instant last_loss;  // Of a report.
};

}  // namespace harborline::intake
