#include "host/relays.h"

#include <algorithm>

namespace harborline::host {
namespace {

// Two reports from each vehicle of a crowded district, at about 3 KB each.
constexpr std::size_t kMostKept = 2048;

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

void Relays::drop_old(Instant now) {
  while (!kept_.empty() && now - kept_.front().caller.arrived > kDeadline) kept_.pop_front();
}

}  // namespace harborline::host
