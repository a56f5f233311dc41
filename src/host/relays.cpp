#include "host/relays.h"

#include <algorithm>

namespace harborline::host {
namespace {

// Two reports from each vehicle of a crowded district, at about 3 KB each.
constexpr std::size_t kMostKept = 2048;
// A crowd's frames come every 10 ms. Less finds a dead leader sooner, and deposes more that only stalled.
constexpr Duration kLongestGapInFrames = 35ms;

}  // namespace

void Relays::keep(Kept kept, Instant now) {
  drop_old(now);
  if (kept_.size() == kMostKept) kept_.pop_front();
  kept_.push_back(std::move(kept));
}

std::vector<Relays::Kept> Relays::take_unsent(RegionId region, NodeId leader, Instant now) {
  drop_old(now);
  const auto first = std::stable_partition(kept_.begin(), kept_.end(), [&](const Kept& kept) {
    return kept.region != region || kept.sent_to == leader;
  });
  std::vector<Kept> unsent(std::make_move_iterator(first), std::make_move_iterator(kept_.end()));
  kept_.erase(first, kept_.end());
  return unsent;
}

void Relays::settle(const SharedFrame& shared, Instant now) {
  last_frames_[shared.region] = now;
  std::erase_if(kept_, [&](const Kept& kept) {
    return std::ranges::any_of(shared.recipients, [&](const SharedFrame::Recipient& to) {
      return to.vehicle == kept.request.sender.vehicle && to.sequence == kept.request.sequence;
    });
  });
}

bool Relays::frames_flow(RegionId region, Instant now) const {
  const auto last = last_frames_.find(region);
  return last != last_frames_.end() && now - last->second < kLongestGapInFrames;
}

void Relays::drop_old(Instant now) {
  while (!kept_.empty() && now - kept_.front().caller.arrived > kDeadline) kept_.pop_front();
}

}  // namespace harborline::host
