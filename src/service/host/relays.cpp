#include "host/relays.h"

#include <algorithm>

namespace harborline::host {
namespace {

// Two reports from each vehicle of a crowded district, at about 3 KB each.
constexpr std::size_t kMostKept = 2048;
// Fewer spare a slow leader more, and fail a crowd whose datagrams don't reach it.
constexpr std::ptrdiff_t kMostCopiesUnanswered = 48;

}  // namespace

void Relays::keep(Kept kept, Instant now) {
  drop_old(now);
  if (kept_.size() == kMostKept) kept_.pop_front();
  kept_.push_back(std::move(kept));
}

std::vector<Relays::Kept> Relays::take_unsent(RegionId region, NodeId leader, Instant now) {
  drop_old(now);
  const auto first = std::stable_partition(kept_.begin(), kept_.end(), [&](const Kept& kept) {
    return kept.region != region || kept.leader == leader;
  });
  std::vector<Kept> unsent(std::make_move_iterator(first), std::make_move_iterator(kept_.end()));
  kept_.erase(first, kept_.end());
  return unsent;
}

void Relays::settle(VehicleId vehicle, std::uint32_t sequence) {
  const auto answered = std::ranges::find_if(kept_, [&](const Kept& kept) {
    return kept.request.sender.vehicle == vehicle && kept.request.sequence == sequence;
  });
  if (answered != kept_.end()) kept_.erase(answered);
}

bool Relays::copies_pile_up(RegionId region, Instant now) {
  drop_old(now);
  return std::ranges::count_if(kept_, [&](const Kept& kept) {
           return kept.region == region && kept.request.resent && kept.sent;
         }) >= kMostCopiesUnanswered;
}

Duration Relays::longest_wait(RegionId region, Instant now) const {
  const auto oldest = std::ranges::find_if(kept_, [&](const Kept& kept) {
    return kept.region == region && !kept.request.resent && now - kept.caller.arrived <= kDeadline;
  });
  return oldest == kept_.end() ? Duration{} : now - oldest->caller.arrived;
}

void Relays::drop_old(Instant now) {
  while (!kept_.empty() && now - kept_.front().caller.arrived > kDeadline) kept_.pop_front();
}

}  // namespace harborline::host
