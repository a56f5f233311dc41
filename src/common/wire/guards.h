// What a node holds against each sender.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace harborline::wire {

struct Rate {
  int per_second = 0;
  int burst = 0;
};

// A token bucket, kept as the instant at which it will be full again.
template <Rate kRate>
class Allowance {
 public:
  bool spent(Instant now) const { return full_at_ >= now + kRate.burst * kInterval; }
  void charge(Instant now, int tokens = 1) { full_at_ = std::max(full_at_, now) + tokens * kInterval; }

 private:
  static constexpr Duration kInterval = Duration{1s} / kRate.per_second;
  Instant full_at_ = Instant::min();
};

// Accepts each counter once, and none that is 64 or more behind the highest.
class ReplayWindow {
 public:
  bool accept(std::uint32_t counter) {
    const auto ahead = static_cast<std::int32_t>(counter - highest_);
    if (seen_ == 0 || ahead > 0) {
      seen_ = (ahead > 0 && ahead < kWidth ? seen_ << ahead : 0) | 1;
      highest_ = counter;
      return true;
    }
    if (ahead <= -kWidth) return false;
    const std::uint64_t bit = std::uint64_t{1} << -ahead;
    const bool fresh = (seen_ & bit) == 0;
    seen_ |= bit;
    return fresh;
  }

 private:
  static constexpr int kWidth = 64;
  std::uint32_t highest_ = 0;
  std::uint64_t seen_ = 0;  // Bit n is the counter n behind the highest.
};

}  // namespace harborline::wire
