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
    std::optional<NodeId> sent_to;
  };

  void keep(Kept kept, Instant now);
  // Removes and returns the region's reports that `leader` has not been sent.
  std::vector<Kept> take_unsent(RegionId region, NodeId leader, Instant now);
  void drop_old(Instant now);

 private:
  std::deque<Kept> kept_;
};

}  // namespace harborline::host
