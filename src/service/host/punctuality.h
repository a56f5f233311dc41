#pragma once

#include <algorithm>
#include <vector>

#include "base/contains.h"
#include "base/ids.h"
#include "base/time.h"

namespace harborline::host {

// Whether a leader's scenes can reach its vehicles in time. A request that echoes a frame shows the round
// trip of the radio and the line, without any wait at either end.
class Punctuality {
 public:
  // Fewer let one sender behind a wall move a region.
  static constexpr std::size_t kSeveralGroups = 3;

  void note(GroupId group, Duration trip, Instant now) {
    const bool is_late = trip > kDeadline;
    if (!is_known(now)) *this = {};
    last_noted_ = now;
    late_share_ += (static_cast<float>(is_late) - late_share_) / kMemory;
    if (late_share_ <= kEven) {
      late_since_ = Instant::max();
      late_groups_.clear();
    } else if (late_share_ > kMost) {
      late_since_ = std::min(late_since_, now);
    }
    if (is_late && late_groups_.size() < kSeveralGroups && !contains(late_groups_, group))
      late_groups_.push_back(group);
  }

  bool is_known(Instant now) const { return now - last_noted_ < kPatience; }
  bool is_in_time(Instant now) const { return is_known(now) && late_share_ < 1 - kMost; }
  // Most have been late for a while.
  bool is_late(Instant now) const { return is_known(now) && late_since_ <= now - kPatience; }
  std::size_t late_groups() const { return late_groups_.size(); }

 private:
  // Longer than the slowest sender's interval. Shorter tells of more spells that pass.
  static constexpr Duration kPatience = 2s;
  static constexpr float kMemory = 8;  // In requests.
  static constexpr float kEven = 0.5F;
  static constexpr float kMost = 0.8F;

  float late_share_ = kEven;
  Instant last_noted_{-1h};
  Instant late_since_ = Instant::max();
  std::vector<GroupId> late_groups_;
};

}  // namespace harborline::host
