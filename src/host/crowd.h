#pragma once

#include <span>

#include "host/door.h"
#include "replica/peer.h"

namespace harborline::host {

// Decides which member each of a region's vehicles sends to. That is the leader, until they are more than its
// machine has packets for. Each follower then fronts for half of them: it relays their reports in batches,
// gets each frame once, and answers them.
class Crowd {
 public:
  // `limit` is how many vehicles make a crowd.
  void count(std::size_t vehicles, std::size_t limit);
  bool gathered() const { return gathered_; }

  // `steady` are the followers that may be given vehicles.
  void arrange(Route route, std::span<const NodeId> steady);
  // Its `leader` is the member to send to, and its members are in the order in which to try them.
  const Route& route_of(VehicleId vehicle, const Caller& caller) const;

 private:
  struct Half {
    Route route;
    bool steady = false;
  };

  bool gathered_ = false;
  Route direct_;
  std::vector<Half> halves_;
};

}  // namespace harborline::host
