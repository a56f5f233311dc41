#pragma once

#include <deque>
#include <map>

#include "model/records.h"
#include "region/frame_number.h"

namespace harborline::drive {

// An epoch's frame numbers are used by one leader.
inline bool have_one_maker(FrameNumber one, FrameNumber other) {
  return raw(one) >> region::kCounterBits == raw(other) >> region::kCounterBits;
}

// Measures what the feed lost. One leader's scenes are numbered, so each that is missing between two counts.
// Before its first and after its last, only the answers to vehicles show a loss. No I/O.
class FeedGaps {
 public:
  void on_scene(const SceneRecord& record);
  void on_delivery(const DeliveryRecord& delivery);

  // The service for which scenes are missing, summed over the segments.
  struct Losses {
    Duration counted{};  // Between two scenes of one leader.
    Duration holes{};    // Before a leader's first and after its last.
    Duration longest_hole{};

    void add_hole(Duration hole);
  };
  Losses losses() const;
  // Whether vehicles have had frames that the feed has yet to come near.
  bool is_behind() const;

 private:
  struct Answer {
    FrameNumber frame{};
    Duration served{};  // The segment's, by then.
  };

  struct Segment {
    FrameNumber heard{};
    std::uint32_t serial = 0;
    FrameNumber answered{};
    WallTime answered_at;
    Duration served{};  // In all, as far as the answers show.
    std::deque<Answer> unheard;

    void serve(FrameNumber frame, WallTime time, bool was_delayed);
    Duration hole_before(FrameNumber frame) const;
  };

  std::map<SegmentId, Segment> segments_;
  Losses losses_;
  Duration least_latency_ = Duration::max();
};

}  // namespace harborline::drive
