#pragma once

#include <absl/container/btree_map.h>

#include "base/time.h"
#include "host/driver.h"

namespace harborline::host {

// Paces the links to vehicles' homes, which lie all over the city. A region needs one for nearly each vehicle
// that appears, and a new leader for each that it holds. Made all at once, they take a small machine's core
// from its reports, and jam a large network.
class DialWindow {
 public:
  explicit DialWindow(const Driver& driver) : driver_(driver) {}

  // Whether the node may be sent to now, which dials it if it has no link.
  bool admit(NodeId node, Instant now);
  // Admits no new dial for a while, so that a takeover has the machine to itself.
  void make_way(Instant now);

 private:
  const Driver& driver_;
  absl::btree_map<NodeId, Instant> dialled_;
  Instant closed_until_;
};

}  // namespace harborline::host
