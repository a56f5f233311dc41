#include "gateway/time_base.h"

namespace harborline::gateway {
namespace {

// Two right clocks may differ by this much.
constexpr Duration kSlack = 50ms;
// Longer lets one right node outweigh more wrong ones, and costs more messages when the clock here jumps.
constexpr Duration kConfirmedFor = 300ms;
// A thinned sender may be silent for this long.
constexpr Duration kSayLasts = 1s;

}  // namespace

bool TimeBase::is_confirmed(Instant now) const { return now - confirmed_ < kConfirmedFor; }

void TimeBase::hear_sender(std::uint64_t sender, WallTime date, Now now) {
  says_[sender % says_.size()] = {date - now.wall, now.mono};
}

bool TimeBase::hear_cluster(WallTime date, Instant asked, Now now) {
  if (now.mono - asked > kDeadline) return false;
  const Duration least = date - now.wall;
  const Duration most = least + (now.mono - asked);
  const auto allows = [&](Duration offset) { return offset + kSlack >= least && offset - kSlack <= most; };
  if (allows(offset_)) confirmed_ = now.mono;
  const Duration better = allows({}) ? Duration{} : (least + most) / 2;
  if (is_confirmed(now.mono) || !senders_prefer(better, now.mono)) return false;
  offset_ = better;
  confirmed_ = now.mono;
  return true;
}

bool TimeBase::senders_prefer(Duration offset, Instant now) const {
  int lead = 0;
  for (const Say& say : says_) {
    if (now - say.heard > kSayLasts) continue;
    lead += std::chrono::abs(say.offset - offset) < std::chrono::abs(say.offset - offset_) ? 1 : -1;
  }
  return lead > 0;
}

}  // namespace harborline::gateway
