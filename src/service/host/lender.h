#pragma once

#include <map>
#include <span>

#include "replica/placement.h"

namespace harborline::host {

// A leader's book of its epoch's blocks of frame numbers. It uses one, and lends each follower a higher one.
// An epoch has one leader, in one process, so no block is given out twice. spec/frames.pml models it.
class Lender {
 public:
  std::uint8_t own_block() const { return own_; }

  // Nothing if the follower must ask again later.
  std::optional<std::uint8_t> lend(const replica::Peer& follower, std::uint64_t nonce, Instant now);
  // After each commit. Vehicles drop frames below one that they have had, so the leader moves above the loan
  // of any follower that may have been out of touch for long enough to use it.
  void overtake_the_silent(std::span<const replica::Peer> followers, bool lease_lapsed, Instant now);
  void take_next_block();
  bool nearly_exhausted() const;

 private:
  struct Lent {
    std::uint64_t nonce = 0;
    std::uint8_t block = 0;
    bool fell_silent = false;
    bool on_sufferance = false;  // It has not been steady since it fell silent with an earlier loan.
  };

  std::uint8_t own_ = 0;
  std::uint8_t next_ = 1;
  std::map<NodeId, Lent> lent_;
};

}  // namespace harborline::host
