#pragma once

#include <deque>

#include "host/door.h"

namespace harborline::host {

// Reports passed on to a leader that may be dead. They are kept while an answer could still be fresh, so that
// the next leader answers them without waiting for their vehicles to ask again.
class Relays {
 public:
  struct Kept {
    wire::Request request;
    RegionId region{};
    Caller caller;
    std::optional<NodeId> leader;  // At the time.
    bool sent = false;
  };

  void keep(Kept kept, Instant now);
  // Removes and returns the region's reports that were kept before `leader` led.
  std::vector<Kept> take_unsent(RegionId region, NodeId leader, Instant now);
  void drop_old(Instant now);
  // The leader has answered it.
  void settle(VehicleId vehicle, std::uint32_t sequence);
  // Whether so many copies have gone unanswered that the leader must be behind, or gone. It has their
  // originals, and more would only slow it.
  bool copies_pile_up(RegionId region, Instant now);
  // Of the region's reports that are kept, and are no copies.
  Duration longest_wait(RegionId region, Instant now) const;

 private:
  std::deque<Kept> kept_;
};

}  // namespace harborline::host
