#include "tests/host/busy_node.h"

#include <thread>

#include "model/unbound.h"
#include "region/keys.h"
#include "tests/cluster/sample.h"

namespace harborline::host {
namespace {

constexpr Duration kTick = 1ms;
constexpr Duration kReportCost = Duration{100ms} / BusyNode::kCapacity;
// About the share that a real node spends on reading a datagram.
constexpr Duration kDatagramCost = kReportCost / 100;
constexpr float kPartyGapM = 120;
constexpr float kSegmentM = 5 * kPartyGapM;
constexpr int kSegmentsOfARoad = 32;
constexpr float kRoadM = kSegmentsOfARoad * kSegmentM;
constexpr float kRoadGapM = 1000;
constexpr std::array<Vec2, BusyNode::kParty> kPlaces{{{-15, -6}, {15, -6}, {-15, 8}, {15, 8}, {0, -20}}};
constexpr Vec2 kPhantom{-8, -14};
constexpr wire::SecretKey kGatewaysKey{{0, 0, 0, 1}};

Endpoint endpoint_of(std::uint16_t port) {
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF, 192, 0, 2, 1}, port};
}

std::shared_ptr<const cluster::Cluster> cluster_of_parallel_roads() {
  auto cluster = std::make_shared<cluster::Cluster>(cluster::sample_cluster(1));
  CityPlan plan{.origin = {53.54, 9.97}, .region_count = BusyNode::kRegions};
  for (std::size_t road = 0; road < BusyNode::kRegions; ++road) {
    const float north_m = kRoadGapM * static_cast<float>(road);
    for (int segment = 0; segment < kSegmentsOfARoad; ++segment) {
      const float east_m = kSegmentM * static_cast<float>(segment) - kRoadM / 2;
      plan.segments.push_back({fmt::format("road-{}", plan.segments.size()),
                               {{east_m, north_m}, {east_m + kSegmentM, north_m}},
                               static_cast<RegionId>(road)});
    }
  }
  cluster->city = std::make_shared<const City>(std::move(plan));
  cluster->nodes[0].endpoint = endpoint_of(UINT16_MAX);
  cluster->gateways[kGatewaysKey.public_key()] = {"city"};
  cluster->place_regions();
  return cluster;
}

std::vector<replica::StoredReplica> first_disk() {
  std::vector<replica::StoredReplica> disk;
  disk.reserve(BusyNode::kRegions);
  for (std::size_t region = 0; region < BusyNode::kRegions; ++region)
    disk.push_back(replica::genesis(static_cast<RegionId>(region), {NodeId{0}}));
  return disk;
}

wire::Credentials credentials_of(std::uint16_t index, bool is_bound, const cluster::Cluster& cluster) {
  if (!is_bound)
    return {kGatewaysKey,
            {{unbound_id(index)}, kGatewaysKey.public_key(), {}, true},
            {cluster.nodes[0].contact()}};
  const wire::SecretKey key{{2, static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(index >> 8)}};
  return wire::make_credentials(cluster::sample_authority(), {VehicleId{index}, GroupId{index + 1U}}, key,
                                {cluster.nodes[0].contact()});
}

}  // namespace

BusyNode::Car::Car(BusyNode& its_node, std::uint16_t number, RegionId its_region, Vec2 its_truck,
                   bool is_bound)
    : node(its_node),
      index(number),
      region(its_region),
      truck(its_truck),
      core(credentials_of(number, is_bound, *node.cluster_), *this),
      next_report(node.now() + Duration{node.random() % interval.count()}) {}

void BusyNode::Car::send(const Endpoint& /*to*/, ByteView datagram) {
  node.socket_.push_back({index, {datagram.begin(), datagram.end()}, node.now()});
}

void BusyNode::Car::deliver(const client::Delivered& scene) {
  last_served = node.now();
  ++(scene.held->frame.head.truncated ? truncated : whole);
}

void BusyNode::Car::settle(const DeliveryRecord& record) {
  if (!record.latency || record.stale || record.degraded) return;
  ++fresh;
  longest_gap = std::max(longest_gap, node.now() - std::exchange(last_fresh, node.now()));
}

BusyNode::BusyNode(std::size_t cores)
    : cores_(cores),
      cluster_(cluster_of_parallel_roads()),
      host_(cluster_, NodeId{0}, cluster::sample_key(0), {}, first_disk(), *this, now_) {
  run(1s);
  host_.on_request({}, "admin", {1, Subscribe{.scenes = false}}, now_);
}

void BusyNode::add_parties(RegionId region, std::size_t count, bool are_bound) {
  for (; count > 0; --count) {
    const auto place = static_cast<float>(parties_.at(raw(region))++);
    const Vec2 truck{(place + 0.5F) * kPartyGapM - kRoadM / 2, kRoadGapM * static_cast<float>(raw(region))};
    for (std::size_t member = 0; member < kParty; ++member)
      cars.emplace_back(*this, cars.size(), region, truck, are_bound);
  }
}

Report BusyNode::report_of(const Car& car) const {
  const Vec2 own = kPlaces.at(car.index % kParty);
  Report report{.measured = now_.wall,
                .position = cluster_->city->plane().to_lat_lon(car.truck + own),
                .heading_deg = 90};
  const auto list = [&](ObjectClass kind, Vec2 place) {
    report.objects.push_back({.kind = kind, .offset = place - own, .velocity = Vec2{}, .heading_deg = 90});
  };
  for (const Vec2 other : kPlaces) {
    if (other != own) list(ObjectClass::kCar, other);
  }
  if (car.lie != Lie::kHides) list(ObjectClass::kTruck, {});
  if (car.lie == Lie::kInvents) list(ObjectClass::kPedestrian, kPhantom);
  return report;
}

void BusyNode::send_datagrams(const Endpoint& to, ByteView datagrams) {
  wire::for_each_datagram(datagrams, [&](ByteView one) {
    answers_.push_back({to.port, {one.begin(), one.end()}});
  });
}

void BusyNode::send_message(NodeId /*to*/, RegionId region, ByteView message, Delivery /*delivery*/) {
  own_mail_.emplace_back(region, Bytes(message.begin(), message.end()));
}

void BusyNode::send_reply(SessionId /*session*/, ByteView reply, Delivery /*delivery*/) {
  const OperatorReply parsed = parse_reply(reply).value();
  if (const auto* flag = std::get_if<FlagRecord>(std::get_if<Record>(&parsed.body))) {
    std::optional<Instant>& flagged = cars.at(raw(flag->vehicle)).flagged;
    flagged = flagged.value_or(now());
  }
}

void BusyNode::write(replica::DiskWrite write) {
  unsynced_ = write.id;
  if (!write.changes) return;
  for (const auto& [key, value] : *write.changes)
    bytes_saved += value && key == region::kTracksKey ? value->size() : 0;
}

void BusyNode::side_by_side(std::size_t count, absl::FunctionRef<void(std::size_t)> part) {
  cores_used_ = std::clamp(count, cores_used_, cores_);
  if (!uses_threads) return Driver::side_by_side(count, part);
  std::vector<std::jthread> threads(count);
  for (std::size_t index = 0; index < count; ++index) threads[index] = std::jthread(part, index);
}

Duration BusyNode::processor_time() const {
  return static_cast<std::int64_t>(counters().regions.reports) * kReportCost;
}

void BusyNode::pass(Duration span) {
  for (const Instant end = now() + span; now() < end;) {
    const Duration step = std::min(kTick, end - now());
    now_ = {now_.mono + step, now_.wall + step};
    for (Car& car : cars) {
      if (now() >= car.core.next_deadline()) car.core.tick(now());
      if (now() < car.next_report) continue;
      car.next_report += car.interval;
      if (!car.silent) car.core.submit(report_of(car), now(), now_);
    }
  }
}

void BusyNode::take_input() {
  const auto count = static_cast<int>(socket_.size());
  for (const Datagram& datagram : std::exchange(socket_, {}))
    host_.on_datagram(endpoint_of(datagram.car), datagram.bytes, now() - datagram.sent, now_);
  pass(count * kDatagramCost);
  for (const auto& [region, message] : std::exchange(own_mail_, {}))
    host_.on_message(NodeId{0}, region, message, now_);
  while (unsynced_) host_.on_synced(*std::exchange(unsynced_, std::nullopt), now_);
}

Duration BusyNode::with_upkeep(Duration work) const {
  if (upkeep == 0) return work;
  const auto served =
      std::ranges::count_if(cars, [this](const Car& car) { return now() - car.last_served < 3s; });
  return from_seconds(seconds(work) / std::max(1 - upkeep * static_cast<double>(served), 0.1));
}

void BusyNode::run(Duration span) {
  for (const Instant end = now() + span; now() < end;) {
    take_input();
    const Duration before = processor_time();
    host_.work(now_);
    pass(std::max(with_upkeep(processor_time() - before) / static_cast<int>(std::exchange(cores_used_, 1)),
                  kTick / 2));
    for (const Datagram& answer : std::exchange(answers_, {}))
      cars.at(answer.car).core.on_datagram(answer.bytes, now());
  }
}

void BusyNode::measure(Duration span) {
  for (Car& car : cars) {
    car.fresh = car.truncated = car.whole = 0;
    car.last_fresh = now();
    car.longest_gap = {};
  }
  run(span);
  for (Car& car : cars) car.longest_gap = std::max(car.longest_gap, now() - car.last_fresh);
}

}  // namespace harborline::host
