#pragma once

#include <algorithm>

#include "base/time.h"

namespace harborline::replica {

// How long a replica has lately been without a leader that commits. A takeover mends one node's failure at
// once. Trouble that outlasts it lies in the network or in every disk, where each further takeover adds to
// the load that made the last one fail. So the longer it lasts, the longer the replicas wait.
class Unrest {
 public:
  void troubled(Instant now) { head_for(kHighest, now); }
  // A leader that has yet to commit doesn't show that the cause is gone.
  void served(bool slowly, Instant now) { head_for(slowly ? kWary : 0s, now); }
  // A queue grows within a round, so the backoff is at once twice what the commits are slowed by.
  void slowed(Duration by, Instant now) {
    head_for(by > 0s ? std::min(kOrdinary + 4 * by, kWary) : 0s, now);
    level_ = std::max(level_, goal_);
  }
  // This replica has promised a new epoch.
  void takeover_began(Instant now) {
    troubled(now);
    level_ = std::min(level_ + kPerTakeover, kHighest);
  }

  // Zero through an ordinary failover. It grows at half the pace of time, so that a wait for it ends.
  Duration backoff(Instant now) const { return std::max<Duration>(level(now) - kOrdinary, 0s) / 2; }
  // More than slow commits alone can cause, so it won't last.
  bool is_acute(Instant now) const { return level(now) > kWary; }

 private:
  // It must exceed a takeover.
  static constexpr Duration kOrdinary = 300ms;
  // So the second in quick succession backs off.
  static constexpr Duration kPerTakeover = 200ms;
  // While commits are slow. More drains a full network sooner, and slows a failover on a busy one.
  static constexpr Duration kWary = kOrdinary + 2 * 200ms;
  // It then falls this many times more slowly.
  static constexpr int kSlowFading = 8;
  // Commits count as slow for this long after word of one. A standby may hear no other for seconds.
  static constexpr Duration kSlowFor = 300ms;
  // More lets a leader catch its followers up over a narrower link, and lingers for longer.
  static constexpr Duration kHighest = kOrdinary + 2 * 1500ms;

  Duration level(Instant now) const {
    const Duration passed = std::max<Duration>(now - since_, 0s);
    const Duration held = goal_ == kHighest ? passed : std::min(passed, kSlowFor);
    return std::max<Duration>(level_after(held) - (passed - held), 0s);
  }
  Duration level_after(Duration passed) const {
    if (goal_ >= level_) return std::min(level_ + passed, goal_);
    return std::max(level_ - (goal_ > 0s ? passed / kSlowFading : passed), goal_);
  }
  void head_for(Duration goal, Instant now) {
    level_ = level(now);
    since_ = now;
    goal_ = goal;
  }

  Duration level_{};
  Instant since_;
  Duration goal_{};
};

}  // namespace harborline::replica
