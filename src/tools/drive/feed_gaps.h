#pragma once

#include <deque>
#include <map>

#include "model/records.h"

namespace harborline::drive {

// Finds where vehicles were served and the feed did not come, as when the operator's link to a leader is cut.
// No I/O.
class FeedGaps {
 public:
  void on_scene(SegmentId segment, FrameNumber frame);
  void on_delivery(const DeliveryRecord& delivery);

  // The seconds of service for which scenes are missing so far, summed over the segments.
  double missing_s() const;

 private:
  // One answer is noted in each of these.
  static constexpr Duration kStep = 500ms;
  // Fewer notes in a row may come of a leader that died with scenes unsent, or of a link being made.
  static constexpr std::size_t kShortestGap = 5;

  struct Segment {
    FrameNumber heard{};
    WallTime noted = WallTime::min();
    std::deque<FrameNumber> unheard;
  };

  static std::size_t gap_in(std::size_t notes) { return notes < kShortestGap ? 0 : notes; }

  std::map<SegmentId, Segment> segments_;
  std::size_t missing_ = 0;
};

}  // namespace harborline::drive
