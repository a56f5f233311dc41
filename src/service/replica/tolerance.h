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
  // This replica has promised an epoch that ends its leader's.
  void deposed() {
    if (unanswered_) deposed_ = unanswered_;
  }
  // The first probe of a doubt.
  void probed(NodeId leader, Instant now) { unanswered_ = {leader, now}; }
  // Any message counts, and most of all one from a leader that has since been deposed.
  void heard(NodeId node, Instant now);

  // The node has restarted, so its silence was no busy spell.
  void restarted(NodeId node) {
    if (deposed_ && deposed_->leader == node) deposed_.reset();
  }

  int probes(Instant now) const;
  // A takeover here has lately proved needless.
  bool wants_calm(Instant now) const { return now < calm_until_; }

 private:
  struct Probe {
    NodeId leader;
    Instant sent;
  };

  void note_delay(Duration delay, Instant now);

  std::optional<Probe> unanswered_;
  std::optional<Probe> deposed_;  // The probe that a deposed leader has yet to answer.
  Duration longest_delay_{};
  Instant remembered_until_;
  Instant warming_until_;
  Instant calm_until_;
};

}  // namespace harborline::replica
