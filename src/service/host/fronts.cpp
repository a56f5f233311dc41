#include "host/fronts.h"

#include "base/contains.h"
#include "replica/timing.h"

namespace harborline::host {
namespace {

// A report that has waited this long shows a leader that is behind, or gone if it has sent nothing either.
// Less finds a dead one sooner, and deposes more that only stalled.
constexpr Duration kOverdue = 30ms;
// Keeps a link to each follower open, and the network's path warm, for the takeover.
constexpr Duration kGreetEvery = 1s;

}  // namespace

void Fronts::on_recruit(NodeId leader, const Recruit& recruit, Instant now) {
  const RegionId region = recruit.route.region;
  router_.learn(leader, recruit.route);
  if (router_.route(region).leader != leader) return;
  Post& post = posts_[region];
  post.heard = now;
  post.both_manned = recruit.fronts[0] && recruit.fronts[1];
  post.in_reserve = !contains(recruit.fronts, context_.self);
  if (now < post.next_greeting) return;
  post.next_greeting = now + kGreetEvery;
  tell_followers(recruit.route, Locate{context_.lane.address()});
}

void Fronts::on_frame(const SharedFrame& shared, Instant now) {
  if (!door_.pass_on(shared, now)) return;
  for (const SharedFrame::Recipient& to : shared.recipients) relays_.settle(to.vehicle, to.sequence);
  if (const auto post = posts_.find(shared.region); post != posts_.end()) post->second.heard = now;
}

// After that it relays as any spare does, to every member, since one may be standing in.
bool Fronts::fronts_for(RegionId region, Instant now) const {
  const auto post = posts_.find(region);
  return post != posts_.end() && now - post->second.heard < replica::kStranded;
}

void Fronts::relay(const wire::Request& request, RegionId region, const Caller& caller, Instant now) {
  Post& post = posts_.at(region);
  const Route route = router_.route(region);
  const bool behind = relays_.longest_wait(region, now) > kOverdue;
  if (behind && now - post.heard > kOverdue && now >= post.next_alarm) {
    post.next_alarm = now + replica::kProbeInterval;
    tell_followers(route, Unanswered{});
  }
  // The vehicle's own front has the original, and waits for the same leader. A reserve has no originals to
  // tell that by.
  if (request.resent && post.both_manned && (post.in_reserve ? relays_.copies_pile_up(region, now) : behind))
    return;
  router_.send(region, door_.relayed_form(request, caller, route.leader, now), Delivery::kFleeting, now);
  relays_.keep({request, region, caller, route.leader, true}, now);
}

// One of an older release won't tell a front that it has taken over, so it is asked who leads.
void Fronts::tell_followers(const Route& route, const PeerMessage& message) {
  for (const NodeId member : route.members) {
    if (member == route.leader) continue;
    const bool reads_it = context_.driver.dialect_of(member) >= Dialect::kPacked;
    context_.send(member, route.region, reads_it ? message : Locate{context_.lane.address()},
                  Delivery::kFleeting);
  }
}

}  // namespace harborline::host
