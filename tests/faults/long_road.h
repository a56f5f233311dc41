// A city of any size: one road, with a region for each node, on a network that may be slow to make a link.
#pragma once

#include <deque>
#include <set>

#include "bench/faults/network.h"
#include "client/core.h"
#include "tests/wire/samples.h"

namespace harborline::faults {

class LongRoad {
 public:
  static constexpr float kRegionM = 400;

  class Node final : public host::Driver {
   public:
    Node(LongRoad& road, int number) : road_(road), number_(number), host_(start()) { wake({}); }

    void give(const std::function<void(host::Host&, Now)>& input) {
      if (!alive) return;
      input(host_, road_.now());
      wake({});
    }

    int number() const { return number_; }

    bool alive = true;
    bool cut_off = false;       // From the other nodes.
    bool out_of_range = false;  // Of the cars.
    bool mute = false;          // To the cars.
    int datagrams_received = 0;
    int datagrams_sent = 0;
    std::map<int, Duration> links;  // When each is ready.

   private:
    host::Host start() {
      const auto id = static_cast<NodeId>(number_);
      std::vector<replica::StoredReplica> disk;
      for (const RegionId region : road_.cluster->regions_of(id))
        disk.push_back(replica::genesis(region, road_.cluster->members_of(region)));
      return {road_.cluster, id, key_of(0, number_), {}, std::move(disk), *this, road_.now()};
    }
    void wake(Duration wait) {
      const Duration due = road_.world.now() + std::max<Duration>(wait, 100us);
      if (wakes_at_ <= due) return;
      wakes_at_ = due;
      road_.world.after(due - road_.world.now(), [this, due] {
        if (!alive || wakes_at_ != due) return;
        wakes_at_ = Duration::max();
        wake(host_.work(road_.now()) - road_.now().mono);
      });
    }

    void send_datagrams(const Endpoint& to, ByteView datagrams) override {
      wire::for_each_datagram(datagrams, [&](ByteView datagram) {
        ++datagrams_sent;
        if (out_of_range || mute) return;
        road_.world.after(kRadioDelay, [this, to, bytes = Bytes(datagram.begin(), datagram.end())] {
          road_.cars.at(station_at(to)).hear(bytes);
        });
      });
    }
    void send_message(NodeId to, RegionId region, ByteView message, host::Delivery /*delivery*/) override {
      Node& peer = road_.nodes.at(raw(to));
      if (&peer != this && (cut_off || peer.cut_off)) return;
      const Duration now = road_.world.now();
      const Duration ready = &peer == this ? now : links.try_emplace(raw(to), now + road_.dial).first->second;
      if (&peer != this) peer.links.try_emplace(number_, ready);
      road_.world.after(std::max(ready, now) - now + kLinkDelay,
                        [&peer, from = number_, region, bytes = Bytes(message.begin(), message.end())] {
                          peer.give([&](host::Host& host, Now at) {
                            host.on_message(static_cast<NodeId>(from), region, bytes, at);
                          });
                        });
    }
    void send_reply(host::SessionId /*session*/, ByteView /*reply*/, host::Delivery /*delivery*/) override {}
    void write(replica::DiskWrite write) override {
      road_.world.after(
          1ms, [this, id = write.id] { give([id](host::Host& host, Now now) { host.on_synced(id, now); }); });
    }
    std::uint64_t random() override { return road_.world.random(); }
    void log(std::string_view /*event*/) override {}
    bool has_link(NodeId node) const override {
      const auto link = links.find(raw(node));
      return raw(node) == number_ || (link != links.end() && link->second <= road_.world.now());
    }
    std::size_t crowd_limit() const override { return road_.world.crowd_limit; }

    LongRoad& road_;
    int number_;
    Duration wakes_at_ = Duration::max();
    host::Host host_;
  };

  // It stands in the middle of a region, and sees nothing.
  class Car final : public client::Driver {
   public:
    Car(LongRoad& road, int its_region)
        : region(its_region),
          road_(road),
          number_(static_cast<int>(road.cars.size())),
          core_(road.credentials(number_), *this) {
      road_.world.after(road_.world.between(Duration{}, 100ms), [this] { report(); });
    }

    void hear(ByteView datagram) {
      core_.on_datagram(datagram, road_.now().mono);
      set_alarm();
    }

    int region;
    int fresh = 0;
    int degraded = 0;
    int missed = 0;

   private:
    void report() {
      const Now now = road_.now();
      const Vec2 place{(static_cast<float>(region) + 0.5F) * kRegionM, 0};
      core_.submit(
          {now.wall, road_.cluster->city->plane().to_lat_lon(place), 90, 0, 0.4F, {4, 2, 2}, 80, 120},
          now.mono, now);
      set_alarm();
      road_.world.after(100ms, [this] { report(); });
    }
    void set_alarm() {
      if (core_.next_deadline() >= alarm_) return;
      alarm_ = core_.next_deadline();
      road_.world.after(alarm_ - road_.now().mono, [this, due = alarm_] {
        if (alarm_ != due) return;
        alarm_ = Instant::max();
        core_.tick(road_.now().mono);
        set_alarm();
      });
    }

    void send(const Endpoint& to, ByteView datagram) override {
      road_.world.after(kRadioDelay, [this, to, bytes = Bytes(datagram.begin(), datagram.end())] {
        Node& node = road_.nodes.at(station_at(to));
        if (node.out_of_range) return;
        node.give([&](host::Host& host, Now now) {
          ++node.datagrams_received;
          host.on_datagram(endpoint_of(number_), bytes, {}, now);
        });
      });
    }
    std::uint64_t random() override { return road_.world.random(); }
    void settle(const DeliveryRecord& record) override {
      ++(!record.latency || record.stale ? missed : record.degraded ? degraded : fresh);
    }

    LongRoad& road_;
    int number_;
    client::Core core_;
    Instant alarm_ = Instant::max();
  };

  // Every region has its leader by the time that this returns.
  explicit LongRoad(int size) : cluster(found(size)) {
    for (int number = 0; number < size; ++number) nodes.emplace_back(*this, number);
    world.run_for(1s);
  }

  void link(Node& one, Node& other) { one.links[other.number()] = other.links[one.number()] = world.now(); }
  Car& add_car(int region) { return cars.emplace_back(*this, region); }
  Node& preferred_node(int region, std::size_t place) {
    return nodes.at(raw(cluster->preferred_nodes(static_cast<RegionId>(region)).at(place)));
  }

  World world{1, false};
  Duration dial{};  // What the first message between two nodes waits.
  std::shared_ptr<const cluster::Cluster> cluster;
  std::deque<Node> nodes;
  std::deque<Car> cars;

 private:
  static constexpr Duration kRadioDelay = 2ms;
  static constexpr Duration kLinkDelay = 200us;
  static constexpr int kSeeds = 8;

  static wire::SecretKey key_of(std::uint8_t kind, int number) {
    return {{0, kind, static_cast<std::uint8_t>(number), static_cast<std::uint8_t>(number >> 8)}};
  }
  static std::shared_ptr<const cluster::Cluster> found(int size) {
    CityPlan plan{.origin = samples::kOrigin, .region_count = static_cast<std::uint16_t>(size)};
    cluster::Cluster founded{.authority = samples::authority().public_key()};
    for (int number = 0; number < size; ++number) {
      const float west = static_cast<float>(number) * kRegionM;
      const std::string name = std::to_string(number);
      plan.segments.push_back({name, {{west, 0}, {west + kRegionM, 0}}, static_cast<RegionId>(number)});
      founded.nodes.push_back(
          {static_cast<NodeId>(number), name, endpoint_of(number), key_of(0, number).public_key()});
    }
    founded.city = std::make_shared<const City>(std::move(plan));
    founded.place_regions();
    return std::make_shared<const cluster::Cluster>(std::move(founded));
  }

  wire::Credentials credentials(int car) {
    std::vector<wire::Contact> seeds(kSeeds);
    for (wire::Contact& seed : seeds) seed = cluster->nodes.at(world.below(nodes.size())).contact();
    const std::string name = std::to_string(car);
    return wire::make_credentials(samples::authority(), {vehicle_id(name), group_id("", name)},
                                  key_of(1, car), std::move(seeds));
  }
  Now now() const { return Clocks{Instant{1h}}.read(world); }
};

}  // namespace harborline::faults
