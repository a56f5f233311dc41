#include "client/round_trip.h"

#include <algorithm>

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

}  // namespace

void RoundTrip::add(Duration sample) {
  samples_.at(next_++ % samples_.size()) = sample;
  std::array<Duration, 2> longest{};
  std::ranges::partial_sort_copy(samples_, longest, std::greater{});
  slow_ = longest[1];
}

Duration RoundTrip::patience() const {
  const Duration spare = kDeadline - kTimeToSpare - 2 * slow_;
  return std::clamp(slow_ + std::clamp(spare, kLeastMargin, kUsualMargin), kLeastPatience, kMostPatience);
}

}  // namespace harborline::client
