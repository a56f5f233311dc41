#include "client/loss_meter.h"

namespace harborline::client {
namespace {

// In datagrams. A radio that loses 4% shows it within the first, 24 times in 25. A longer memory is steadier,
// and goes on paying for a loss that has ended.
constexpr float kEnoughSeen = 80;
constexpr float kMemory = 300;
constexpr float kLastingMemory = 250;
constexpr float kRecentMemory = 48;
// Further losses in a row are an outage, which says nothing of the rate.
constexpr int kLongestCounted = 3;
// In losses. Spread spares are seldom lost together even in bursts, so they say little against those.
constexpr float kBurstMemory = 12;
constexpr float kSpreadBurstMemory = 96;
// Chance takes the next datagram as often as any. These shares beyond that begin and end a spell of bursts.
constexpr float kBurstsBegin = 0.2F;
constexpr float kBurstsEnd = 0.1F;

}  // namespace

void LossMeter::read(const wire::Receipt& receipt, bool spares_were_spread) {
  const auto behind = [&](std::uint16_t counter) -> int {
    return static_cast<std::int16_t>(receipt.highest - counter);
  };
  if (!cursor_ || std::abs(behind(cursor_->highest)) >= wire::Receipt::kWidth) {
    cursor_ = {receipt.highest, receipt.highest};
    return;
  }
  const Cursor last = *cursor_;
  if (behind(last.highest) < 0) return;
  for (int bit = std::min(behind(last.judged), wire::Receipt::kWidth) - 1; bit >= behind(last.highest); --bit)
    count((receipt.missing >> bit & 1) != 0, spares_were_spread);
  cursor_ = {last.highest, receipt.highest};
}

void LossMeter::count(bool is_lost, bool spares_were_spread) {
  if (lost_in_a_row_ == 1) {
    bursts_ +=
        (static_cast<float>(is_lost) - bursts_) / (spares_were_spread ? kSpreadBurstMemory : kBurstMemory);
    is_bursty_ = bursts_ > loss(0) + (is_bursty_ ? kBurstsEnd : kBurstsBegin);
  }
  lost_in_a_row_ = is_lost ? lost_in_a_row_ + 1 : 0;
  if (lost_in_a_row_ > kLongestCounted) return;
  const float fading = seen_ < kMemory ? 1 : 1 - 1 / kMemory;
  seen_ = seen_ * fading + 1;
  lost_ = lost_ * fading + static_cast<float>(is_lost);
  lasting_loss_ += (static_cast<float>(is_lost) - lasting_loss_) / kLastingMemory;
  recent_loss_ += (static_cast<float>(is_lost) - recent_loss_) / kRecentMemory;
}

void LossMeter::forget() {
  seen_ = kEnoughSeen;
  lost_ = bursts_ = 0;
  is_bursty_ = false;
}

float LossMeter::loss(float presumed) const {
  return (lost_ + presumed * std::max(kEnoughSeen - seen_, 0.0F)) / std::max(seen_, kEnoughSeen);
}

}  // namespace harborline::client
