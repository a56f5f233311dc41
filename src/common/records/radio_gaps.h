// A live report has a number, by which a node knows of those that the radio lost. A recording has only dates.
#pragma once

#include "base/time.h"

namespace harborline::records {

// Follows one sender's dates. It gives a liar nothing, since one that is live may skip numbers as it likes.
class RadioGaps {
 public:
  // Whether a number should be skipped before this report, since its steady rate shows that some are missing.
  bool is_after_gap(WallTime measured);

 private:
  WallTime last_;
  Duration interval_{};
  int steady_for_ = 0;  // How many more of its latest steps have been of the interval than not.
};

}  // namespace harborline::records
