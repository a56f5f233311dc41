// Sets a located view beside what the other vehicles say, track by track, in the judge's terms.
#pragma once

#include "fusion/denials.h"
#include "tracker/tracker.h"
#include "trust/look.h"

namespace harborline::fusion {

inline trust::Figure figure_of(const tracker::Claim& claim) {
  return {claim.position,  claim.velocity, claim.has_heading ? kDirections[claim.heading] : Vec2{},
          claim.size,      claim.kind,     claim.has_velocity && !claim.followed,
          claim.has_height};
}

class Looks {
 public:
  // Votes on a claim outside `area` may not have come here, so it gets a look only if another region has
  // denied it. Valid until the next call.
  trust::LookList fill(tracker::Tracker& tracker, const tracker::View& view, const Area& area,
                       const Denials& denials, Instant now);
  // The votes that the judge has written into the looks.
  void list_misses(std::vector<tracker::Miss>& out) const;

 private:
  std::vector<trust::Look> room_;  // It never shrinks, which saves clearing each look.
  std::span<trust::Look> unlisted_;
  std::vector<tracker::Slot> slots_;  // Of those.
};

}  // namespace harborline::fusion
