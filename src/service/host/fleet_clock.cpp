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
// With nothing to bear a correction out for this long, the node's own clock is the best there is.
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

void FleetClock::hear_leader(WallTime sent, Now arrived) {
  leaders_age_ = std::min(leaders_age_.value_or(Duration::max()), arrived.wall - sent + kTypicalAge);
}

std::optional<WallTime> FleetClock::attested(Now now) const {
  const bool settled = now.mono - last_borne_out_ < 2 * kWindow && late_windows_ == 0;
  return settled ? std::optional(now.wall) : std::nullopt;
}

void FleetClock::decide(Instant now) {
  next_decision_ = now + kWindow;
  std::vector<Duration> ages;
  ages.reserve(ages_.size());
  for (const auto& [group, age] : ages_) ages.push_back(age);
  ages_.clear();
  const auto leaders_age = std::exchange(leaders_age_, std::nullopt);
  if (ages.size() < kQuorum) return decide_without_quorum(ages, leaders_age, now);
  last_borne_out_ = now;
  const auto median = ages.begin() + std::ssize(ages) / 2;
  std::nth_element(ages.begin(), median, ages.end());
  follow(*median, late_windows_, now);
}

void FleetClock::decide_without_quorum(std::span<const Duration> ages, std::optional<Duration> leaders_age,
                                       Instant now) {
  late_windows_ = 0;
  // Too few to move the clock may still bear out the node's own.
  const auto fits_node = [this](Duration age) { return plausible(age - offset_); };
  const bool borne_out = !ages.empty() && std::ranges::all_of(ages, fits_node);
  // Or they may keep a correction going.
  if (!ages.empty() && std::ranges::all_of(ages, plausible)) last_verdict_ = last_borne_out_ = now;
  if (leaders_age && !borne_out) {
    follow(*leaders_age, late_bulletins_, now);
  } else if (borne_out || now - last_verdict_ > kHoldover) {
    offset_ = {};
    late_bulletins_ = 0;
  }
}

void FleetClock::follow(Duration age, int& late, Instant now) {
  last_verdict_ = now;
  const int late_before = std::exchange(late, 0);
  // Going back to the node's clock takes a margin, or one on the edge of plausible would be left and resumed
  // in turn.
  if (const Duration own = age - offset_; plausible(own) && plausible(own + kLeastAge)) {
    offset_ = {};
  } else if (age > kMostAge && age < kLongestStall && late_before + 1 < kLateWindowsToGoBack) {
    late = late_before + 1;
  } else if (!plausible(age)) {
    offset_ += kTypicalAge - age;
  }
}

}  // namespace harborline::host
