#pragma once

#include "fusion/engine.h"
#include "region/holdings.h"

namespace harborline::region {

// A region's own witnesses that a fault may be keeping from it. They were reporting when a takeover came or a
// member fell silent, and have no vote now. Most faults leave none, and then put nothing in doubt.
class Absentees {
 public:
  // The region's vehicles may be reporting elsewhere, or have yet to find this leader.
  void note_fault(const Holdings& holdings, Instant now);
  // Where each may be, or all together if there are many.
  std::vector<trust::Whereabouts> find(const Holdings& holdings, fusion::Engine& engine, Now now) const;

 private:
  WallTime judged_since_;  // Those last judged before this had stopped by themselves.
  Instant awaited_until_ = Instant::min();
};

}  // namespace harborline::region
