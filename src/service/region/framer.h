#pragma once

#include <utility>

#include "clearance/clearance.h"
#include "region/counters.h"
#include "region/frame_number.h"
#include "region/outlet.h"

namespace harborline::region {

// What every frame cut at one instant has to say of itself.
struct FrameMarks {
  bool degraded = false;
  bool truncated = false;
  bool stale = false;     // On the feed: it has no recent report, or nothing has tried its time.
  bool misdated = false;  // Its time may be wrong, so it is stale for every vehicle too.
};

// Decides when each segment's next frame is cut, numbers it, and answers the reports that waited for it.
class Framer {
 public:
  Framer(std::span<const SegmentId> segments, Epoch epoch, Counters& counters, std::uint32_t frames_used = 0);

  void await(SegmentId segment, Waiter waiter);
  // Cuts the frames that are due, and returns when the next will be.
  Instant cut_due(fusion::Engine& engine, FrameMarks marks, Outlet& outlet, Now now);

  // Something was fused, so an empty segment may have an object now.
  void note_input();
  // When the segment's frame was cut, if that was here and lately.
  std::optional<Instant> cut_at(SegmentId segment, FrameNumber frame) const;

  clearance::Clearance& clearance() { return clearance_; }

  // The counters are running out.
  bool nearly_exhausted() const { return nearly_exhausted_; }
  Duration take_slowest_answer() { return std::exchange(slowest_answer_, {}); }

 private:
  struct Stream {
    SegmentId segment{};
    std::uint32_t counter = 0;
    std::uint32_t publications = 0;  // Also those that were due while nobody watched.
    std::vector<Waiter> waiters;
    WallTime last_time;
    Instant next_cut;
    Instant next_publication;
    bool wants_ground = false;  // One of the waiters does.
    bool still_empty = false;   // Its last frame was empty, and nothing has been fused since.
    // Each at its counter's remainder. They lie apart, so that a search of the streams reads few cache lines.
    std::vector<std::pair<std::uint32_t, Instant>> recent_cuts{128};

    Instant due(bool watched) const;
  };

  Stream& stream_of(SegmentId segment);
  void cut(Stream& stream, fusion::Engine& engine, FrameMarks marks, Outlet& outlet, Now now);
  void count_answers(const Stream& stream, SceneRecord& frame, Instant now);

  Epoch epoch_;
  Counters& counters_;
  std::vector<Stream> streams_;
  clearance::Clearance clearance_;
  bool nearly_exhausted_ = false;
  bool any_empty_ = false;
  Duration slowest_answer_{};
};

}  // namespace harborline::region
