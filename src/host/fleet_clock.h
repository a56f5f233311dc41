#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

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

  // The fleet's time of day, less the node's.
  Duration offset() const { return offset_; }

 private:
  void decide(Instant now);

  Duration offset_{};
  std::optional<Duration>
      node_origin_;  // The node's time of day less its monotonic time, which a jump changes.
  absl::flat_hash_map<GroupId, Duration> ages_;  // One vote a group, so that sending more buys no more say.
  Instant next_decision_;
  int late_windows_ = 0;  // In a row, in which most reports came too long after they were sent.
  Instant last_quorum_{-1h};
};

}  // namespace harborline::host
