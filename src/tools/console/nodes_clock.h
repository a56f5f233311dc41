#pragma once

#include "host/operator_messages.h"

namespace harborline::console {

// The time of day by which the nodes date reports and scenes. It begins as this machine's, runs on the
// monotonic clock, and moves only as far as surveys prove it wrong. No I/O.
class NodesClock {
 public:
  explicit NodesClock(Now own) : origin_(own.wall - own.mono.time_since_epoch()) {}

  WallTime at(Instant now) const { return origin_ + now.time_since_epoch(); }

  // A node tells its time just before it answers a survey.
  void hear(NodeId node, WallTime time, Instant now) { readings_[node] = {now, time}; }
  void end_survey(const std::map<NodeId, host::StatusReply>& answers, std::size_t node_count, Instant asked);

 private:
  struct Reading {
    Instant came;
    WallTime time;
  };

  WallTime origin_;  // When the monotonic clock read zero.
  std::map<NodeId, Reading> readings_;
};

}  // namespace harborline::console
