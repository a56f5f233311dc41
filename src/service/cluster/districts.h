#pragma once

#include <optional>

#include "base/geometry.h"
#include "cluster/placement.h"

namespace harborline::cluster {

// What stands in for zones when none are given. A node is taken to be where the regions that it leads are,
// and to share its power and its cables with the nodes near it.
class Districts {
 public:
  Districts() = default;
  // Each region of `placement` has its leader. `centres` has a place for each region, or is empty.
  Districts(const Placement& placement, std::span<const Vec2> centres);

  bool are_near(NodeId one, NodeId other) const;

 private:
  struct Site {
    Vec2 place;
    float reach_m = 0;
  };

  std::vector<std::optional<Site>> sites_;  // By node id.
};

}  // namespace harborline::cluster
