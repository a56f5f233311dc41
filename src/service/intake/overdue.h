#pragma once

#include "intake/gaps.h"

namespace harborline::intake {

// The objects that a sender had been listing, and that fell due in a gap. Each is taken to have been listed
// there, and is unknown until it is listed again, or is absent when it falls due with no gap.
class Overdue {
 public:
  void note_break() { dues_.clear(); }
  // Before the view that was located last is completed.
  void note_gap(const Gaps& gaps, const tracker::Tracker& tracker);
  // Once it is complete, excuses those that are unknown. Any other that it lacks has been dropped.
  void excuse(const Gaps& gaps, tracker::Tracker& tracker, std::vector<tracker::Subject>& dropped);
  bool has(tracker::Slot slot) const;

 private:
  struct Due : tracker::Subject {
    Instant next;
    Duration period{};
    bool was_in_a_gap = false;
  };

  std::vector<Due> dues_;
};

}  // namespace harborline::intake
