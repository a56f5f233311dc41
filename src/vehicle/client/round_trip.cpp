#include "client/round_trip.h"

#include <algorithm>
#include <span>

namespace harborline::client {
namespace {

// Less patience repairs a loss or a crash sooner, and takes more hiccups for one.
constexpr Duration kLeastPatience = 35ms;
// A silent node must be doubted before a seed's answer to a newer report settles the one that it ignored.
constexpr Duration kMostPatience = 200ms;
constexpr Duration kUsualMargin = 20ms;
// On a slow link the margin shrinks as far as this, so that a second try ends with some time to spare.
constexpr Duration kLeastMargin = 4ms;
constexpr Duration kTimeToSpare = 12ms;
constexpr Duration kBeforeNextReport = 95ms;
// An answer that took this much over twice the median was held up by a stall or a takeover. Waiting as long
// for the next would hide a crash that follows one.
constexpr Duration kUsualSpread = 10ms;

}  // namespace

void RoundTrip::add(Duration sample) {
  samples_.at(next_++ % samples_.size()) = sample;
  auto sorted = samples_;
  const auto known = std::span(sorted).first(std::min(next_, sorted.size()));
  std::ranges::sort(known, std::greater{});
  slow_ = std::min(known[1], 2 * known[known.size() / 2] + kUsualSpread);
}

Duration RoundTrip::patience() const {
  // Where no second try can be in time, it need only come before the next report.
  const Duration spare =
      2 * slow_ + kLeastMargin > kDeadline ? kBeforeNextReport - slow_ : kDeadline - kTimeToSpare - 2 * slow_;
  return std::clamp(slow_ + std::clamp(spare, kLeastMargin, kUsualMargin), kLeastPatience, kMostPatience);
}

}  // namespace harborline::client
