#include "tests/fuzz/town.h"

#include <fmt/format.h>

#include "city/city_file.h"
#include "tests/wire/samples.h"

namespace harborline::fuzz {
namespace {

constexpr Duration kStep = 10ms;
constexpr float kSpeedMps = 15;
constexpr std::array<Vec2, 4> kRoundTheTruck{{{-14, -3}, {14, -3}, {-14, 4}, {14, 4}}};

const std::shared_ptr<const City>& street() {
  static const auto city =
      std::make_shared<const City>(parse_city(R"({"type": "FeatureCollection", "features": [
    {"type": "Feature", "geometry": {"type": "LineString", "coordinates": [[9.9625, 53.54], [9.97, 53.54]]}},
    {"type": "Feature", "geometry": {"type": "LineString", "coordinates": [[9.97, 53.54], [9.9775, 53.54]]}}]})",
                                              "street"));
  return city;
}

std::shared_ptr<const cluster::Cluster> cluster_of(std::size_t nodes) {
  auto cluster = std::make_shared<cluster::Cluster>();
  cluster->city = street();
  cluster->authority = samples::authority().public_key();
  for (std::size_t index = 0; index < nodes; ++index) {
    const wire::Contact contact = samples::contact(index);
    cluster->nodes.push_back({contact.node, fmt::format("n{}", index), contact.endpoint, contact.key});
  }
  cluster->place_regions();
  return cluster;
}

Disk founding_disk(const cluster::Cluster& cluster) {
  Disk disk;
  for (const RegionId region : {RegionId{0}, RegionId{1}})
    disk.push_back(replica::genesis(region, cluster.preferred_nodes(region)));
  return disk;
}

}  // namespace

struct Town::Vehicle final : client::Driver {
  Vehicle(Town& owner, std::uint16_t number)
      : town(owner), address{.port = number}, core(samples::credentials(fmt::format("v{}", number)), *this) {}

  void send(const Endpoint& to, ByteView datagram) override;
  std::uint64_t random() override { return ++town.random_ * 0x9E3779B97F4A7C15; }
  void settle(const DeliveryRecord& record) override { town.fresh_deliveries_ += record.is_fresh() ? 1 : 0; }

  Town& town;
  Endpoint address;
  client::Core core;
};

struct Town::Node final : host::Driver {
  Node(Town& owner, const std::shared_ptr<const cluster::Cluster>& cluster, std::uint8_t index, Disk stored)
      : town(owner),
        id{index},
        disk(std::move(stored)),
        host(cluster, id, samples::key(index), {}, disk, *this, town.now()) {}

  void send_datagrams(const Endpoint& to, ByteView datagrams) override {
    if (to.port >= town.vehicles_.size()) return;
    wire::for_each_datagram(datagrams, [&](ByteView datagram) {
      town.events_.emplace_back([this, to, copy = Bytes(datagram.begin(), datagram.end())] {
        town.vehicles_[to.port]->core.on_datagram(copy, town.now().mono);
      });
    });
  }
  void send_message(NodeId to, RegionId region, ByteView message, host::Delivery /*delivery*/) override {
    town.on_message(region, message);
    if (raw(to) >= town.nodes_.size() && to != id) return;
    town.events_.emplace_back([this, to, region, copy = Bytes(message.begin(), message.end())] {
      town.nodes_[raw(to)]->host.on_message(id, region, copy, town.now());
    });
  }
  void write(replica::DiskWrite write) override {
    const auto stored = std::ranges::find(disk, write.region, &replica::StoredReplica::region);
    if (stored != disk.end()) {
      if (write.wipe) stored->state.clear();
      stored->header = write.header;
      if (write.changes) apply_changes(*write.changes, stored->state);
    }
    town.events_.emplace_back([this, through = write.id] { host.on_synced(through, town.now()); });
  }
  void send_reply(host::SessionId /*session*/, ByteView /*reply*/, host::Delivery /*delivery*/) override {}
  std::uint64_t random() override { return ++town.random_ * 0x9E3779B97F4A7C15; }
  void log(std::string_view /*event*/) override {}

  Town& town;
  NodeId id;
  Disk disk;
  host::Host host;
};

void Town::Vehicle::send(const Endpoint& to, ByteView datagram) {
  if (to.port >= town.nodes_.size()) return;
  town.events_.emplace_back([this, to, copy = Bytes(datagram.begin(), datagram.end())] {
    town.nodes_[to.port]->host.on_datagram(address, copy, {}, town.now());
  });
}

Town::Town(std::size_t nodes, std::vector<Disk> disks, Duration elapsed) : elapsed_(elapsed) {
  const auto cluster = cluster_of(nodes);
  disks.resize(nodes, founding_disk(*cluster));
  for (std::size_t index = 0; index < nodes; ++index)
    nodes_.push_back(std::make_unique<Node>(*this, cluster, index, std::move(disks[index])));
  while (vehicles_.size() < kRoundTheTruck.size())
    vehicles_.push_back(std::make_unique<Vehicle>(*this, vehicles_.size()));
}

Town::~Town() = default;

void Town::drive(Duration span) {
  for (const Duration end = elapsed_ + span; elapsed_ < end; elapsed_ += kStep) {
    for (std::size_t index = 0; index < vehicles_.size(); ++index) {
      client::Core& core = vehicles_[index]->core;
      if (elapsed_ % 100ms == 5 * kStep) core.submit(report_of(index), now().mono, now());
      core.tick(now().mono);
    }
    drain();
    for (const auto& node : nodes_) node->host.work(now());
    drain();
  }
}

void Town::inject(RegionId region, ByteView message) {
  for (std::size_t index = 0; index < nodes_.size(); ++index)
    nodes_[index]->host.on_message(nodes_[(index + 1) % nodes_.size()]->id, region, message, now());
}

std::vector<Disk> Town::disks() const {
  std::vector<Disk> disks(nodes_.size());
  std::ranges::transform(nodes_, disks.begin(), [](const auto& node) { return node->disk; });
  return disks;
}

Now Town::now() const { return {Instant{1h + elapsed_}, samples::kNoon + elapsed_}; }

Report Town::report_of(std::size_t vehicle) const {
  const Plane& plane = street()->plane();
  const Vec2 velocity{kSpeedMps, 0};
  const Vec2 truck =
      plane.to_plane(samples::kOrigin) + velocity * static_cast<float>(seconds(elapsed_ - kCrossing));
  const Vec2 own = kRoundTheTruck.at(vehicle);
  Report report{now().wall, plane.to_lat_lon(truck + own), 90, kSpeedMps};
  if (vehicle > 0)
    report.objects.push_back({.kind = ObjectClass::kTruck, .offset = own * -1, .velocity = velocity});
  for (const Vec2 other : kRoundTheTruck) {
    if (other != own)
      report.objects.push_back({.kind = ObjectClass::kCar, .offset = other - own, .velocity = velocity});
  }
  return report;
}

void Town::drain() {
  for (; !events_.empty(); events_.pop_front()) events_.front()();
}

}  // namespace harborline::fuzz
