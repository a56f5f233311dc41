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

bool is_in_touch(const replica::Peer& follower, Instant now) {
  return now - follower.last_well < region::kTrustLease;
}

}  // namespace

std::optional<std::uint8_t> Lender::lend(const replica::Peer& follower, std::uint64_t nonce, Instant now) {
  bool on_sufferance = false;
  if (const auto earlier = lent_.find(follower.node); earlier != lent_.end()) {
    const Lent& last = earlier->second;
    if (last.nonce == nonce) return last.block;
    // It would not ask again unless it had used that loan, or lost it and so can't say.
    if (last.block > own_) take_next_block();
    on_sufferance = (last.fell_silent || last.on_sufferance) && !follower.is_steady(now);
    // One silence is forgiven. A follower that keeps falling silent would use up the epoch.
    if (on_sufferance && last.fell_silent && (last.on_sufferance || !is_in_touch(follower, now)))
      return std::nullopt;
  }
  if (nearly_exhausted()) return std::nullopt;
  lent_[follower.node] = {.nonce = nonce, .block = next_, .on_sufferance = on_sufferance};
  return next_++;
}

void Lender::overtake_the_silent(std::span<const replica::Peer> followers, bool lease_lapsed, Instant now) {
  bool overtakes = false;
  for (auto& [node, loan] : lent_) {
    const auto follower = std::ranges::find(followers, node, &replica::Peer::node);
    const bool in_touch = !lease_lapsed && follower != followers.end() && is_in_touch(*follower, now);
    if (in_touch && follower->is_steady(now)) loan.on_sufferance = false;
    if (loan.block > own_ && !in_touch) overtakes = loan.fell_silent = true;
  }
  if (overtakes) take_next_block();
}

void Lender::take_next_block() {
  if (next_ < region::kBlockCount) own_ = next_++;
}

bool Lender::nearly_exhausted() const { return next_ + kSpareBlocks >= region::kBlockCount; }

}  // namespace harborline::host
