#include "host/relay.h"

#include "base/contains.h"
#include "region/rhythm.h"
#include "replica/timing.h"

namespace harborline::host {
namespace {

// Two reports from each vehicle of a crowded district, at about 3 KB each.
constexpr std::size_t kMostKept = 2048;
// So many copies go to a leader that has yet to answer any. Fewer spare a slow one more, and are slower to
// serve a crowd whose datagrams don't reach it.
constexpr std::ptrdiff_t kCopiesOnTrust = 48;
// A report that has waited this long at a front shows a leader that is behind, or gone if it has sent nothing
// either. Less finds a dead one sooner, and deposes more that only stalled.
constexpr Duration kOverdue = 30ms;
// A little under a frame gap, so that a front keeps step with its leader's frames.
constexpr Duration kLeastBatchGap = 8ms;
// Keeps a front's link to each follower open, and the network's path warm, for the takeover.
constexpr Duration kGreetEvery = 1s;
// A front tells of what it sheds for this long after it last heard the leader, since it may itself have
// stalled.
constexpr Duration kLongestStall = 8s;

}  // namespace

void Relay::pass_on(PendingReport report, Instant now) {
  ++context_.counters.relayed;
  drop_old(now);
  const RegionId region = report.region;
  if (fronts_for(region, now)) return pass_on_as_front(std::move(report), now);
  if (const auto seat = context_.lane.has(region) ? registers_.route(region) : std::nullopt)
    return pass_on_as_member(std::move(report), *seat, now);
  router_.send(region, report_message(report, false, std::nullopt, now), Delivery::kFleeting, now);
}

void Relay::pass_on_as_member(PendingReport report, const Route& seat, Instant now) {
  const RegionId region = report.region;
  // A replica with no leader of its own, one that is recovering say, may still have heard of one.
  std::optional<NodeId> leader = seat.leader ? seat.leader : router_.route(region).leader;
  if (leader == context_.self) leader.reset();
  if (leader && report.caller.from_front)
    return context_.send(report.caller.path.node, region, route_message(router_.route(region)),
                         Delivery::kFleeting);
  const bool is_a_burden =
      report.request.resent && (copies_pile_up(region) || registers_.unrest(region).is_acute(now));
  const bool sends = leader && !is_a_burden;
  if (sends)
    context_.send(*leader, region, report_message(report, false, std::nullopt, now), Delivery::kFleeting);
  if (report.request.region == region) registers_.suspect_leader(region, now);
  keep({std::move(report), leader, sends});
}

void Relay::pass_on_as_front(PendingReport report, Instant now) {
  const RegionId region = report.region;
  const Front& front = fronts_.at(region);
  // The vehicle's own front has the original, and waits for the same leader. A reserve has no originals to
  // tell that by.
  if (report.request.resent && front.both_manned &&
      (front.in_reserve ? copies_pile_up(region)
                        : now - oldest_original(region, now).value_or(now) > kOverdue))
    return;
  keep({std::move(report), router_.route(region).leader, false});
}

Instant Relay::work(Instant now) {
  Instant next = Instant::max();
  for (auto& [region, front] : fronts_) {
    next = std::min(next, tell_of_shed(region, front, now));
    if (fronts_for(region, now))
      next = std::min({next, forward(region, front, now), watch_leader(region, front, now)});
  }
  return next;
}

void Relay::note_shed(RegionId region) {
  if (const auto front = fronts_.find(region); front != fronts_.end()) front->second.has_shed = true;
}

Instant Relay::tell_of_shed(RegionId region, Front& front, Instant now) {
  if (!front.has_shed) return Instant::max();
  if (now < front.told_of_shed + kOverdue) return front.told_of_shed + kOverdue;
  front.has_shed = false;
  front.told_of_shed = now;
  peer::Message message;
  message.mutable_shed();
  if (now - front.heard < kLongestStall) router_.send(region, message, Delivery::kOrdered, now);
  return Instant::max();
}

// Each exchange wakes the leader's machine, which costs as much as fusing several reports. So a batch follows
// the answers to the last, and a slow leader gets fewer and larger ones.
Instant Relay::forward(RegionId region, Front& front, Instant now) {
  const auto is_unsent = [region](const Kept& kept) { return kept.report.region == region && !kept.sent; };
  const std::ptrdiff_t unsent = std::ranges::count_if(kept_, is_unsent);
  if (unsent == 0) return Instant::max();
  const Instant due = front.forwarded + (front.answers_awaited > 0 ? kOverdue : kLeastBatchGap);
  if (now < due) return due;
  front.forwarded = now;
  front.answers_awaited = (unsent + 1) / 2;
  for (Kept& kept : kept_) {
    if (!is_unsent(kept)) continue;
    const auto& acknowledged = kept.report.request.acknowledged;
    const auto held = acknowledged ? door_.latest_frame(acknowledged->segment) : std::nullopt;
    router_.send(region, report_message(kept.report, kept.report.caller.hops == 0, held, now),
                 Delivery::kFleeting, now);
    kept.sent = true;
  }
  return Instant::max();
}

// The probes that an alarm draws are a load on a leader that is only slow, so alarms are few.
Instant Relay::watch_leader(RegionId region, Front& front, Instant now) {
  const auto oldest = oldest_original(region, now);
  if (!oldest || front.in_reserve) return Instant::max();
  const Instant due = std::max({*oldest, front.heard, front.alarmed}) + kOverdue;
  if (now < due) return due;
  front.alarmed = now;
  peer::Message alarm;
  alarm.mutable_unanswered();
  tell_followers(router_.route(region), alarm);
  return now + kOverdue;
}

void Relay::on_answers(const peer::Answers& answers, Instant now) {
  if (!door_.pass_on(answers, now)) return;
  for (const peer::Answers::Recipient& to : answers.recipients()) {
    const auto answered = std::ranges::find_if(kept_, [&](const Kept& kept) {
      const wire::Request& request = kept.report.request;
      return raw(request.sender.vehicle) == to.vehicle() && request.sequence == to.sequence();
    });
    if (answered == kept_.end()) continue;
    if (answered_.size() == kMostKept) answered_.pop_front();
    answered_.push_back({answered->report.region, now});
    kept_.erase(answered);
  }
  if (!answers.has_shared()) return;
  if (const auto front = fronts_.find(static_cast<RegionId>(answers.shared().region()));
      front != fronts_.end()) {
    front->second.heard = now;
    front->second.answers_awaited -= answers.recipients_size();
  }
}

void Relay::keep(Kept kept) {
  last_used_ = std::max(last_used_, kept.report.caller.arrived);
  if (kept_.size() == kMostKept) drop_oldest();
  kept_.push_back(std::move(kept));
}

std::vector<PendingReport> Relay::take_unsent(RegionId region, NodeId leader, Instant now) {
  drop_old(now);
  const auto first = std::stable_partition(kept_.begin(), kept_.end(), [&](const Kept& kept) {
    return kept.report.region != region || kept.leader == leader;
  });
  std::vector<PendingReport> unsent;
  for (auto kept = first; kept != kept_.end(); ++kept) unsent.push_back(std::move(kept->report));
  kept_.erase(first, kept_.end());
  if (const auto front = fronts_.find(region); front != fronts_.end() && !unsent.empty())
    front->second.forwarded = {};
  return unsent;
}

void Relay::drop_old(Instant now) {
  while (!kept_.empty() && now - kept_.front().report.caller.arrived > kDeadline) drop_oldest();
  while (!answered_.empty() && now - answered_.front().at > region::kRound) answered_.pop_front();
}

void Relay::drop_oldest() {
  if (const Kept& oldest = kept_.front(); !oldest.sent && !oldest.report.request.resent)
    note_shed(oldest.report.region);
  kept_.pop_front();
}

// How many are on their way grows with the crowd, however well its leader keeps up. So the bound is what the
// leader has shown that it can answer in a round, which falls to nothing when it is gone.
bool Relay::copies_pile_up(RegionId region) const {
  const std::ptrdiff_t unanswered = std::ranges::count_if(kept_, [&](const Kept& kept) {
    return kept.report.region == region && kept.report.request.resent && kept.sent;
  });
  return unanswered >= kCopiesOnTrust + std::ranges::count(answered_, region, &Answered::region);
}

std::optional<Instant> Relay::oldest_original(RegionId region, Instant now) const {
  const auto oldest = std::ranges::find_if(kept_, [&](const Kept& kept) {
    const PendingReport& report = kept.report;
    return report.region == region && !report.request.resent && now - report.caller.arrived <= kDeadline;
  });
  return oldest == kept_.end() ? std::nullopt : std::optional(oldest->report.caller.arrived);
}

void Relay::on_recruit(NodeId leader, const peer::Recruit& recruit, Instant now) {
  const Route route = route_in(recruit.route());
  router_.learn(leader, route, now);
  if (router_.route(route.region).leader != leader) return;
  Front& front = fronts_[route.region];
  front.heard = now;
  front.both_manned = recruit.fronts_size() == 2;
  front.in_reserve = !contains(recruit.fronts(), raw(context_.self));
  if (now < front.next_greeting) return;
  front.next_greeting = now + kGreetEvery;
  tell_followers(route, locate_message(context_.lane));
}

// Once its leader has been silent for long it relays as any spare does. One that has just been given a seat
// is a follower like any other.
bool Relay::fronts_for(RegionId region, Instant now) const {
  const auto front = fronts_.find(region);
  return front != fronts_.end() && now - front->second.heard < replica::kStranded && !is_member(region);
}

std::vector<RegionId> Relay::crowds(Instant now) const {
  std::vector<RegionId> regions;
  for (const auto& [region, front] : fronts_) {
    if (!front.in_reserve && fronts_for(region, now)) regions.push_back(region);
  }
  return regions;
}

bool Relay::is_member(RegionId region) const {
  const auto seat = registers_.route(region);
  return seat && contains(without_standbys(*seat).members, context_.self);
}

// The standbys too, since a takeover needs one of them.
void Relay::tell_followers(const Route& route, const peer::Message& message) {
  std::vector<NodeId> members = context_.cluster->members_of(route.region);
  for (const NodeId member : route.members) {
    if (!contains(members, member)) members.push_back(member);
  }
  for (const NodeId member : members) {
    if (member != route.leader) context_.send(member, route.region, message, Delivery::kFleeting);
  }
}

}  // namespace harborline::host
