#include "host/fleet_clock.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace harborline::host {
namespace {

// Every vehicle reports within one window.
constexpr Duration kWindow = 150ms;
// Fewer groups than this could be one liar and an accomplice.
constexpr std::size_t kQuorum = 3;
constexpr std::size_t kMostVotes = 256;
// The median report's age on arrival, with a right clock. Outside this, it is set to the typical age.
constexpr Duration kLeastAge = -20ms;
constexpr Duration kMostAge = 400ms;  // A slow radio network must not pass for a wrong clock.
constexpr Duration kTypicalAge = 20ms;
// A link that stalls and drains delivers one burst of old reports, which may straddle two windows. A clock
// that is ahead makes them look old in every window. More is slower to correct such a clock.
constexpr int kLateWindowsToGoBack = 3;
constexpr Duration kLongestStall = 60s;  // Anything older is a wrong clock at once.
// The two clocks are read one after the other, so their difference wavers by less than this.
constexpr Duration kJump = 20ms;
// With no quorum for this long, the node's own clock is the best there is.
constexpr Duration kHoldover = 5s;

bool plausible(Duration age) { return age >= kLeastAge && age <= kMostAge; }

}  // namespace

Now FleetClock::correct(Now node) {
  const Duration origin = node.wall.time_since_epoch() - node.mono.time_since_epoch();
  const Duration jump = origin - node_origin_.value_or(origin);
  if (std::chrono::abs(jump) > kJump) offset_ -= jump;
  node_origin_ = origin;
  if (node.mono >= next_decision_) decide(node.mono);
  return {node.mono, node.wall + offset_};
}

void FleetClock::observe(GroupId group, WallTime sent, Now arrived) {
  if (ages_.size() < kMostVotes) ages_[group] = arrived.wall - sent;
}

void FleetClock::decide(Instant now) {
  next_decision_ = now + kWindow;
  std::vector<Duration> ages;
  ages.reserve(ages_.size());
  for (const auto& [group, age] : ages_) ages.push_back(age);
  ages_.clear();
  const int late_before = std::exchange(late_windows_, 0);
  if (ages.size() < kQuorum) {
    // Too few to move the clock may still bear out the node's own.
    const auto fits_node = [this](Duration age) { return plausible(age - offset_); };
    if (now - last_quorum_ > kHoldover || (!ages.empty() && std::ranges::all_of(ages, fits_node)))
      offset_ = {};
    return;
  }
  last_quorum_ = now;
  const auto median = ages.begin() + std::ssize(ages) / 2;
  std::nth_element(ages.begin(), median, ages.end());
  // Going back to the node's clock takes a margin, or one on the edge of plausible would be left and resumed
  // in turn.
  if (const Duration own = *median - offset_; plausible(own) && plausible(own + kLeastAge)) {
    offset_ = {};
  } else if (*median > kMostAge && *median < kLongestStall && late_before + 1 < kLateWindowsToGoBack) {
    late_windows_ = late_before + 1;
  } else if (!plausible(*median)) {
    offset_ += kTypicalAge - *median;
  }
}

}  // namespace harborline::host
