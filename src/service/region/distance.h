#pragma once

#include "region/rhythm.h"

namespace harborline::region {

// A batch attests to one round trip before it arrives, so a far neighbour needs one on every beat. A full
// network must not pass for distance, or the batches would fill it more. Its round trips rise and fall.
class Distance {
 public:
  void note(Duration round_trip, Instant now) {
    const bool is_short = round_trip < kViewsDueWithin - kPulse - kFrameGap;
    is_hopeless_ = round_trip >= kViewsDueWithin;
    steady_since_ = is_short || is_hopeless_ ? now : std::min(steady_since_, now);
    is_far_ = !is_short && (is_far_ || now - steady_since_ >= kSteadyFor);
  }
  Duration pulse() const { return is_far_ && !is_hopeless_ ? kViewGap : kPulse; }

 private:
  // Longer mistakes fewer queues for distance, and marks more of a new leader's scenes.
  static constexpr Duration kSteadyFor = 400ms;

  Instant steady_since_ = Instant::max();
  bool is_far_ = false;
  bool is_hopeless_ = false;
};

}  // namespace harborline::region
