#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::broadcast {

// How far a gateway's time of day is ahead of the leaders'. A node that hears no vehicle can't tell whether
// it or a listener has the wrong time, and calls its scenes stale. Two nodes that agree outvote one gateway.
//
// The time is only ever set back. That makes no late scene pass for fresh, even if all nodes are wrong.
class LeadersTime {
 public:
  // That node cut a frame of this date between `asked` and now, whose time of day is the gateway's.
  void hear(NodeId leader, WallTime date, Instant asked, Now now);
  void decide(Instant now);
  Duration lead() const { return lead_; }

 private:
  struct Say {
    Duration least{};
    Duration most{};
    Instant heard;
  };

  std::size_t allowing(Duration lead) const;

  std::map<NodeId, Say> says_;
  Duration lead_{};
};

}  // namespace harborline::broadcast
