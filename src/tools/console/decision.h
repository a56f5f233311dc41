// An operator's decision about any number of flags.
#pragma once

#include "console/desk.h"

namespace harborline::console {

struct Choice {
  std::string flag;  // An id, such as "v17-2".
  // The state in which the operator chose it. A clear is refused if the flag has grown firmer than this.
  judge::Firmness seen = judge::Firmness::kHeld;
};

struct Decision {
  FlagEventKind kind = FlagEventKind::kCleared;  // Never kWorkedOff.
  std::vector<Choice> flags;
  std::string reason;
  // Clearing takes all of a vehicle's flags. With this, it is enough to name its latest and those that are
  // confirmed. Without, all that are open must be named.
  bool clears_earlier = false;
};

// Of a flag that was listed in this state.
judge::Firmness firmness_named(std::string_view state);

struct Outcome {
  std::string flag;
  std::string failure;  // Empty if the decision is on the record, if only from this operator's earlier try.
};

// One outcome for each flag. A failure stops no other vehicle's flags. Throws Error for a bad reason.
std::vector<Outcome> decide(Desk& desk, const Decision& decision);

}  // namespace harborline::console
