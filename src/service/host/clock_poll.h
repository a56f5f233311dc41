#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::host {

// Whether this node's own time of day stands against vehicles that give another. One lane sees few vehicles,
// and a depot's worth may share one wrong clock. So the lanes whose clocks agree pool their counts.
//
// Nodes may share a wrong time too, so their clocks count only beside a vehicle's, and enough vehicles
// outvote any number of them.
class ClockPoll {
 public:
  // Groups of vehicles in good standing, by what they have lately shown of a lane's own clock.
  struct Count {
    std::uint32_t backers = 0;
    std::uint32_t dissenters = 0;
  };
  using Peer = std::pair<NodeId, std::uint16_t>;  // A node's lane.

  void hear_vehicle(GroupId group, bool backs, Instant now);
  // Its count matters only if its own clock agrees with this node's.
  void hear_peer(Peer peer, bool agrees, Count count, Instant now);
  // Brings the next two up to date.
  void close(Instant now);

  Count own_count() const { return own_; }
  bool upholds_own_clock() const { return upholds_; }

 private:
  struct Ballot {
    bool backs = false;
    Instant heard;
  };
  struct Word {
    Instant heard;
    Instant agreed{-1h};  // A word that was held up seems not to.
    Count count;
  };

  absl::flat_hash_map<GroupId, Ballot> vehicles_;
  std::map<Peer, Word> peers_;
  Count own_;
  bool upholds_ = false;
};

}  // namespace harborline::host
