#include "host/fleet_clock.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace harborline::host {
namespace {

// Every vehicle reports within one window.
constexpr Duration kWindow = 150ms;
// It takes this many groups, and three quarters of those heard, to move the clock. Most must agree where to.
constexpr std::size_t kQuorum = 3;
constexpr std::size_t kMostVotes = 256;
// A request that echoes something older bounds too little to count.
constexpr Duration kOldestEcho = 2s;
// A clock is left only when it is this far outside the bounds, and the node's own is resumed only within the
// second, so that one on the edge is not left and resumed in turn.
constexpr Duration kLeaveBeyond = 30ms;
constexpr Duration kResumeWithin = 15ms;
// What a request is taken to have spent on the way, when the clock is set.
constexpr Duration kTypicalDelay = 20ms;
// A message that took longer than this one way, or the second there and back, leaves no time for a fresh
// scene. Less lets a smaller error pass unmarked, and doubts a right clock on a slower network.
constexpr Duration kPromptWithin = 60ms;
constexpr Duration kNarrowWithin = kDeadline;
// A clock that was confirmed drifts by at most kLeaveBeyond in this time.
constexpr Duration kConfirmedFor = 30s;
constexpr int kDriftOneIn = 1000;
// A scene may be dated this far wrong, beyond its radio's delay, and be fresh.
constexpr Duration kHarmless = 70ms;
// Peers and vehicles that agree with a clock show it to be right only to about this.
constexpr Duration kPollSlack = kPromptWithin + 2 * kLeaveBeyond;
// Further than any clock is wrong, and safe to add to.
constexpr Duration kUnbounded = Duration::max() / 4;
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

bool enough(const auto& votes, const auto& agrees) {
  return 4 * std::ranges::count_if(votes, [&](const auto& vote) { return agrees(vote.second); }) >
         std::ssize(votes);
}

}  // namespace

bool FleetClock::Bounds::look_prompt(Duration offset) const {
  return allow(offset, kLeaveBeyond) && offset - least <= kPromptWithin;
}

bool FleetClock::Bounds::narrow() const { return most <= least + kNarrowWithin; }

// Either way of a round trip may be the slow one. So as far as an exact one allows, the guess is harmless
// wherever in the bounds the truth lies.
Duration FleetClock::Bounds::guess() const {
  const Duration width = most - least;
  return least +
         std::min(narrow() && !loose ? std::max(kTypicalDelay, width - kHarmless) : kTypicalDelay, width / 2);
}

bool FleetClock::may_be_far_behind(const Bounds& bounds) const {
  return is_guessed_ && !bounds.loose && bounds.narrow() && bounds.most - offset_ > kHarmless &&
         !(margin_.slow <= kHarmless && is_firm(next_decision_));
}

// A request that only looks prompt proves nothing, since it does so to a clock that is slow by its delay.
bool FleetClock::confirms(const Bounds& bounds) const {
  // A round trip shows that the radio can explain a late request. A loose echo leaves that to a fast clock.
  return bounds.narrow() && bounds.allow(offset_, kLeaveBeyond) && !may_be_far_behind(bounds) &&
         (!bounds.loose || offset_ - bounds.least <= kHarmless);
}

Now FleetClock::correct(Now node) {
  const Duration origin = node.wall.time_since_epoch() - node.mono.time_since_epoch();
  if (const Duration jump = origin - node_origin_.value_or(origin); std::chrono::abs(jump) > kJump) {
    offset_ -= jump;
    last_verdict_ = node.mono;  // The correction is new, so its holdover begins now.
    poll_ = {};
    votes_.clear();
    gateways_.clear();
    leaders_.reset();
    least_offset_.reset();
    prompt_requests_ = 0;
  }
  node_origin_ = origin;
  if (node.mono >= next_decision_) decide(node.mono);
  return {node.mono, node.wall + offset_};
}

// If the fleet's clock read `date` at that instant.
Duration FleetClock::offset_if(WallTime date, Instant instant) const {
  return date.time_since_epoch() - instant.time_since_epoch() - node_origin_.value_or(Duration{});
}

FleetClock::Bounds FleetClock::bounds_of(WallTime sent, std::optional<Instant> after, Instant arrived) const {
  return {offset_if(sent, arrived), after ? offset_if(sent, *after) : kUnbounded};
}

Duration FleetClock::observe(const Stamper& by, WallTime sent, std::optional<Instant> after, Instant arrived,
                             bool waited_untold) {
  Bounds bounds = bounds_of(sent, after, arrived);
  bounds.loose = waited_untold;
  const bool has_echo = after && arrived - *after < kOldestEcho;
  if (has_echo) poll(by, bounds, arrived);
  if (poll_.upholds_own_clock() && !bounds.allow({}, kPollSlack)) return {};
  if (std::exchange(requests_until_, next_decision_) != next_decision_)
    requests_ = prompt_requests_ = early_requests_ = slow_requests_ = 0;
  ++requests_;
  prompt_requests_ += bounds.look_prompt({}) ? 1 : 0;
  early_requests_ += bounds.least > kLeaveBeyond ? 1 : 0;
  slow_requests_ += after && !waited_untold && !bounds.narrow() ? 1 : 0;
  if (has_echo) {
    const auto cast = [&](auto& votes, const auto& voter) {
      if (votes.size() == kMostVotes) return;
      // The narrowest of a window counts, since a loose one would allow a clock that it rules out.
      Bounds& vote = votes.try_emplace(voter, bounds).first->second;
      if (bounds.most - bounds.least < vote.most - vote.least) vote = bounds;
    };
    if (by.gateway) {
      cast(gateways_, *by.gateway);
      gateway_has_quorum_ |= by.has_quorum;
      if (by.group && carried_.size() < kMostVotes) carried_[*by.group] = by.is_seconded;
    } else if (by.group) {
      cast(votes_, *by.group);
    } else if (confirms(bounds)) {
      bear_out(bounds, arrived);
    }
    if ((by.gateway || !by.group) && bounds.allow(offset_, {})) last_verdict_ = arrived;
  }
  // Until an echo shows a slow network, a fast clock is the likelier, and the one that fresh scenes come of.
  const bool only_slow = after && bounds.allow(offset_, kLeaveBeyond);
  if (!is_unconfirmed(arrived) || only_slow) return {};
  const Duration guess = std::min(offset_, bounds.least + kTypicalDelay);
  return offset_ - std::max(guess, least_offset_.value_or(guess));
}

// A gateway's clock may be this very machine's, so it counts only with its sender's.
void FleetClock::poll(const Stamper& by, const Bounds& bounds, Instant now) {
  if (!by.group || (by.gateway && !by.is_seconded)) return;
  const bool backs = bounds.allow({}, kLeaveBeyond);
  if (!backs || bounds.narrow() || (bounds.loose && bounds.look_prompt({})))
    poll_.hear_vehicle(*by.group, backs, now);
}

void FleetClock::hear_peer(ClockPoll::Peer peer, WallTime sent, ClockPoll::Count count, Instant arrived) {
  poll_.hear_peer(peer, bounds_of(sent, std::nullopt, arrived).look_prompt({}), count, arrived);
}

void FleetClock::hear_leader(WallTime sent, std::optional<Instant> after, Instant arrived, Margin margin) {
  const Bounds said = bounds_of(sent, after, arrived);
  if (poll_.upholds_own_clock() && std::chrono::abs(said.least) > kPollSlack) return;
  const Hearsay heard{said, {said.least - margin.fast, said.most + margin.slow}};
  const Hearsay before = leaders_.value_or(heard);
  // Unless two leaders disagree, each bound holds.
  const auto joined = [](const Bounds& one, const Bounds& other) {
    const Bounds later = one.least > other.least ? one : other;
    const Duration most = std::min(one.most, other.most);
    return Bounds{later.least, most >= later.least ? most : later.most};
  };
  leaders_ = {joined(heard.said, before.said), joined(heard.truth, before.truth)};
}

bool FleetClock::needs_round_trip(WallTime sent, Instant arrived) const {
  return !is_firm(arrived) || !bounds_of(sent, std::nullopt, arrived).look_prompt(offset_);
}

std::optional<FleetClock::Margin> FleetClock::attested(Instant now) const {
  return now - last_borne_out_ < 2 * kWindow ? std::optional(margin_at(now)) : std::nullopt;
}

std::optional<WallTime> FleetClock::surely_past(Now now) const {
  if (confirmed(now.mono)) return now.wall;
  return least_offset_ ? std::optional(now.wall - offset_ + *least_offset_) : std::nullopt;
}

FleetClock::Margin FleetClock::margin_at(Instant now) const {
  if (!is_firm(now)) return {kUnbounded, kUnbounded};
  const Duration drift = std::chrono::abs(now - last_confirmed_) / kDriftOneIn;
  return {margin_.slow + drift, margin_.fast + drift};
}

bool FleetClock::is_firm(Instant now) const { return now - last_confirmed_ <= kConfirmedFor; }

bool FleetClock::confirmed(Instant now) const {
  return is_firm(now) || now - gateways_agreed_ <= kConfirmedFor;
}

bool FleetClock::is_unconfirmed(Instant now) const {
  return !confirmed(now) && (offset_ != 0s || 4 * prompt_requests_ <= requests_ ||
                             4 * early_requests_ > requests_ || trips_are_slow());
}

// A vehicle whose request lies beyond the margin has the wrong clock itself. One that echoes nothing can't
// show that its lateness is its radio's.
bool FleetClock::is_disputed_by(WallTime sent, std::optional<Instant> after, Instant arrived) const {
  const Bounds bounds = bounds_of(sent, after, arrived);
  const Margin margin = margin_at(arrived);
  const Duration early = bounds.least - offset_;
  const Duration late = offset_ - bounds.most;
  if (early > kLeaveBeyond) return margin.slow > kHarmless && early <= margin.slow + kLeaveBeyond;
  if (after) return margin.fast > kHarmless && late > kLeaveBeyond && late <= margin.fast + kLeaveBeyond;
  return margin.fast > kHarmless && -early > kHarmless;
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

void FleetClock::move_to(Duration offset) {
  is_guessed_ = false;
  const Duration step = offset - std::exchange(offset_, offset);
  if (std::chrono::abs(step) > kLeaveBeyond) {
    last_confirmed_ = last_borne_out_ = gateways_agreed_ = Instant{-1h};
  } else {
    margin_ = {margin_.slow - step, margin_.fast + step};
  }
}

// What an earlier round trip showed still holds, so a slower one widens nothing.
void FleetClock::confirm(const Bounds& truth, Instant now) {
  const Margin before = margin_at(now);
  const Margin shown{truth.most - offset_, offset_ - truth.least};
  margin_ = {std::min(before.slow, shown.slow), std::min(before.fast, shown.fast)};
  if (margin_.slow + margin_.fast < 0s) margin_ = shown;
  last_confirmed_ = now;
  least_offset_ = offset_ - margin_.fast;
}

void FleetClock::bear_out(const Bounds& truth, Instant now) {
  confirm(truth, now);
  last_borne_out_ = now;
}

void FleetClock::decide(Instant now) {
  next_decision_ = now + kWindow;
  poll_.close(now);
  if (poll_.upholds_own_clock() && std::chrono::abs(offset_) > kPollSlack) move_to({});
  if (!votes_.empty()) follow_vehicles(now);
  const auto leaders = std::exchange(leaders_, std::nullopt);
  if (leaders && !attested(now)) follow_leaders(*leaders, now);
  follow_gateways(now);
  votes_.clear();
  gateways_.clear();
  carried_.clear();
  gateway_has_quorum_ = false;
  if (now - last_verdict_ > kHoldover) move_to({});
}

template <class Voter>
bool FleetClock::follow(const Votes<Voter>& votes, bool is_quorum) {
  const auto allowed = [&](Duration offset, Duration slack) {
    return enough(votes, [=](const Bounds& bounds) { return bounds.allow(offset, slack); });
  };
  // A slow network allows both clocks, which is no reason to go back to one that was proved wrong.
  if (allowed({}, kResumeWithin) && (std::chrono::abs(offset_) <= kPromptWithin || !allowed(offset_, {}))) {
    move_to({});
  } else if (!enough(votes, [this](const Bounds& bounds) {
               return bounds.allow(offset_, kLeaveBeyond) && !may_be_far_behind(bounds);
             })) {
    if (!is_quorum) return false;
    std::vector<Duration> guesses;
    guesses.reserve(votes.size());
    for (const auto& [voter, bounds] : votes) guesses.push_back(bounds.guess());
    const auto median = guesses.begin() + std::ssize(guesses) / 2;
    std::ranges::nth_element(guesses, median);
    const auto agrees = [&](const auto& vote) { return vote.second.allow(*median, kLeaveBeyond); };
    if (2 * std::ranges::count_if(votes, agrees) <= std::ssize(votes)) return false;
    move_to(*median);
    is_guessed_ = true;
  }
  return true;
}

void FleetClock::follow_vehicles(Instant now) {
  if (!follow(votes_, votes_.size() >= kQuorum)) return;
  last_verdict_ = last_firm_verdict_ = now;
  ahead_of_leaders_since_.reset();
  // A delayed request makes a slow clock look right, so only narrow bounds confirm one that others rule out.
  const bool disputed =
      enough(votes_, [this](const Bounds& bounds) { return !bounds.allow(offset_, kLeaveBeyond); });
  std::vector<Bounds> confirming;
  for (const auto& [group, bounds] : votes_) {
    if (confirms(bounds) && (!disputed || bounds.most <= bounds.least + kPromptWithin))
      confirming.push_back(bounds);
  }
  if (4 * confirming.size() <= votes_.size()) return;
  // Each end is the nearest that over a quarter of the votes bear out.
  const auto last_needed = confirming.begin() + std::ssize(votes_) / 4;
  std::ranges::nth_element(confirming, last_needed, std::greater{}, &Bounds::least);
  const Duration least = last_needed->least;
  std::ranges::nth_element(confirming, last_needed, {}, &Bounds::most);
  bear_out({least, last_needed->most}, now);
}

void FleetClock::follow_gateways(Instant now) {
  const auto seconds =
      static_cast<std::size_t>(std::ranges::count_if(carried_, [](const auto& one) { return one.second; }));
  const bool are_alone = !is_firm(now) && now - last_firm_verdict_ > kHoldover;
  if (are_alone && !gateways_.empty() && follow(gateways_, seconds >= kQuorum || gateway_has_quorum_))
    last_verdict_ = now;
  const auto dissents = [this](const auto& vote) { return !vote.second.allow(offset_, kLeaveBeyond); };
  if (std::ranges::count_if(votes_, dissents) > std::ssize(carried_)) {
    gateways_agreed_ = Instant{-1h};
  } else if (enough(gateways_, [this](const Bounds& bounds) { return confirms(bounds); })) {
    gateways_agreed_ = now;
  }
}

void FleetClock::follow_leaders(const Hearsay& hearsay, Instant now) {
  const Bounds& bounds = hearsay.said;
  last_verdict_ = last_firm_verdict_ = now;
  // A full link can delay by more, so a clock is kept if a round trip allows it, or has lately confirmed it.
  const bool may_be_delay = is_firm(now) || (bounds.most < kUnbounded && bounds.allow(offset_, {}));
  if (may_be_delay || offset_ - bounds.least <= kLongestLinkDelay) {
    ahead_of_leaders_since_.reset();
  } else if (!ahead_of_leaders_since_) {
    ahead_of_leaders_since_ = now;
  }
  const bool long_ahead = ahead_of_leaders_since_ && now - *ahead_of_leaders_since_ > kLongestStall;
  // A delayed message makes a slow clock look right, which is no reason to drop a confirmed correction.
  const bool only_late = confirmed(now) && offset_ > kPromptWithin && bounds.allow(offset_, {});
  if (std::chrono::abs(bounds.least) <= kResumeWithin && !only_late) {
    move_to({});
  } else if (long_ahead || !hearsay.truth.allow(offset_, kLeaveBeyond)) {
    move_to(bounds.least);
  }
  // A message confirms nothing new unless it shows its own delay to be short, least of all a correction that
  // was taken from it.
  const bool independent =
      is_firm(now) || bounds.most <= bounds.least + (offset_ == 0s ? kNarrowWithin : kPromptWithin);
  if (independent && bounds.look_prompt(offset_)) confirm(hearsay.truth, now);
}

}  // namespace harborline::host
