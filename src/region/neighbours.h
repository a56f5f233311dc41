#pragma once

#include <absl/container/btree_map.h>

#include "region/outlet.h"
#include "trust/engine.h"

namespace harborline::region {

// Batches a region's reports for the regions that track what they saw, and knows which of those are alive.
class Neighbours {
 public:
  Neighbours(const City& city, RegionId self) : city_(city), self_(self) {}

  // Queues the report that the engine fused last.
  void share(const trust::Engine& engine, const ViewHeader& header, Vec2 position);
  void heard(RegionId from, bool wants_reply, Instant now);
  bool just_heard(RegionId region, Instant now) const;

  // Sends what is due, and returns when more will be.
  Instant flush(Outlet& outlet, Now now);

 private:
  struct Neighbour {
    const Area* tracked = nullptr;
    Bytes views;
    std::optional<Instant> heard;
    Instant sent{-1h};
    bool owed_reply = false;
  };

  const City& city_;
  RegionId self_;
  absl::btree_map<RegionId, Neighbour> neighbours_;
  bool anything_queued_ = false;
  Instant next_flush_;
  std::vector<RegionId> near_;
  Bytes view_;
};

}  // namespace harborline::region
