#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/time.h"

namespace harborline::broadcast {

// The bound senders whose own dates bear out a gateway's clock, wherever they drive. It serves any thread.
class Seconders {
 public:
  void hear(std::size_t member, WallTime date, Now now) {
    Say& say = says_[member % says_.size()];
    if (std::chrono::abs(now.wall - date) > kDeadline || say.until.load() >= now.mono + kLasts - kNoteEvery)
      return;
    say.origin = date - now.mono.time_since_epoch();
    say.until = now.mono + kLasts;
  }
  // For the very time of day that a request will give. The clock may have been set since they were heard, and
  // a correction of it may be out of date.
  bool bear_out(Now stamp) const {
    const WallTime origin = stamp.wall - stamp.mono.time_since_epoch();
    return std::ranges::count_if(says_, [=](const Say& say) {
             return stamp.mono < say.until.load() &&
                    std::chrono::abs(origin - say.origin.load()) <= kDeadline;
           }) >= 3;
  }

 private:
  static constexpr Duration kLasts = 1500ms;  // A thinned sender may be silent for a second.
  static constexpr Duration kNoteEvery = 250ms;

  struct Say {
    std::atomic<WallTime> origin;  // The sender's time of day when the monotonic clock read zero.
    std::atomic<Instant> until;
  };

  std::array<Say, 31> says_{};  // Any more share them.
};

}  // namespace harborline::broadcast
