#include "host/fleet_clock.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace harborline::host {
namespace {

// Every vehicle reports within one window.
constexpr Duration kWindow = 150ms;
// It takes this many groups, and three quarters of those heard, to move the clock.
constexpr std::size_t kQuorum = 3;
constexpr std::size_t kMostVotes = 256;
// A request that echoes something older bounds too little to count.
constexpr Duration kOldestEcho = 2s;
// A clock is left only when it is this far outside the bounds, and the node's own is resumed only within the
// second, so that one on the edge is not left and resumed in turn.
constexpr Duration kLeaveBeyond = 50ms;
constexpr Duration kResumeWithin = 20ms;
// What a request is taken to have spent on the way, when the clock is set.
constexpr Duration kTypicalDelay = 20ms;
// A leader's bulletin echoes nothing, so it shows a clock to be ahead only by more than a working link could
// delay it, and for longer than one could stall.
constexpr Duration kLongestLinkDelay = 1500ms;
constexpr Duration kLongestStall = 1500ms;
// The two clocks are read one after the other, so their difference wavers by less than this.
constexpr Duration kJump = 20ms;
// With nothing to bear a correction out for this long, the node's own clock is the best there is.
constexpr Duration kHoldover = 5s;
// Between challenges. Longer loosens the bounds that they give.
constexpr Duration kChallengeGap = 100ms;

}  // namespace

Now FleetClock::correct(Now node) {
  const Duration origin = node.wall.time_since_epoch() - node.mono.time_since_epoch();
  if (const Duration jump = origin - node_origin_.value_or(origin); std::chrono::abs(jump) > kJump) {
    offset_ -= jump;
    votes_.clear();
    leaders_.reset();
  }
  node_origin_ = origin;
  if (node.mono >= next_decision_) decide(node.mono);
  return {node.mono, node.wall + offset_};
}

// If the fleet's clock read `date` at that instant.
Duration FleetClock::offset_if(WallTime date, Instant instant) const {
  return date.time_since_epoch() - instant.time_since_epoch() - node_origin_.value_or(Duration{});
}

void FleetClock::observe(std::optional<GroupId> group, WallTime sent, Instant after, Instant arrived) {
  if (arrived - after >= kOldestEcho) return;
  const Bounds bounds{offset_if(sent, arrived), offset_if(sent, after)};
  if (group && votes_.size() < kMostVotes) votes_[*group] = bounds;
  if (!group && bounds.allow(offset_, {})) last_verdict_ = last_borne_out_ = arrived;
}

void FleetClock::hear_leader(WallTime sent, std::optional<Instant> after, Instant arrived) {
  const Bounds heard{offset_if(sent, arrived), after ? offset_if(sent, *after) : Duration::max()};
  if (!leaders_ || heard.least > leaders_->least) leaders_ = heard;
}

std::optional<WallTime> FleetClock::attested(Now now) const {
  return now.mono - last_borne_out_ < 2 * kWindow ? std::optional(now.wall) : std::nullopt;
}

std::uint32_t FleetClock::challenge(std::uint64_t random, Instant now) {
  if (challenges_.front().first == 0 || now - challenges_.front().second >= kChallengeGap) {
    std::shift_right(challenges_.begin(), challenges_.end(), 1);
    challenges_.front() = {static_cast<std::uint32_t>(random) | 1U, now};
  }
  return challenges_.front().first;
}

std::optional<Instant> FleetClock::challenged_at(std::uint32_t echo) const {
  const auto* found = std::ranges::find(challenges_, echo, &std::pair<std::uint32_t, Instant>::first);
  return echo != 0 && found != challenges_.end() ? std::optional(found->second) : std::nullopt;
}

void FleetClock::decide(Instant now) {
  next_decision_ = now + kWindow;
  if (!votes_.empty()) follow_vehicles(now);
  votes_.clear();
  const auto leaders = std::exchange(leaders_, std::nullopt);
  if (leaders && !attested({now})) follow_leaders(*leaders, now);
  if (now - last_verdict_ > kHoldover) offset_ = {};
}

void FleetClock::follow_vehicles(Instant now) {
  const auto is_borne_out = [this](Duration offset, Duration slack) {
    const auto agrees = [&](const auto& vote) { return vote.second.allow(offset, slack); };
    return 4 * std::ranges::count_if(votes_, agrees) > std::ssize(votes_);
  };
  if (is_borne_out({}, kResumeWithin)) {
    offset_ = {};
  } else if (!is_borne_out(offset_, kLeaveBeyond)) {
    if (votes_.size() < kQuorum) return;
    std::vector<Duration> least;
    least.reserve(votes_.size());
    for (const auto& [group, bounds] : votes_) least.push_back(bounds.least);
    const auto median = least.begin() + std::ssize(least) / 2;
    std::ranges::nth_element(least, median);
    offset_ = *median + kTypicalDelay;
  }
  last_verdict_ = last_borne_out_ = now;
  ahead_of_leaders_since_.reset();
}

void FleetClock::follow_leaders(Bounds bounds, Instant now) {
  last_verdict_ = now;
  if (offset_ - bounds.least <= kLongestLinkDelay) {
    ahead_of_leaders_since_.reset();
  } else if (!ahead_of_leaders_since_) {
    ahead_of_leaders_since_ = now;
  }
  const bool long_ahead = ahead_of_leaders_since_ && now - *ahead_of_leaders_since_ > kLongestStall;
  if (std::chrono::abs(bounds.least) <= kResumeWithin) {
    offset_ = {};
  } else if (long_ahead || !bounds.allow(offset_, kLeaveBeyond)) {
    offset_ = bounds.least;
  }
}

}  // namespace harborline::host
