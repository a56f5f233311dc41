#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::host {

// The time of day on the reports' time line. It is the node's own, unless most of the vehicles disagree with
// that, so a node with a wrong clock raises an alarm and goes on serving.
class FleetClock {
 public:
  // The node's reading, with the fleet's time of day.
  Now correct(Now node);
  // When a vehicle says that it sent a report, and the corrected time of its arrival.
  void observe(GroupId group, WallTime sent, Now arrived);
  // The fleet's time as another node's leader has it. A lane with too few vehicles of its own goes by that,
  // so that it is right before it takes a region over.
  void hear_leader(WallTime sent, Now arrived);
  // The corrected time, if this lane's own vehicles have lately borne it out.
  std::optional<WallTime> attested(Now now) const;

  // The fleet's time of day, less the node's.
  Duration offset() const { return offset_; }

 private:
  void decide(Instant now);
  void decide_without_quorum(std::span<const Duration> ages, std::optional<Duration> leaders_age,
                             Instant now);
  // `late` counts the verdicts in a row that found the node's clock a little ahead.
  void follow(Duration age, int& late, Instant now);

  Duration offset_{};
  // The node's time of day less its monotonic time, which a jump changes.
  std::optional<Duration> node_origin_;
  absl::flat_hash_map<GroupId, Duration> ages_;  // One vote a group, so that sending more buys no more say.
  Instant next_decision_;
  int late_windows_ = 0;  // In a row, in which most reports came too long after they were sent.
  std::optional<Duration> leaders_age_;  // The least in this window, so that a link's stall counts least.
  int late_bulletins_ = 0;
  Instant last_verdict_{-1h};
  Instant last_borne_out_{-1h};  // By this lane's own vehicles.
};

}  // namespace harborline::host
