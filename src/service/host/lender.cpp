#include "host/lender.h"

#include <algorithm>

#include "region/frame_number.h"
#include "region/rhythm.h"
#include "replica/timing.h"

namespace harborline::host {
namespace {

static_assert(region::kTrustLease + region::kRound < replica::kStranded,
              "a leader moves above a silent follower's loan before the follower uses it");

// The epoch is renewed with this many blocks left, which covers what can happen before the next commit.
constexpr std::uint32_t kSpareBlocks = 8;

}  // namespace

std::optional<std::uint8_t> Lender::lend(const replica::Peer& follower, std::uint64_t nonce, Instant now) {
  if (const auto earlier = lent_.find(follower.node); earlier != lent_.end()) {
    const Lent& last = earlier->second;
    if (last.nonce == nonce) return last.block;
    // It would not ask again unless it had used that loan, or lost it and so can't say.
    if (last.block > own_) take_next_block();
    // A follower that keeps falling silent would otherwise use up the epoch.
    if (last.fell_silent && !follower.is_steady(now)) return std::nullopt;
  }
  if (nearly_exhausted()) return std::nullopt;
  lent_[follower.node] = {nonce, next_};
  return next_++;
}

void Lender::overtake_the_silent(std::span<const replica::Peer> followers, bool lease_lapsed, Instant now) {
  bool overtakes = false;
  for (auto& [node, loan] : lent_) {
    const auto follower = std::ranges::find(followers, node, &replica::Peer::node);
    const bool in_touch =
        !lease_lapsed && follower != followers.end() && now - follower->last_well < region::kTrustLease;
    if (loan.block > own_ && !in_touch) overtakes = loan.fell_silent = true;
  }
  if (overtakes) take_next_block();
}

void Lender::take_next_block() {
  if (next_ < region::kBlockCount) own_ = next_++;
}

bool Lender::nearly_exhausted() const { return next_ + kSpareBlocks >= region::kBlockCount; }

}  // namespace harborline::host
