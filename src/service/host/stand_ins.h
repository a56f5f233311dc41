#pragma once

#include "host/answerer.h"

namespace harborline::host {

// A follower that is left with no leader and no majority answers the vehicles itself, with degraded scenes.
// It starts from nothing and stores nothing, and numbers its frames from a block that its last leader lent
// it. A loan is kept in memory alone, so no disk, however old, can bring a used one back.
class StandIns {
 public:
  explicit StandIns(Services services);
  ~StandIns();

  // Asks the leader for a loan, unless the one in hand is unused and above the leader's block.
  void borrow(NodeId leader, RegionId region, Block leaders);
  void on_loan(RegionId region, const peer::Loan& loan);
  // The region is led here.
  void give_up_loan(RegionId region);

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

  Services services_;
  std::map<RegionId, Borrowing> borrowings_;
  // Each lasts as long as its loan, so that the block's numbers are used once.
  std::map<RegionId, std::unique_ptr<StandIn>> serving_;
};

}  // namespace harborline::host
