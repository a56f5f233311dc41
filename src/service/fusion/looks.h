// Sets a located view beside what the other vehicles say, track by track, in the judge's terms.
#pragma once

#include "tracker/tracker.h"
#include "trust/look.h"

namespace harborline::fusion {

class Looks {
 public:
  // Only tracks in `area` get a look, since votes on the rest may not have come here. Valid until the next.
  std::span<trust::Look> fill(tracker::Tracker& tracker, const tracker::View& view, const Area& area,
                              Instant now);
  // Appends the votes that the judge has written into the looks.
  void list_misses(std::vector<tracker::Miss>& out) const;

 private:
  void excuse_groups(const tracker::View& view);

  std::vector<trust::Look> looks_;
  std::vector<tracker::Slot> slots_;  // Of the looks.
  std::vector<tracker::Slot> near_;
};

}  // namespace harborline::fusion
