#include "gateway/losses.h"

namespace harborline::gateway {
namespace {

// So many can excuse each other by sending late. More overlooks a stall where few drive.
constexpr std::size_t kSendersInAStall = 3;
constexpr Duration kTogether = 600ms;

}  // namespace

void Losses::note_late(RegionId region, std::uint64_t sender, Instant now) {
  const std::lock_guard lock(mutex_);
  auto& [senders, stalled] = regions_[region];
  std::erase_if(senders,
                [&](const auto& late) { return late.first == sender || now - late.second > kTogether; });
  senders.emplace_back(sender, now);
  if (senders.size() < kSendersInAStall) return;
  senders.erase(senders.begin());
  stalled = now;
}

bool Losses::was_stalled(RegionId region, Instant when) const {
  const std::lock_guard lock(mutex_);
  const auto found = regions_.find(region);
  return found != regions_.end() && found->second.stalled >= when;
}

}  // namespace harborline::gateway
