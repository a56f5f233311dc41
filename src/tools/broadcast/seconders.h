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
    std::atomic<Instant>& until = until_[member % until_.size()];
    if (std::chrono::abs(now.wall - date) <= kDeadline && until.load() < now.mono + kLasts - kNoteEvery)
      until = now.mono + kLasts;
  }
  bool are_enough(Instant now) const {
    return std::ranges::count_if(until_, [=](const auto& until) { return now < until.load(); }) >= 3;
  }

 private:
  static constexpr Duration kLasts = 1500ms;  // A thinned sender may be silent for a second.
  static constexpr Duration kNoteEvery = 250ms;

  std::array<std::atomic<Instant>, 31> until_{};  // Any more share them.
};

}  // namespace harborline::broadcast
