#pragma once

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::replica {

// How many probes a leader may leave unanswered. A region that keeps one leader busy keeps the next one busy
// too, so with a fixed number its replicas would depose each other in turn.
class Tolerance {
 public:
  void leader_changed(Instant now);
  // The first probe of a doubt.
  void probed(NodeId leader, Instant now) { unanswered_ = {leader, now}; }
  // Any message counts, and most of all one from a leader that has since been deposed.
  void heard(NodeId node, Instant now);

  int probes(Instant now) const;

 private:
  struct Probe {
    NodeId leader;
    Instant sent;
  };

  std::optional<Probe> unanswered_;
  Duration longest_delay_{};
  Instant remembered_until_;
  Instant warming_until_;
};

}  // namespace harborline::replica
