#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::host {

// Makes leadership follow load, which is counted in cores. A lane bids for regions of one that is full, and
// that one grants the bids which leave the two more even. Each counts what it has promised, so neither
// overshoots however many act at once. A lane declines the regions that it has no room for, and is ranked
// last among their members. Where all decline, the heir is the one that would be least overloaded.
//
// The registers do the handing over. No replica moves, and a wrong or lost word costs a handover and never
// safety.
class Balancer {
 public:
  // A lane's, and the part of it that is its large regions'. Other lanes have room for the rest.
  struct Load {
    float all = 0;
    float large = 0;

    Load with(float cost) const;
    Load without(float cost) const { return with(-cost); }
  };
  // A region that this lane is a member of, or fronts for.
  struct Seat {
    RegionId region{};
    float cost = 0;
    bool leads = false;
    bool is_home = false;       // The cluster file has this node lead it.
    bool serves_crowd = false;  // As its leader, an heir or a front. That fills a lane.
    NodeId leader{};
    Load leaders_load;               // Zero unless that lane would give the region up.
    std::uint16_t leaders_zone = 0;  // Zero if it has none.
    bool is_first_heir = false;      // This lane would lead if the leader failed with its zone.
    bool is_unfit = false;           // This lane's line or radio would fail the region.
    bool has_suspect = false;        // A handover now would delay its flag.
  };
  struct Bid {
    RegionId region{};
    NodeId leader{};
    Load load;  // Of this lane, with the region.
  };
  struct Decision {
    std::vector<RegionId> declined;
    std::vector<Bid> bids;
  };

  static constexpr Duration kInterval = 1s;
  // Lower leaves more time for a takeover's backlog, and moves more regions about.
  static constexpr float kFull = 0.65F;

  explicit Balancer(NodeId self) : self_(self) {}

  // Call it every kInterval. The other load is what the lane does besides leading.
  Decision decide(std::vector<Seat> seats, float other_load = 0);
  float load() const { return load_.all; }
  // With a region that it declines, and with those that the same failure would bring.
  float load_with(RegionId region) const { return choices_.at(region).load_with; }
  // Zero unless the lane has been full for long enough to take bids, and the region can go.
  Load load_to_shed(RegionId region) const;
  // Whether the region, which is led here, will go to the bidder. This lane then declines it.
  bool grant(RegionId region, NodeId bidder, Load bid);

  // The region, which is led here, must go to that member whatever the loads.
  void give_way(RegionId region, NodeId heir);
  bool is_giving_way(RegionId region) const;

  // A node, which may be this one, declines the region. These two return whether any order has changed.
  bool note_declined(NodeId node, RegionId region, Instant now, float load = 0);
  bool refresh(Instant now);
  // Moves those that decline the region behind the rest of its first `members` preferred nodes. A region
  // that is led here as a guest stays until its own leader takes it back, and a crowd until it disperses.
  std::vector<NodeId> order(RegionId region, std::vector<NodeId> preferred, std::size_t members) const;

 private:
  struct Choice {
    Seat seat;
    bool declined = false;
    float load_with = 0;
    int times_with_room = 0;   // In a row, since it was declined.
    bool is_recalled = false;  // It is this lane's own, and has had its turn to come back.
    int times_with_suspect = 0;
    int rests_for = 0;  // Intervals, after a grant that was not carried out.
    bool was_bid_for = false;
    std::optional<NodeId> granted_to;
    bool must_go = false;     // To that one.
    int deal_stands_for = 0;  // Intervals left for a bid or a grant to be carried out.

    bool awaits_verdict() const;
  };
  // This lane's load with all that it has asked for, and how much of that it asks for in this interval.
  struct Promise {
    Load load;
    float intake = 0;
  };

  struct Word {
    Instant heard;
    float load = 0;
  };

  void follow(const Seat& seat);
  std::map<RegionId, Load> loads_before_inheriting(std::vector<Seat> seats) const;
  std::vector<RegionId> decline(const std::vector<Seat>& seats, Promise& promised);
  std::vector<Bid> bid(const std::vector<Seat>& seats, Promise promised);

  NodeId self_;
  Load load_;
  int times_full_ = 0;
  bool orders_changed_ = false;
  std::map<RegionId, Choice> choices_;
  std::map<std::pair<RegionId, NodeId>, Word> declined_;
};

}  // namespace harborline::host
