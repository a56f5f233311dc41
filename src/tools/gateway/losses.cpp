#include "gateway/losses.h"

namespace harborline::gateway {
namespace {

// So many can excuse each other by sending late. More overlooks a stall where few drive.
constexpr std::size_t kSendersInAStall = 3;
constexpr Duration kTogether = 600ms;
// Over two messages at 10 Hz. Shorter takes a small fleet's jitter for a loss.
constexpr Duration kSilence = 250ms;
// Senders that are slow, or wait until an object is due, leave silences too. So an input must have had a
// message this often, for this long.
constexpr Duration kBusyGap = 35ms;
constexpr Duration kBusyFor = 500ms;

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

bool Pulse::follows_silence(std::size_t member, Instant now) {
  const Instant latest = last_.front().second;
  const Duration spell = latest - busy_since_;
  const bool was_busy =
      spell >= kBusyFor && spell <= kBusyGap * messages_ && latest - last_.back().second <= kSilence;
  const bool was_silent = now - latest > kSilence;
  if (was_silent) {
    busy_since_ = now;
    messages_ = 0;
  }
  ++messages_;
  const auto place =
      std::find_if(last_.begin(), last_.end() - 1, [&](const auto& one) { return one.first == member; });
  *place = {member, now};
  std::rotate(last_.begin(), place, place + 1);
  return was_busy && was_silent;
}

}  // namespace harborline::gateway
