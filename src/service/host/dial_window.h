#pragma once

#include <absl/container/btree_map.h>

#include "base/time.h"
#include "host/driver.h"

namespace harborline::host {

// Bounds the dials that can wait their turn. Made all at once, they take a small machine's core from its
// reports, and jam a large network just when it is slow.
class DialWindow {
 public:
  enum class Purpose : std::uint8_t {
    kHome,    // Homes lie all over the city, and a region needs one for nearly each vehicle that appears.
    kSpare,   // To ask after a silent leader. Spares seldom know, so they must leave room for members.
    kMember,  // Likewise.
  };

  explicit DialWindow(const Driver& driver) : driver_(driver) {}

  // Whether the node may be sent to now, which dials it if it has no link.
  bool admit(NodeId node, Purpose purpose, Instant now);

 private:
  const Driver& driver_;
  absl::btree_map<NodeId, Instant> dialled_;
};

}  // namespace harborline::host
