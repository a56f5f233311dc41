#pragma once

#include "intake/gaps.h"
#include "intake/past.h"
#include "sight/examination.h"

namespace harborline::intake {

// What a sender listed before. Its last votes say that, unless reports were lost or not judged. After a break
// the dossier's list does.
class Recall {
 public:
  // Objects have left the list in reports that were lost or not judged.
  std::vector<tracker::Subject>& dropped() { return dropped_; }
  // The view that was located last is about to be completed.
  void forget_those_listed(const tracker::Tracker& tracker);
  // It is complete, and nobody will judge it.
  void note_unjudged(const tracker::Tracker& tracker);
  // Says in the looks what was listed before. `after_break`, the judge here has not had the report before
  // this one.
  void explain(sight::Examination& examination, const tracker::Tracks& tracks, const Past& past, Gaps& gaps,
               bool after_break);
  // Writes the list down for whichever judge may lack this report.
  void record(const sight::Examination& examination, const Gaps& gaps, LastList& list);

 private:
  std::vector<tracker::Subject> dropped_;
  float left_s_ = 0;  // Of the witnessed time in which reports are compared with the dossier's list.
};

}  // namespace harborline::intake
