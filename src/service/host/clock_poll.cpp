#include "host/clock_poll.h"

namespace harborline::host {
namespace {

// Outlasts two lost words of a peer, or reports of the slowest sender. Longer is later to follow a whole
// fleet whose time leaps.
constexpr Duration kRememberFor = 3500ms;
constexpr std::size_t kMostGroups = 4096;
// A node's clock counts as so many groups. More withstands a larger depot, and lets one vehicle that shares
// the nodes' wrong time keep out more that have the right one.
constexpr std::uint64_t kGroupsPerNode = 4;
// Dissenters prevail once they are so many times the rest, as on one lane.
constexpr std::uint64_t kOdds = 3;

}  // namespace

void ClockPoll::hear_vehicle(GroupId group, bool backs, Instant now) {
  if (vehicles_.size() < kMostGroups || vehicles_.contains(group)) vehicles_[group] = {backs, now};
}

void ClockPoll::hear_peer(Peer peer, bool agrees, Count count, Instant now) {
  Word& word = peers_[peer];
  word = {now, agrees ? now : word.agreed, count};
}

void ClockPoll::close(Instant now) {
  absl::erase_if(vehicles_, [now](const auto& each) { return now - each.second.heard > kRememberFor; });
  std::erase_if(peers_, [now](const auto& each) { return now - each.second.heard > kRememberFor; });
  own_ = {};
  for (const auto& [group, ballot] : vehicles_) ++(ballot.backs ? own_.backers : own_.dissenters);

  std::uint64_t backers = own_.backers;
  std::uint64_t dissenters = own_.dissenters;
  std::uint64_t nodes = 1;
  for (const auto& [peer, word] : peers_) {
    if (now - word.agreed > kRememberFor) continue;
    ++nodes;
    backers += word.count.backers;
    dissenters += word.count.dissenters;
  }
  upholds_ = nodes > 1 && 2 * nodes > peers_.size() + 1 && backers > 0 &&
             dissenters < kOdds * (backers + kGroupsPerNode * nodes);
}

}  // namespace harborline::host
