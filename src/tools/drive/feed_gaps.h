#pragma once

#include <deque>
#include <map>

#include "model/records.h"
#include "region/frame_number.h"

namespace harborline::drive {

// Each block of frame numbers is used by one leader, or one follower that answers alone.
inline bool have_one_maker(FrameNumber one, FrameNumber other) {
  return raw(one) >> region::kBlockBits == raw(other) >> region::kBlockBits;
}

// Measures what the feed lost. One leader's scenes are numbered, so each that is missing between two counts.
// Before its first and after its last, only the answers to vehicles show a loss. No I/O.
class FeedGaps {
 public:
  void on_scene(const SceneRecord& record);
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
    std::uint32_t serial = 0;
    WallTime noted = WallTime::min();
    std::deque<FrameNumber> unheard;
  };

  static Duration gap_in(std::size_t notes) {
    return notes < kShortestGap ? 0s : static_cast<int>(notes) * kStep;
  }

  std::map<SegmentId, Segment> segments_;
  Duration missing_{};
};

}  // namespace harborline::drive
