#include "wire/protection.h"

#include <algorithm>

#include "wire/parity.h"

namespace harborline::wire {
namespace {

// The share of messages that may be lost in one direction. Both together then stay out of the 99th
// percentile, and a resend mends them. Less takes more spares.
constexpr float kMayFail = 0.004F;
constexpr float kMayFailOnOnlyTry = 0.001F;
// What a datagram costs beside its piece, as bytes: 76 of headers, and the rest for the work of sending it.
// More prefers whole copies to finer pieces.
constexpr std::size_t kDatagramCostBytes = 300;
// Finer pieces than this never pay for their headers.
constexpr std::size_t kMostFurtherCuts = 2;

// No radio has a message take over three times its bytes, nor a long one twice.
std::size_t most_spares(std::size_t count) { return std::min(count <= 2 ? 2 * count : count, kMostSpares); }

// With s spares, exactly s losses before the last needed piece arrives is negative binomial.
std::pair<std::size_t, bool> fewest_spares(std::size_t count, float loss, float may_fail) {
  float term = 1;
  for (std::size_t piece = 0; piece < count; ++piece) term *= 1 - loss;
  std::size_t spares = 0;
  for (float arrives = term; 1 - arrives > may_fail; arrives += term) {
    if (spares == most_spares(count)) return {spares, false};
    ++spares;
    term *= loss * static_cast<float>(count + spares - 1) / static_cast<float>(spares);
  }
  return {spares, true};
}

}  // namespace

Split split_for(std::size_t message_bytes, std::size_t room, const Protection& protection) {
  const std::size_t fewest = std::max<std::size_t>(1, (message_bytes + room - 1) / room);
  if (protection.loss_steps == 0 || fewest > kMostProtectedPieces) return {fewest};
  if (protection.spread_ms > 0) {
    return {fewest, std::clamp<std::size_t>(fewest, 2, kMostSpares),
            std::chrono::milliseconds{protection.spread_ms}};
  }
  const float loss = static_cast<float>(protection.loss_steps) * Protection::kLossStep;
  Split best{fewest, most_spares(fewest)};
  std::size_t least_cost = SIZE_MAX;
  for (std::size_t count = fewest; count <= std::min(fewest + kMostFurtherCuts, kMostProtectedPieces);
       ++count) {
    const auto [spares, suffices] =
        fewest_spares(count, loss, protection.is_only_try ? kMayFailOnOnlyTry : kMayFail);
    const std::size_t cost = (count + spares) * (message_bytes / count + kDatagramCostBytes);
    if (!suffices || cost >= least_cost || count > std::max<std::size_t>(message_bytes / 8, 1)) continue;
    least_cost = cost;
    best = {count, spares};
  }
  return best;
}

}  // namespace harborline::wire
