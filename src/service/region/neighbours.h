#pragma once

#include <absl/container/btree_map.h>

#include "region/outlet.h"
#include "fusion/engine.h"

namespace harborline::region {

// In rising order, the other regions whose tracked areas may come within `radius_m` of this one's roads.
std::vector<RegionId> regions_around(const City& city, RegionId region, float radius_m);

// Batches a region's reports for the regions that track what they saw, and knows whether it has all of
// theirs. Silence can't tell a quiet neighbour from one that is cut off, so a region that shows scenes
// listens to its neighbours, and they then send a batch at least every kPulse, with views or without.
class Neighbours {
 public:
  Neighbours(const City& city, RegionId self, Epoch epoch);

  // Queues the report that the engine fused last.
  void share(const fusion::Engine& engine, const ViewHeader& header, Vec2 position);
  // Returns when the batch's stamps lapse, which may be past.
  Instant heard(RegionId from, const ViewBatch& batch, Instant now);
  // Follows heard(). False if earlier views were lost, or may have died with the sender's last leader.
  bool account_for(RegionId from, const ViewBatch& batch, bool had_views,
                   const std::optional<Postscript>& postscript, Instant now);
  bool just_heard(RegionId region, Instant now) const;

  // Until then it attests nothing, so that the neighbours mark their scenes too.
  void withhold_word_until(Instant until) { withheld_until_ = until; }
  void listen(bool listening);
  // While listening: whether a report that a neighbour accepted over kViewsDueWithin ago may not have come.
  bool any_overdue(Instant now) const;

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
    bool adjoins = false;  // A vehicle on its roads can see ours.
    std::optional<ClockLead> clock;

    Bytes views;
    Instant sent{-1h};
    std::uint32_t batches_sent = 0;  // With views.
    bool owed_reply = false;
    Instant listens_until{-1h};

    Instant heard{-1h};
    Instant heard_views{-2h};
    std::optional<Epoch> leader;
    std::uint32_t batches_heard = 0;  // With views, from that leader.
    Instant attested{-1h};            // It has sent all that it accepted before this.
  };

  bool awaits(const Neighbour& neighbour) const;
  void owe_reply(Neighbour& neighbour);
  void send(RegionId to, Neighbour& neighbour, Outlet& outlet, Instant commit_sent, Now now);

  const City& city_;
  RegionId self_;
  Epoch epoch_;
  absl::btree_map<RegionId, Neighbour> neighbours_;
  bool listening_ = false;
  bool anything_queued_ = false;
  Instant withheld_until_;
  Instant next_flush_;
  Instant next_pulse_ = Instant::max();
  std::vector<RegionId> near_;
  Bytes view_;
};

}  // namespace harborline::region
