#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::host {

// Bounds the nodes that have been asked after a leader and have not yet been heard from. When one leader is
// silent its members answer at once, and the bound is not felt. When all are silent the network is slow, and
// dialling their members and spares too would slow it more.
class SearchWindow {
 public:
  enum class Rank : std::uint8_t { kMember, kSpare };

  // Whether the node may be asked now. If so, it is awaited.
  bool admit(NodeId node, Rank rank, Instant now);
  void heard(NodeId node) { first_asked_.erase(node); }

 private:
  absl::btree_map<NodeId, Instant> first_asked_;
};

}  // namespace harborline::host
