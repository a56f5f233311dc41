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
// With no word from any replica after this many, the region may be on nodes that the cluster file no longer
// prefers. The rest are then asked in turn, this many at each probe. More find it sooner, and cost more when
// it is only down.
constexpr std::uint32_t kProbesOfThePreferred = 5;
constexpr std::size_t kStrangersAProbe = 2;
constexpr Duration kRememberReplicaFor = 2s;
// Nobody is asked after a region to which nothing has been sent for this long.
constexpr Duration kInterest = 1s;
// Between round trips to a leader. Shorter finds a slow link and its repair sooner, and sends more.
constexpr Duration kTripGap = 700ms;
constexpr Duration kNamedWithin = 3 * kTripGap;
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
  look_for(region, now);
}

void Router::post(RegionId region, const peer::Message& mail, Delivery delivery, Instant now,
                  bool is_stream) {
  const Route best = route(region);
  const auto to = next_hop(best, now);
  if (!to) return;
  context_.send(*to, region, mail, delivery);
  look_for(region, now);
  if (best.leader && best.leader != context_.self && now >= known(region).next_trip &&
      (is_stream || to != best.leader || lines_.is_in_doubt(*to)))
    time_lines(best, now);
}

// A member passes mail on to its leader. One that still names a leader which this node can't reach has a link
// to it, or will soon have another leader.
std::optional<NodeId> Router::next_hop(const Route& best, Instant now) {
  const auto direct = best.leader ? lines_.trip(*best.leader, now) : std::nullopt;
  if (direct <= kTooSlowTrip) return likeliest_leader(best);
  const auto& named_by = known(best.region).named_by;
  for (const NodeId member : best.members) {
    const auto named = named_by.find(member);
    if (named != named_by.end() && now - named->second < kNamedWithin &&
        is_much_quicker(lines_.trip(member, now).value_or(kTooSlowTrip), *direct))
      return member;
  }
  return best.leader;
}

void Router::time_lines(const Route& best, Instant now) {
  known(best.region).next_trip = now + kTripGap;
  const bool is_poor = lines_.trip(*best.leader, now) > kTooSlowTrip;
  for (const NodeId member : best.members) {
    if (member == best.leader ||
        (is_poor && member != context_.self && dials_.admit(member, DialWindow::Purpose::kMember, now)))
      lines_.ask(member, best.region, now);
  }
}

void Router::look_for(RegionId region, Instant now) {
  Known& entry = known(region);
  entry.last_sent = now;
  if (unanswered_.insert(region).second)
    entry.next_probe = entry.unanswered_probes > 0 ? now : now + kPatience;
}

bool Router::may_send_unhurried(RegionId region, DialWindow::Purpose purpose, Instant now) {
  const auto to = next_hop(route(region), now);
  return to && dials_.admit(*to, purpose, now);
}

void Router::answered(Known& entry) {
  entry.unanswered_probes = 0;
  unanswered_.erase(entry.route.region);
}

void Router::heard(RegionId region, Epoch epoch, NodeId leader) {
  Known& entry = known(region);
  if (epoch < entry.route.epoch) return;
  entry.route.epoch = epoch;
  if (std::exchange(entry.route.leader, leader) != leader) entry.named_by.clear();
  answered(entry);
}

void Router::learn(NodeId from, const Route& route, Instant now) {
  if (!context_.has_region(route.region)) return;
  Known& entry = known(route.region);
  if (!route.members.empty() && route.epoch >= entry.route.epoch) entry.replica_heard = now;
  if (!route.leader || route.epoch < entry.route.epoch) return;
  if (route.leader != entry.route.leader) entry.named_by.clear();
  if (route.leader != from && from != context_.self) entry.named_by[from] = now;
  entry.route = without_standbys(route);
  if (route.leader == from) answered(entry);
}

void Router::link_lost(NodeId peer) {
  lines_.link_lost(peer);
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
    entry.next_probe = now + (next_hop(best, now) == likeliest_leader(best) ? kProbeGap : kTripGap);
    search(best, entry.unanswered_probes++, now);
  }
  return next_look_;
}

void Router::search(const Route& best, std::uint32_t unanswered_probes, Instant now) {
  // The leader alone at first, since most silences are only mail that needed no answer.
  std::vector<NodeId> asked;
  if (const auto first = likeliest_leader(best)) asked.push_back(*first);
  // A member that has a leader names it, so no other is worth a dial.
  const bool may_dial = unanswered_probes > 0 && !stoppages_.has_leader(best.region, now);
  const auto widen = [&](const std::vector<NodeId>& nodes, DialWindow::Purpose purpose) {
    for (const NodeId node : nodes) {
      if (contains(asked, node)) continue;
      if (may_dial ? dials_.admit(node, purpose, now) : context_.driver.has_link(node)) asked.push_back(node);
    }
  };
  if (unanswered_probes > 0 || !best.leader) widen(best.members, DialWindow::Purpose::kMember);
  if (unanswered_probes >= kProbesOfTheMembers)
    widen(context_.cluster->preferred_nodes(best.region), DialWindow::Purpose::kSpare);
  Known& entry = known(best.region);
  if (unanswered_probes >= kProbesOfThePreferred && now - entry.replica_heard > kRememberReplicaFor)
    ask_strangers(entry, asked, now);
  for (const NodeId node : asked) {
    if (contains(best.members, node) || node == best.leader) {
      lines_.ask(node, best.region, now);
    } else {
      context_.send(node, best.region, locate_message(context_.lane), Delivery::kFleeting);
    }
  }
}

// A region stays where it is until its preferred nodes run, so the longest listed come first. A node that has
// a link costs no dial, and is asked without waiting for those that do.
void Router::ask_strangers(Known& entry, std::vector<NodeId>& asked, Instant now) {
  const std::vector<cluster::Node>& nodes = context_.cluster->nodes;
  for (const bool linked : {true, false}) {
    std::size_t& next = linked ? entry.next_linked : entry.next_unlinked;
    for (std::size_t passed = 0, added = 0; passed < nodes.size() && added < kStrangersAProbe;
         ++passed, ++next) {
      const cluster::Node& node = nodes[next % nodes.size()];
      if (node.is_revoked() || context_.driver.has_link(node.id) != linked || contains(asked, node.id))
        continue;
      if (!dials_.admit(node.id, DialWindow::Purpose::kSpare, now)) break;
      asked.push_back(node.id);
      ++added;
    }
  }
}

}  // namespace harborline::host
