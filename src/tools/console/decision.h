// An operator's decision about any number of flags.
#pragma once

#include "console/desk.h"

namespace harborline::console {

struct Decision {
  FlagEventKind kind = FlagEventKind::kCleared;  // Never kWorkedOff.
  std::vector<std::string> flags;                // Ids, such as "v17-2".
  std::string reason;
  // Clearing takes all of a vehicle's flags. With this, it is enough to name its latest and those that are
  // confirmed. Without, all that are open must be named.
  bool clears_earlier = false;
};

struct Outcome {
  std::string flag;
  std::string failure;  // Empty if the decision is on the record, if only from this operator's earlier try.
};

// One outcome for each flag. A failure stops no other vehicle's flags. Throws Error for a bad reason.
std::vector<Outcome> decide(Desk& desk, const Decision& decision);

}  // namespace harborline::console
