#pragma once

#include "base/ids.h"

namespace harborline {

// A region's latest takeover that rested on disks in doubt, or on a vouch. No other kind can lose a commit.
struct Restart {
  Epoch epoch{};              // Zero if there has been none.
  bool is_founding = false;   // The disks were as `init` wrote them.
  Epoch by_majority{};        // Of the latest whose members were too few to be sure of every commit.
  bool awaits_panel = false;  // Which may know of a vouch that has passed these disks over.
};

}  // namespace harborline
