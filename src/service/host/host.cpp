// A Host's regions: following the registers into and out of leadership.
#include "host/host.h"

#include "base/contains.h"
#include "base/error.h"
#include "cluster/revocations.h"
#include "host/remains.h"
#include "host/replica_envelope.h"
#include "region/rhythm.h"
#include "replica/panel.h"

namespace harborline::host {
namespace {

// More saves packets, and risks a network that forgets a quiet path.
constexpr std::uint64_t kSweepsPerGreeting = 10;
// A relayed report waits for three lanes in turn, so they wake more often than frames are cut. Longer saves
// CPU, and adds twice as much to its latency.
constexpr Duration kRelayBeat = region::kFrameGap / 4;
// An overloaded lane may run dry for a moment, having refused too many.
constexpr Duration kOverloadedBeat = 1ms;

std::vector<RegionId> expected_regions(const Context& context) {
  std::vector<RegionId> regions = context.cluster->regions_of(context.self);
  std::erase_if(regions, [&](RegionId region) { return !context.lane.has(region); });
  return regions;
}

// Rounds end on the tenths of the time of day, so that a node's regions share one sync whoever leads them. A
// wrong clock costs only writes. It is a whole number of frame gaps, so that a round adds no wake-up.
Duration round_phase_at(Now now) {
  const Duration ahead = (now.wall.time_since_epoch() - now.mono.time_since_epoch()) % region::kRound;
  return (ahead + region::kRound) / region::kFrameGap * region::kFrameGap % region::kRound;
}

std::map<std::string, std::uint32_t> regions_needing_zone(std::span<const replica::ReplicaStatus> replicas,
                                                          const cluster::Cluster& cluster,
                                                          const Layout& layout) {
  std::map<std::string, std::uint32_t> regions;
  for (const replica::ReplicaStatus& status : replicas) {
    if (!status.has_majority) continue;
    std::vector<NodeId> working = status.route.members;
    std::erase_if(working, [&](NodeId node) { return contains(status.waiting_on, node); });
    for (const std::uint16_t zone : zones_needed(working, status.route.members.size(), layout))
      ++regions[cluster.zones()[zone - 1]];
  }
  return regions;
}

}  // namespace

Host::Host(std::shared_ptr<const cluster::Cluster> cluster, NodeId self, const wire::SecretKey& key,
           Lane lane, std::vector<replica::StoredReplica> disk, Driver& driver, Now now,
           std::shared_ptr<record::SharedRows> rows)
    : context_{std::move(cluster), self, lane, driver},
      layout_(context_.cluster->layout()),
      balancer_(self),
      registers_(self, std::move(disk), expected_regions(context_), *this, now.mono),
      router_(context_, registers_),
      door_(context_, key),
      feed_(context_),
      rows_(context_, feed_, std::move(rows)),
      relay_(context_, registers_, router_, door_),
      vitals_(now.mono) {}

void Host::send(NodeId to, RegionId region, Bytes message) {
  context_.driver.send_message(to, region, replica_envelope(message), Delivery::kOrdered);
}

void Host::write(replica::DiskWrite write) { context_.driver.write(std::move(write)); }

std::uint64_t Host::random() { return context_.driver.random(); }

std::vector<NodeId> Host::preferred_nodes(RegionId region) {
  const cluster::Cluster& cluster = *context_.cluster;
  return balancer_.order(region, cluster.preferred_nodes(region), cluster.members_of(region).size());
}

std::vector<RegionId> Host::regions() {
  std::vector<RegionId> regions;
  for (std::size_t index = context_.lane.index; index < context_.cluster->city->region_count();
       index += context_.lane.count)
    regions.push_back(static_cast<RegionId>(index));
  return regions;
}

bool Host::is_revoked(NodeId node) {
  const cluster::Node* known = context_.cluster->find(node);
  return known != nullptr && known->is_revoked();
}

std::vector<Bytes> Host::remains_of(const replica::LostCopy& copy) {
  return host::remains_of(copy, rows_.rows());
}

bool Host::merge(RegionId region, ByteView remains) {
  Leadership* leadership = leadership_of(region);
  return leadership != nullptr && leadership->merge(remains);
}

// An heir has its predecessor's name.
std::string Host::node_name(NodeId node) {
  const cluster::Node* known = context_.cluster->find(node);
  if (known == nullptr) return Environment::node_name(node);
  return known->is_revoked() ? "the revoked " + known->name : known->name;
}

void Host::note(RegionId region, std::string_view event) {
  context_.driver.log(fmt::format("{}: {}", region_name(region), event));
}

void Host::on_link_lost(NodeId peer, Now now) {
  router_.link_lost(peer);
  registers_.link_lost(peer, now.mono);
  follow_registers(clock_.correct(now));
}

void Host::on_synced(replica::WriteId through, Now now) {
  registers_.synced(through, now.mono);
  follow_registers(clock_.correct(now));
}

void Host::on_read(const replica::DiskRead& read, Changes found, Now now) {
  registers_.on_read(read, std::move(found), now.mono);
  follow_registers(clock_.correct(now));
}

void Host::on_disk_failed(std::string_view cause, Now now) {
  vitals_.disk_failed(cause);
  registers_.disk_failed(cause, now.mono);
  follow_registers(clock_.correct(now));
}

void Host::retire(Now now) {
  registers_.retire(now.mono);
  follow_registers(clock_.correct(now));
}

void Host::on_cluster(std::shared_ptr<const cluster::Cluster> cluster, Now now) {
  // Rival files may give one generation to two maps. An unchanged map is shared.
  const bool new_map_or_model = cluster->map_generation != context_.cluster->map_generation ||
                                cluster->city != context_.cluster->city ||
                                cluster->sensor_model != context_.cluster->sensor_model;
  // Unless the operator found this run alone, an earlier run may have shared its regions with the new node.
  const bool started_from_old_file = std::ranges::any_of(cluster->history, [&](const cluster::Act& act) {
    const bool brings_a_node = act.kind == cluster::kNodeAdded || act.kind == cluster::kNodeRestored;
    return brings_a_node && act.version > context_.cluster->version &&
           !contains(act.sole_members_starts, vitals_.started());
  });
  context_.cluster = std::move(cluster);
  layout_ = context_.cluster->layout();
  fences_ = cluster::fences_in(*context_.cluster);
  door_.follow_cluster();
  rows_.follow_cluster();
  follow_placement(now.mono);
  if (started_from_old_file) registers_.started_from_old_placement(now.mono);
  const float range_m = context_.cluster->longest_range_m();
  for (const auto& [region, leadership] : leaderships_) leadership->region().expect_range(range_m);
  const std::set<VehicleId> erased = cluster::erased_in(*context_.cluster);
  const std::map<VehicleId, WallTime> readmitted = cluster::readmitted_in(*context_.cluster);
  for (const auto& [region, leadership] : leaderships_) {
    leadership->region().set_erased(erased);
    leadership->region().set_readmitted(readmitted);
  }
  // A new epoch starts the region afresh from its committed state, on the new map, model or format.
  for (const auto& [region, leadership] : leaderships_) {
    if (!registers_.leading(region)) continue;
    const bool has_old_alarm =
        registers_.state(region).contains({Table::kLoss}) || leadership->region().dossiers_behind() > 0;
    if (new_map_or_model || (has_old_alarm && has_format_of_rows())) registers_.renew_epoch(region, now.mono);
  }
  follow_registers(clock_.correct(now));
}

void Host::follow_placement(Instant now) { registers_.placement_changed(expected_regions(context_), now); }

Duration Host::beat(Instant now) const {
  if (queue_.is_overloaded()) return kOverloadedBeat;
  return now - relay_.last_used() < region::kRound && !heeds_links(now) ? kRelayBeat : region::kFrameGap;
}

bool Host::heeds_links(Instant now) const {
  return now < alarmed_until_ || leads_a_crowd() || !relay_.crowds(now).empty();
}

bool Host::leads_a_crowd() const {
  return std::ranges::any_of(leaderships_, [](const auto& led) { return led.second->has_crowd(); });
}

Instant Host::work(Now now) {
  now = clock_.correct(now);
  if (now.mono >= registers_.next_deadline()) registers_.tick(now.mono);
  follow_registers(now);
  if (now.mono >= next_sweep_) sweep(now);
  const Pace pace = leads_a_crowd() ? kCrowdedPace : queue_.is_overloaded() ? kOverloadedPace : kUsualPace;
  serve_queue(pace, now);
  // Frames wait a little for the rest of a beat's reports, which would otherwise miss them.
  if (!queue_.empty() && now.mono < frames_wait_until_.value_or(Instant::max())) {
    if (!frames_wait_until_) frames_wait_until_ = now.mono + pace.frames_wait;
    return now.mono;
  }
  frames_wait_until_.reset();

  Instant next = std::min(relay_.work(now.mono), next_sweep_);
  for (const auto& [region, leadership] : leaderships_) {
    if (registers_.leading(region) == leadership->epoch()) next = std::min(next, leadership->work(now));
  }
  follow_registers(now);
  if (!queue_.empty()) next = now.mono;
  return std::min({next, door_.work(now.mono), router_.probe(now.mono), rows_.work(now.mono),
                   registers_.next_deadline()});
}

Leadership* Host::leadership_of(RegionId region) {
  const auto found = leaderships_.find(region);
  return found == leaderships_.end() ? nullptr : found->second.get();
}

void Host::follow_registers(Now now) {
  for (auto changed = registers_.take_changed(); !changed.empty(); changed = registers_.take_changed()) {
    for (const RegionId region : changed) follow_register(region, now);
  }
}

void Host::follow_register(RegionId region, Now now) {
  if (!context_.has_region(region)) return;
  const std::optional<Epoch> epoch = registers_.leading(region);
  if (Leadership* leadership = leadership_of(region)) {
    if (epoch == leadership->epoch()) return leadership->follow_register(now);
    leadership->stop(now);
    leaderships_.erase(region);
  }
  unservable_.erase(region);
  if (epoch) {
    try {
      auto leadership = std::make_unique<Leadership>(services(), region, *epoch, round_phase_at(now),
                                                     bulletins_[region].cost(), now);
      leadership->publish_stored_flags(std::nullopt);
      leaderships_[region] = std::move(leadership);
    } catch (const Error& error) {
      unservable_[region] = error.what();
      return note(region, fmt::format("not served: {}", error.what()));
    }
    ++context_.counters.takeovers;
    if (registers_.latest_restart(region).by_majority == epoch)
      rows_.compare_with(replica::choose_panel(layout_));
    router_.announce(region);
    announce_serving(region, *epoch);
    leaderships_[region]->send_bulletin(now);
    release_kept(region, context_.self, now.mono);
  } else if (const auto route = registers_.route(region);
             route && route->leader && registers_.follows(region, *route->leader)) {
    check_ins_.send(*route->leader, region, true, now);
  }
}

// To the followers, and to the spares that have a link here, as a front does.
void Host::announce_serving(RegionId region, Epoch epoch) {
  std::vector<NodeId> told = router_.route(region).members;
  for (const NodeId spare : context_.cluster->preferred_nodes(region)) {
    if (!contains(told, spare) && context_.driver.has_link(spare)) told.push_back(spare);
  }
  peer::Message serving;
  serving.mutable_serving()->set_epoch(raw(epoch));
  for (const NodeId node : told) {
    if (node != context_.self) context_.send(node, region, serving, Delivery::kOrdered);
  }
}

void Host::on_locate(NodeId from, RegionId region, const peer::Locate& locate, Instant now) {
  const auto route = registers_.route(region);
  if (!route) return;
  peer::Message answer = route_message(*route);
  if (locate.has_asked()) answer.mutable_route()->set_asked(locate.asked());
  if (locate.wants_reach()) giving_way_.offer(*route, serves_in_time(now), now, *answer.mutable_route());
  const Leadership* led = leadership_of(region);
  if (led != nullptr ? !led->takes_reports(now) : registers_.is_stranded(region, now))
    router_.stoppages().tell(*answer.mutable_route(), now);
  context_.send(from, static_cast<RegionId>(locate.lane()), answer, Delivery::kFleeting);
}

void Host::sweep(Now now) {
  next_sweep_ = region::next_beat(now.mono, Balancer::kInterval);
  ++sweeps_;
  door_.sweep(now.mono);
  accesses_.note_recordings(now);
  eraser_.go_on(context_.cluster, now);
  relay_.drop_old(now.mono);
  queue_.sweep(now.mono);
  if (!queue_.is_overloaded()) rows_.compare_with_a_peer();

  Counters& counters = context_.counters;
  counters.replicas_recovering = counters.regions_degraded = counters.dossiers_held =
      counters.second_tier_pairs = 0;
  const std::vector<replica::ReplicaStatus> replicas = registers_.status(now.mono);
  balance(replicas, now.mono);
  has_unfenced_vouch_ = std::ranges::any_of(replicas, [this](const replica::ReplicaStatus& status) {
    return status.vouched_in > Epoch{} && status.vouched_in > fence(status.route.region);
  });
  for (const replica::ReplicaStatus& status : replicas) {
    if (registers_.unrest(status.route.region).backoff(now.mono) > 0s) clock_.excuse_late_bulletins();
    counters.replicas_recovering += status.role == replica::Role::kRecovering ? 1 : 0;
    if (status.role == replica::Role::kFollower &&
        (sweeps_ + raw(status.route.region)) % kSweepsPerGreeting == 0)
      router_.greet_other_followers(status.route);
  }
  counters.regions_backed_off = counters.regions_unserved = 0;
  for (const auto& [id, leadership] : leaderships_) {
    leadership->send_bulletin(now, balancer_.load_to_shed(id));
    if (registers_.leading(id) == leadership->epoch()) leadership->share_parked_rows();
    counters.regions_backed_off += registers_.unrest(id).backoff(now.mono) > 0s ? 1 : 0;
    const region::Region& region = leadership->region();
    counters.regions_degraded += region.has_majority(now.mono) ? 0 : 1;
    counters.regions_unserved += leadership->serves_nobody(now.mono) ? 1 : 0;
    counters.dossiers_held += region.holdings().all().size();
    counters.second_tier_pairs += region.load().second_tier;
  }
  counters.regions_led = leaderships_.size();
  counters.regions_needing_zone = regions_needing_zone(replicas, *context_.cluster, layout_);
  counters.clock_offset = clock_.offset();
  counters.regions_rolled_back = rollbacks(now.wall).size();
  vitals_.count(counters.regions, now.mono);
}

}  // namespace harborline::host
