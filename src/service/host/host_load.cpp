// Spreading a Host's work: over its machine's cores, and over the other nodes.
#include "base/contains.h"
#include "host/host.h"

namespace harborline::host {
namespace {

// A lane's other work, such as datagrams and links, is laid on its regions up to this many times their own.
constexpr float kMostOverhead = 1.5F;
// A lane that neither has this load nor could inherit it does not ask what is idle.
constexpr float kLight = 0.25F;
// Of a core, for a clerk. The lane waits for its clerks, so one that waits for a core is worse than none.
constexpr float kIdleEnough = 0.7F;
// A lane that lacks more than this share delays a flag by more than a handover would.
constexpr float kSlightShortfall = 0.05F;

}  // namespace

// The regions' engines work side by side, so a lane that is behind borrows the cores that are idle.
void Host::conclude_deferred() {
  struct Part {
    Leadership* leadership;
    std::size_t desk;
    Duration took;
  };
  std::vector<Part> parts;
  for (Leadership* leadership : deferring_) {
    region::Panel& panel = leadership->region().panel();
    for (std::size_t desk = 0; desk < panel.size(); ++desk) {
      if (panel.has_chores(desk)) parts.push_back({leadership, desk, {}});
    }
  }
  Driver& driver = context_.driver;
  driver.side_by_side(parts.size(), [&](std::size_t index) {
    Part& part = parts[index];
    const Duration began = driver.stopwatch();
    part.leadership->region().panel().catch_up(part.desk);
    part.took = driver.stopwatch() - began;
  });
  for (const Part& part : parts) part.leadership->meter().charge(part.took);
  for (Leadership* leadership : std::exchange(deferring_, {})) {
    const Meter::Running running(leadership->meter(), driver);
    leadership->region().conclude();
  }
}

// A stopwatch runs on while a thread waits for a core, so it only shares out the processor time. Returns the
// load that is laid on no region.
float Host::read_meters(Instant now) {
  Duration charged{1};
  for (const auto& [id, leadership] : leaderships_) charged += leadership->meter().charged();
  const Duration so_far = context_.driver.processor_time();
  const Duration used = so_far - std::exchange(processor_time_, so_far);
  shortfall_.read(context_.counters.regions,
                  static_cast<float>(seconds(used) / seconds(Balancer::kInterval)));
  const auto scale = static_cast<float>(seconds(used) / seconds(charged));
  const bool has_crowd =
      std::ranges::any_of(bulletins_, [](const auto& each) { return each.second.cost() > kLight; });
  if (has_crowd) context_.driver.expect_crowd();
  const bool may_need_cores = has_crowd || scale * seconds(charged) > kLight;
  const float idle = may_need_cores ? context_.driver.idle_cores() : 0;
  context_.spare_cores = static_cast<std::size_t>(idle + 1 - kIdleEnough);
  std::size_t spare = context_.spare_cores;
  context_.counters.clerks = 0;
  for (const auto& [id, leadership] : leaderships_) {
    leadership->meter().read(std::min(scale, kMostOverhead) * (1 + shortfall_.share()), now);
    region::Panel& panel = leadership->region().panel();
    const std::size_t engines =
        std::min({leadership->meter().engines(), panel.size() + spare, region::Panel::kMostEngines});
    if (engines != panel.size()) {
      spare = spare + panel.size() - engines;
      note(id, fmt::format("costs {:.2f} cores, and is judged on {}", leadership->meter().cost(), engines));
      panel.resize(engines, now);
    }
    context_.counters.clerks += panel.size() - 1;
  }
  return std::max(scale - kMostOverhead, 0.0F) *
         static_cast<float>(seconds(charged) / seconds(Balancer::kInterval));
}

void Host::balance(std::span<const replica::ReplicaStatus> replicas, Instant now) {
  const float other_load = read_meters(now);
  const bool keeps_up = shortfall_.share() < kSlightShortfall;
  std::vector<Balancer::Seat> seats;
  const std::vector<RegionId> fronted = relay_.crowds(now);
  seats.reserve(fronted.size() + replicas.size());
  for (const RegionId region : fronted) seats.push_back({.region = region, .serves_crowd = true});
  for (const replica::ReplicaStatus& status : replicas) {
    const RegionId region = status.route.region;
    if (!context_.has_region(region) || contains(fronted, region)) continue;
    const Leadership* led = leadership_of(region);
    peer::Bulletin& bulletin = bulletins_[region];
    // It is also what this lane remembers of a region, once it has handed it over.
    if (led != nullptr) bulletin.set_cost(led->cost());
    const bool is_heir = contains(without_standbys(status.route).members, context_.self);
    const std::size_t rank = replica::rank_of(context_.self, context_.cluster->preferred_nodes(region));
    const bool may_bid = led == nullptr && status.route.leader && !bulletin.has_crowd() &&
                         rank < context_.cluster->members_of(region).size();
    const NodeId leader = status.route.leader.value_or(context_.self);
    std::vector<NodeId> heirs = preferred_nodes(region);
    std::erase_if(heirs, [&](NodeId node) { return node == leader || layout_.fail_together(node, leader); });
    seats.push_back({.region = region,
                     .cost = bulletin.cost(),
                     .leads = led != nullptr,
                     .is_home = rank == 0,
                     .serves_crowd = led != nullptr ? led->has_crowd() : is_heir && bulletin.has_crowd(),
                     .leader = leader,
                     .leaders_load = may_bid ? Balancer::Load{bulletin.load_to_shed(), bulletin.large_load()}
                                             : Balancer::Load{},
                     .leaders_zone = layout_.zone_of(leader),
                     .is_first_heir = !heirs.empty() && heirs.front() == context_.self,
                     .is_unfit = giving_way_.is_resting(now),
                     .has_suspect = led != nullptr && keeps_up && led->has_suspect(now)});
    bulletin.clear_load_to_shed();
  }
  const Balancer::Decision decision = balancer_.decide(std::move(seats), other_load);
  context_.counters.load = balancer_.load();
  for (const RegionId region : decision.declined) decline(region);
  for (const Balancer::Bid& bid : decision.bids) {
    peer::Message message;
    message.mutable_bid()->set_load(bid.load.all);
    message.mutable_bid()->set_large_load(bid.load.large);
    context_.send(bid.leader, bid.region, message, Delivery::kFleeting);
  }
  review_lines(replicas, now);
  if (balancer_.refresh(now)) follow_placement(now);
}

bool Host::serves_in_time(Instant now) const {
  return std::ranges::any_of(leaderships_,
                             [now](const auto& led) { return led.second->punctuality().is_in_time(now); });
}

void Host::review_lines(std::span<const replica::ReplicaStatus> replicas, Instant now) {
  std::size_t late_groups = 0;
  for (const auto& [id, led] : leaderships_)
    late_groups += led->punctuality().is_late(now) ? led->punctuality().late_groups() : 0;
  const bool all_late = late_groups >= Punctuality::kSeveralGroups && !serves_in_time(now);
  for (const replica::ReplicaStatus& status : replicas) {
    const RegionId region = status.route.region;
    if (!context_.has_region(region)) continue;
    GivingWay::Symptoms symptoms;
    if (const Leadership* led = leadership_of(region); led != nullptr && registers_.leading(region)) {
      const bool is_late = led->punctuality().is_late(now);
      symptoms = {led->has_slow_members(now), is_late, is_late && all_late};
    }
    const auto heir = giving_way_.review(status.route, symptoms, now);
    if (!heir) continue;
    if (!balancer_.is_giving_way(region))
      note(region,
           fmt::format("goes to {}, since this node's network is too slow to serve it", node_name(*heir)));
    balancer_.give_way(region, *heir);
    decline(region);
  }
}

void Host::decline(RegionId region) {
  peer::Message declined;
  declined.mutable_declined()->set_load(balancer_.load_with(region));
  for (const NodeId member : context_.cluster->members_of(region))
    context_.send(member, region, declined, Delivery::kFleeting);
}

void Host::on_bid(NodeId bidder, RegionId region, const peer::Bid& bid, Instant now) {
  const float load = balancer_.load();
  if (!leaderships_.contains(region) || !balancer_.grant(region, bidder, {bid.load(), bid.large_load()}))
    return;
  note(region, fmt::format("goes to {}, since its lane here needs {:.2f} cores", node_name(bidder), load));
  decline(region);
  follow_placement(now);
}

}  // namespace harborline::host
