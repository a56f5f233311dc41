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

  // The leader has answered these.
  void settle(const SharedFrame& shared, Instant now);
  // Whether the region's leader is sharing frames so often that one more report to relay casts no doubt on
  // it.
  bool frames_flow(RegionId region, Instant now) const;

 private:
  std::deque<Kept> kept_;
  std::map<RegionId, Instant> last_frames_;
};

}  // namespace harborline::host
