#pragma once

#include <absl/container/btree_set.h>

#include <functional>

#include "fusion/engine.h"
#include "region/admission.h"
#include "region/distance.h"
#include "region/post.h"
#include "region/rhythm.h"

namespace harborline::region {

using witnesses::incomplete_for;
using witnesses::kIncompleteFor;

// Every region listens for sensors of this range, since one may set out beyond a cut, where it can't be told
// of. More sends more pulses, and spreads a fault's marks further.
inline constexpr float kExpectedRangeM = 300;

// In rising order, the other regions whose tracked areas may come within `radius_m` of this one's roads.
std::vector<RegionId> regions_around(const City& city, RegionId region, float radius_m);

// What a leader can tell its neighbours of its own region's reports.
struct Attestation {
  std::optional<Instant> through;  // It has shared all that it accepted before this, and has had no rival.
  Instant lease_from;              // Of its stamps.
  bool just_took_over = false;
  Duration slowest_listing{};
  bool last = false;
  std::span<const witnesses::Whereabouts> absentees;
  witnesses::Ranges ranges{};
  std::span<const SegmentId> lacking;  // Its vehicles that miss turns could see into these.
  ByteView haze;
  bool wants_gazes = false;
};

// Until when the stamps in a neighbour's batch give weight.
Instant weight_until(const pb::ViewBatch& batch, const Departure& departure);

// Batches a region's reports for the regions that track what they saw, and knows whether it has all of
// theirs. Silence can't tell a quiet neighbour from one that is cut off, so a region that shows scenes
// listens to its neighbours, and they then send a batch at least every kPulse, with views or without.
class Neighbours {
 public:
  // The stamp of a vehicle that is judged here, if its last votes still stand with it.
  using StandingStamp = std::function<std::optional<Stamp>(VehicleId, Instant)>;

  Neighbours(const City& city, RegionId self, Post& post, StandingStamp standing_stamp, Instant now);

  // Queues the report that the engine fused last.
  void share(const fusion::Engine& engine, const intake::Arrival& arrival, const ReportName& name,
             const std::optional<Stamp>& stamp, bool only_shown, float reach_m);
  // Renews the votes that a slow vehicle's last holder shared, for as long as they stand here.
  void renew_for(VehicleId vehicle, const fusion::Engine::Outlook& outlook);
  // Queues the denials of the view that it fused last, for the holder that sent it.
  void answer(const fusion::Engine& engine, RegionId holder, VehicleId vehicle);
  // With `dropped`, the batch's views were not fused.
  void account_for(RegionId from, const pb::ViewBatch& batch, const Departure& departure, bool dropped,
                   Instant now);
  // The neighbour has a witness of this region whose votes don't count here.
  void note_missing_vote(RegionId from, Instant now);
  // Whether its batch of this instant followed a change of leader, or a loss.
  bool just_lost_views(RegionId region, Instant now) const { return find(region)->lost_views == now; }
  bool just_heard(RegionId region, Instant now) const;

  // Returns whether it begins to.
  bool listen(bool listening);
  // Where no region ever listens, pulses must still carry the renewals of slow witnesses' stamps, the haze,
  // and what scenes lack.
  void renew_unasked(bool unasked) { renews_unasked_ = unasked; }
  // Listens to every region from which a sensor of that range could see into this one's scenes.
  void listen_as_far_as(float range_m);
  // A vehicle here says that it sees this far, so those within its reach must listen before it sees anything.
  void note_range(float range_m, Vec2 standpoint, Instant now);
  // Whether the report lists an object beyond the range that regions expect, for a region that would not
  // miss it if the link were cut.
  bool would_be_lost_unseen(const intake::Arrival& arrival, Instant now) const;
  bool complete(Instant now) const;
  // Where their vehicles may be, whose votes don't count here now. `own` is how far this region's see. Valid
  // until the next call.
  std::span<const witnesses::Whereabouts> without_votes(const witnesses::Ranges& own, Instant now);
  // What they have told of their vehicles' ranges, since a next leader may never hear from them.
  void save(pb::SavedAbsentees& out) const;
  void restore(const pb::SavedAbsentees& saved);
  bool any_listens(Instant now) const;

  // Sends what is due, and returns when more will be.
  Instant flush(const Attestation& own, Now now);
  // Sends all that is queued, and a batch to each that listens.
  void flush_all(const Attestation& own, Now now);

 private:
  // A new leader has been heard, and the last one's final batch may be just behind. Nothing is attested
  // meanwhile.
  struct Handover {
    Instant began;
    std::uint32_t batches_heard = 0;  // From the last leader.
    Instant attested{-1h};            // By the new one.
  };

  struct Neighbour {
    bool is_late(Instant now) const { return now < votes_from || now >= votes_until; }
    bool is_complete(Instant now) const { return now >= gap_until && now - through <= kViewsDueWithin; }
    // Its reports up to now may be missing for good. That matters until its vehicles have listed all again.
    void note_gap(Instant now, Duration slowest_listing) {
      gap_until = std::max(gap_until, now + incomplete_for(slowest_listing));
    }
    void advance_to(Instant instant) { through = std::max(through, instant); }

    const Area* tracked = nullptr;
    // Its vehicles may see into our scenes, until it is heard from after this. Silence ends no doubt.
    Instant matters_until = Instant::min();

    bool sees_further = false;  // Than regions expect, by its last batch.
    Instant heeds_until{-1h};   // It knows that a sensor here does. Its next leader would not.

    pb::Envelope outgoing;            // Until it leaves, each view's age is counted from the clock's zero.
    absl::btree_set<VehicleId> slow;  // Those whose last view for it had a stamp, and outlasts its lease.
    Instant renewed_from;             // The lease in its last batch.
    Instant sent{-1h};
    Instant attested{-1h};  // By the last batch. As `sent`, if that attested nothing.
    bool owed_reply = false;
    bool wants_gazes = false;
    Instant listens_until{-1h};
    Instant in_reach_until{-1h};  // Of a sensor here that sees further than regions expect.

    Instant heard{-1h};
    Distance distance;
    std::optional<Epoch> leader;
    std::uint32_t batches_heard = 0;  // With views, from that leader.
    bool leader_left = false;         // It has sent its last batch.
    bool follows_on = false;          // From one that did, at once, so nothing was lost between the two.
    std::optional<Handover> handover;
    Instant through{-1h};  // All that it accepted before this has come, or was lost in a gap that was noted.
    Instant gap_until{-1h};
    Instant votes_from{-1h};  // Between these two, its witnesses count here.
    Instant votes_until{-1h};
    Instant lost_views{-1h};
    Instant all_seen_until{-1h};  // Each of its witnesses has a view here, with weight or without.
    Instant votes_resumed{-1h};
    std::vector<witnesses::Whereabouts> absentees;  // These two are by its last batch.
    witnesses::Ranges ranges{};
  };

  static void hear_last_leader(Neighbour& neighbour, const pb::ViewBatch& batch, Epoch epoch, bool dropped,
                               Instant now);
  Neighbour& of(RegionId region);
  const Neighbour* find(RegionId region) const;
  bool awaits(const Neighbour& neighbour) const;
  void expect_views(Neighbour& neighbour, Instant until);
  void add_silent(RegionId region, const Neighbour& neighbour, float own_range_m, Instant now);
  void owe_reply(Neighbour& neighbour);
  void renew_votes(Neighbour& neighbour, Instant lease_from, Instant now);
  void send(RegionId to, Neighbour& neighbour, const Attestation& own, Now now);

  const City& city_;
  RegionId self_;
  Post& post_;
  StandingStamp standing_stamp_;
  std::vector<std::pair<RegionId, Neighbour>> neighbours_;  // In rising order.
  std::vector<RegionId> regions_;  // The same, where a search of them reads one cache line.
  Instant began_;
  float listened_to_m_ = 0;
  float range_m_ = 0;  // The longest that has been noted, until the instant below.
  Instant range_noted_until_;
  bool listening_ = false;
  bool renews_unasked_ = false;
  bool anything_queued_ = false;
  Instant next_flush_;
  Instant next_pulse_ = Instant::max();
  std::vector<RegionId> near_;
  std::vector<witnesses::Whereabouts> without_votes_;
  Bytes view_;
};

}  // namespace harborline::region
