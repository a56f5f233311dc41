#include "host/router.h"

#include <algorithm>

#include "base/contains.h"
#include "region/neighbours.h"
#include "region/rhythm.h"

namespace harborline::host {
namespace {

// A live region answers mail within a round or two. Shorter finds a new leader sooner, and asks needlessly
// more.
constexpr Duration kPatience = 250ms;
constexpr Duration kProbeGap = 100ms;
// After this many, the region may have moved, or have no leader.
constexpr std::uint32_t kProbesOfTheMembers = 2;
// Nobody is asked after a region to which nothing has been sent for this long.
constexpr Duration kInterest = 1s;
// A report is passed to the regions within its sensors' reach.
constexpr float kNeighbourhoodM = 100;

std::optional<NodeId> likeliest_leader(const Route& route) {
  return route.leader || route.members.empty() ? route.leader : route.members.front();
}

}  // namespace

Route without_standbys(Route route) {
  while (route.members.size() > cluster::kActivePerRegion)
    route.members.erase(route.members.end() - (route.members.back() == route.leader ? 2 : 1));
  return route;
}

Router::Known& Router::known(RegionId region) {
  const auto [entry, added] = known_.try_emplace(region);
  if (added)
    entry->second.route =
        without_standbys({.region = region, .members = context_.cluster->members_of(region)});
  return entry->second;
}

Route Router::route(RegionId region) {
  const Route& remembered = known(region).route;
  auto own = context_.lane.has(region) ? registers_.route(region) : std::nullopt;
  if (own && own->leader && own->epoch >= remembered.epoch) return without_standbys(std::move(*own));
  return remembered;
}

void Router::send(RegionId region, const peer::Message& message, Delivery delivery, Instant now) {
  const auto to = likeliest_leader(route(region));
  if (!to) return;
  context_.send(*to, region, message, delivery);
  Known& entry = known(region);
  entry.last_sent = now;
  if (unanswered_.insert(region).second)
    entry.next_probe = entry.unanswered_probes > 0 ? now : now + kPatience;
}

bool Router::may_send_unhurried(RegionId region, Instant now) {
  const auto to = likeliest_leader(route(region));
  return to && dials_.admit(*to, DialWindow::Purpose::kHome, now);
}

void Router::relay(RegionId region, const peer::Message& report, Instant now) {
  send(region, report, Delivery::kFleeting, now);
  const Known& entry = known(region);
  if (entry.unanswered_probes <= kProbesOfTheMembers) return;
  for (const NodeId member : entry.route.members) {
    if (member != likeliest_leader(entry.route)) context_.send(member, region, report, Delivery::kFleeting);
  }
}

void Router::answered(Known& entry) {
  entry.unanswered_probes = 0;
  unanswered_.erase(entry.route.region);
}

void Router::heard(RegionId region, Epoch epoch, NodeId leader) {
  Known& entry = known(region);
  if (epoch < entry.route.epoch) return;
  entry.route.epoch = epoch;
  entry.route.leader = leader;
  answered(entry);
}

void Router::learn(NodeId from, const Route& route) {
  if (!context_.has_region(route.region) || !route.leader) return;
  Known& entry = known(route.region);
  if (route.epoch < entry.route.epoch) return;
  entry.route = without_standbys(route);
  if (route.leader == from) answered(entry);
}

void Router::link_lost(NodeId peer) {
  for (auto& [region, entry] : known_) {
    if (likeliest_leader(entry.route) == peer) {
      entry.next_probe = {};
      ++entry.unanswered_probes;
    }
  }
}

void Router::announce(RegionId region) {
  const peer::Message news = route_message(route(region));
  for (const RegionId neighbour : region::regions_around(*context_.cluster->city, region, kNeighbourhoodM)) {
    for (const NodeId member : route(neighbour).members)
      context_.send(member, neighbour, news, Delivery::kOrdered);
  }
}

void Router::greet_other_followers(const Route& route) {
  for (const NodeId member : route.members) {
    if (member != context_.self && member != route.leader)
      context_.send(member, route.region, locate_message(context_.lane), Delivery::kFleeting);
  }
}

Instant Router::probe(Instant now) {
  if (unanswered_.empty()) return Instant::max();
  if (now < next_look_) return next_look_;
  next_look_ = region::next_beat(now, region::kViewGap);
  absl::erase_if(unanswered_, [&](RegionId region) { return now - known(region).last_sent > kInterest; });
  for (const RegionId region : unanswered_) {
    const Route best = route(region);
    Known& entry = known(region);
    if (now < entry.next_probe) continue;
    entry.next_probe = now + kProbeGap;
    search(best, entry.unanswered_probes++, now);
  }
  return next_look_;
}

void Router::search(const Route& best, std::uint32_t unanswered_probes, Instant now) {
  // The leader alone at first, since most silences are only mail that needed no answer.
  std::vector<NodeId> asked;
  if (const auto first = likeliest_leader(best)) asked.push_back(*first);
  const auto widen = [&](const std::vector<NodeId>& nodes, DialWindow::Purpose purpose) {
    for (const NodeId node : nodes) {
      if (!contains(asked, node) && dials_.admit(node, purpose, now)) asked.push_back(node);
    }
  };
  if (unanswered_probes > 0 || !best.leader) widen(best.members, DialWindow::Purpose::kMember);
  if (unanswered_probes >= kProbesOfTheMembers)
    widen(context_.cluster->preferred_nodes(best.region), DialWindow::Purpose::kSpare);
  for (const NodeId node : asked)
    context_.send(node, best.region, locate_message(context_.lane), Delivery::kFleeting);
}

}  // namespace harborline::host
