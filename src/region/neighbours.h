#pragma once

#include <absl/container/btree_map.h>

#include "region/outlet.h"
#include "trust/engine.h"

namespace harborline::region {

// Batches a region's reports for the regions that track what they saw, and knows which of those are alive.
class Neighbours {
 public:
  Neighbours(const City& city, RegionId self, Epoch epoch) : city_(city), self_(self), epoch_(epoch) {}

  // Queues the report that the engine fused last.
  void share(const trust::Engine& engine, const ViewHeader& header, Vec2 position);
  void note_takeover(Instant now) { took_over_ = now; }
  // Whether this leader is new and has yet to hear from the neighbour, whose views may have been lost so far.
  bool is_awaited(RegionId region, Instant now) const;
  // Whether views may have died with the sender's last leader, or be stuck behind this batch, which was slow.
  bool follows_a_break(RegionId from, const ViewBatch& batch, Instant now) const;
  // Returns when the batch's stamps lapse, which may be past.
  Instant heard(RegionId from, const ViewBatch& batch, Instant now);
  bool just_heard(RegionId region, Instant now) const;
  // Whether a neighbour's views have stopped without the empty batch that ends them.
  bool any_cut_off(Instant now) const;
  // Whether they may have: it is too soon to tell.
  bool any_overdue(Instant now) const;
  // Queues that empty batch for each neighbour that has had no views lately.
  void end_round(Instant now);

  // Sends what is due, and returns when more will be.
  Instant flush(Outlet& outlet, Instant commit_sent, Now now);

 private:
  // A neighbour's clock is at least this far ahead of ours, since its reading took some time to get here.
  struct ClockLead {
    Epoch epoch{};
    Duration at_least{};
    Instant learnt;
  };

  struct Neighbour {
    const Area* tracked = nullptr;
    Bytes views;
    std::optional<Instant> heard;
    std::optional<ClockLead> clock;
    Instant sent{-1h};
    bool owed_reply = false;
    bool heard_views = false;  // In the last batch from it.
    bool sent_views = false;   // In the last batch to it.
  };

  bool any_silent_for(Duration least, Instant now) const;

  const City& city_;
  RegionId self_;
  Epoch epoch_;
  absl::btree_map<RegionId, Neighbour> neighbours_;
  std::optional<Instant> took_over_;
  bool anything_queued_ = false;
  Instant next_flush_;
  std::vector<RegionId> near_;
  Bytes view_;
};

}  // namespace harborline::region
