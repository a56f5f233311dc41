#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::host {

// Makes placement follow load. A lane that has no room for a region declines it, and tells its members. They
// rank the lane last, so that the registers hand the region to another. No replica moves, and a wrong or lost
// word costs a handover and never safety.
class Balancer {
 public:
  // A region that this lane is a member of, or fronts for.
  struct Seat {
    RegionId region{};
    std::size_t vehicles = 0;
    bool leads = false;
    bool is_home = false;       // The cluster file has this node lead it.
    bool serves_crowd = false;  // As its leader, an heir or a front. That takes all of a lane.
  };

  static constexpr Duration kInterval = 1s;

  explicit Balancer(NodeId self) : self_(self) {}

  // Call it every kInterval. Returns the regions that this lane declines. `capacity` is in vehicles.
  std::vector<RegionId> decide(std::vector<Seat> seats, std::size_t capacity);

  // A node, which may be this one, declines the region. These two return whether any order has changed.
  bool note_declined(NodeId node, RegionId region, Instant now);
  bool refresh(Instant now);
  // Moves those that decline the region behind the rest of its first `members` preferred nodes. A region
  // that is led here as a guest stays until its own leader takes it back, and a crowd until it disperses.
  std::vector<NodeId> order(RegionId region, std::vector<NodeId> preferred, std::size_t members) const;

 private:
  struct Choice {
    bool declined = false;
    int times_overruled = 0;  // In a row, by the load.
  };

  NodeId self_;
  std::set<RegionId> led_;
  std::set<RegionId> crowds_led_;
  bool crowds_changed_ = false;
  std::map<RegionId, Choice> choices_;
  std::map<std::pair<RegionId, NodeId>, Instant> declined_;
};

}  // namespace harborline::host
