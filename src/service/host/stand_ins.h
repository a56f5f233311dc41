#pragma once

#include "host/answerer.h"

namespace harborline::host {

// A follower that is left with no leader and no majority answers the vehicles itself, with degraded scenes.
// It starts from nothing and stores nothing, and numbers its frames from a block that its last leader lent
// it. A loan is kept in memory alone, so no disk, however old, can bring a used one back.
// It stands in only while it has a lease, since the others mark their scenes for no longer.
class StandIns {
 public:
  explicit StandIns(Services services);
  ~StandIns();

  // Asks the leader for a loan, unless the one in hand is unused and above the leader's block.
  void borrow(NodeId leader, RegionId region, Block leaders);
  void on_loan(RegionId region, const peer::Loan& loan);
  // The region is led here.
  void give_up_loan(RegionId region);
  // Asks the leader for a new lease, and for its time.
  void check_in(NodeId leader, RegionId region, Instant now);
  void on_lease(RegionId region, const peer::Lease& lease, Instant now);

  // The process is about to stop, and stands in no more.
  void retire() { retired_ = true; }
  // The region is led elsewhere. If this node has retired, it tells the members.
  void follow(const Route& route);
  // This node is no longer a member, so it gives up its lease and tells those who are.
  void lose_seat(RegionId region);

  bool stands_in(RegionId region, Instant now) const;
  // While standing in. Returns the region that the request is for, if it is not this one.
  std::optional<RegionId> serve(RegionId region, const wire::Request& request, const Caller& caller, Now now);
  // Cuts the frames that are due, and returns when more will be.
  Instant work(Now now);

 private:
  class StandIn;

  struct Borrowing {
    std::optional<std::uint64_t> nonce;  // Of the request that is unanswered.
    std::optional<Block> loan;
    bool first_since_start = true;
  };

  struct Tenure {
    std::optional<std::uint64_t> nonce;  // Of the check-in that is unanswered.
    Instant checked_in;
    Instant until = Instant::min();
    std::optional<Route> route;
  };

  void bid_farewell(const Route& route);

  Services services_;
  bool retired_ = false;
  std::map<RegionId, Tenure> tenures_;
  std::map<RegionId, Borrowing> borrowings_;
  // Each lasts as long as its loan, so that the block's numbers are used once.
  std::map<RegionId, std::unique_ptr<StandIn>> serving_;
};

}  // namespace harborline::host
