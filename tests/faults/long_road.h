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

  // A node's processor time. With none, it does everything at once.
  struct Costs {
    Duration datagram{};  // Each way, as for a message and each further packet of one.
    Duration report{};
    Duration certificate{};
    Duration handshake{};
    Duration judging{};  // Besides the rest of a report's.
  };

  class Node final : public host::Driver {
   public:
    Node(LongRoad& road, int number) : road_(road), number_(number), host_(start()) {
      started_ = true;
      wake({});
    }

    void give(std::function<void(host::Host&, Now)> input) {
      if (!alive) return;
      inbox_.push_back(std::move(input));
      take_input();
      wake({});
    }
    void revive() {
      alive = true;
      wakes_at_ = Duration::max();
      wake({});
    }
    // Its input waits, and none is lost.
    void stall(Duration time) { spend(time); }
    void receive(int car, Bytes datagram) {
      give([this, car, datagram = std::move(datagram), came = road_.now().mono](host::Host& host, Now at) {
        ++datagrams_received;
        spend(road_.costs.datagram + (known_cars_.insert(car).second ? road_.costs.certificate : Duration{}));
        host.on_datagram(endpoint_of(car), datagram, at.mono - came + extra_wait, at);
      });
    }

    const host::Host& host() const { return host_; }
    int number() const { return number_; }

    bool alive = true;
    bool cut_off = false;          // From the other nodes.
    bool out_of_range = false;     // Of the cars.
    bool mute = false;             // To the cars.
    Duration extra_radio_delay{};  // Each way.
    Duration extra_wait{};         // Of each datagram, in its socket.
    int datagrams_received = 0;
    int datagrams_sent = 0;
    std::size_t message_bytes_sent = 0;
    std::map<int, Duration> links;  // When each is ready.

   private:
    host::Host start() {
      const auto id = static_cast<NodeId>(number_);
      std::vector<replica::StoredReplica> disk;
      for (const RegionId region : road_.cluster->regions_of(id))
        disk.push_back(replica::genesis(region, road_.cluster->members_of(region)));
      return {road_.cluster, id, key_of(0, number_), {}, std::move(disk), *this, road_.now()};
    }
    // Returns how long the node is busy for.
    Duration spend(Duration time) {
      const std::uint64_t reports = started_ ? host_.counters().regions.reports : 0;
      time += road_.costs.report * (reports - std::exchange(reports_paid_for_, reports));
      const std::uint64_t judged = started_ ? reports - host_.counters().regions.unjudged_reports : 0;
      time += road_.costs.judging * (judged - std::exchange(judged_paid_for_, judged));
      busy_until_ = std::max(busy_until_, road_.world.now()) + time;
      return busy_until_ - road_.world.now();
    }
    Now own_now() {
      const Duration ahead = spend({});
      return {road_.now().mono + ahead, road_.now().wall + ahead};
    }
    void take_input() {
      if (spend({}) > Duration{}) return;
      for (int taken = 0; taken < kInputsATurn && !inbox_.empty(); ++taken) {
        inbox_.front()(host_, own_now());
        inbox_.pop_front();
      }
    }
    void wake(Duration wait) {
      const Duration due = road_.world.now() + std::max({wait, Duration{100us}, spend({})});
      if (wakes_at_ <= due) return;
      wakes_at_ = due;
      road_.world.after(due - road_.world.now(), [this, due] {
        if (!alive || wakes_at_ != due) return;
        wakes_at_ = Duration::max();
        take_input();
        const Instant next = host_.work(own_now());
        wake(inbox_.empty() ? next - road_.now().mono : Duration{});
      });
    }

    void send_datagrams(const Endpoint& to, ByteView datagrams) override {
      wire::for_each_datagram(datagrams, [&](ByteView datagram) {
        ++datagrams_sent;
        const Duration busy = spend(road_.costs.datagram);
        if (out_of_range || mute || road_.radio_loses()) return;
        road_.world.after(busy + road_.radio_delay + extra_radio_delay,
                          [this, to, bytes = Bytes(datagram.begin(), datagram.end())] {
                            road_.cars.at(station_at(to)).hear(bytes);
                          });
      });
    }
    void send_message(NodeId to, RegionId region, ByteView message, host::Delivery /*delivery*/) override {
      if (raw(to) >= road_.nodes.size()) return;
      Node& peer = road_.nodes.at(raw(to));
      if (&peer != this && (cut_off || peer.cut_off)) return;
      const Duration now = road_.world.now();
      message_bytes_sent += message.size();
      const bool dials = &peer != this && !links.contains(raw(to));
      const Duration cost = road_.costs.datagram * (1 + message.size() / kPacketBytes) +
                            (dials ? road_.costs.handshake : Duration{});
      const Duration sent = now + spend(cost);
      const Duration ready = &peer == this ? now : links.try_emplace(raw(to), now + road_.dial).first->second;
      if (&peer != this) peer.links.try_emplace(number_, ready);
      road_.world.after(std::max(ready, sent) - now + kLinkDelay,
                        [&peer, from = number_, region, cost, bytes = Bytes(message.begin(), message.end())] {
                          peer.give([=, &peer](host::Host& host, Now at) {
                            peer.spend(cost);
                            host.on_message(static_cast<NodeId>(from), region, bytes, at);
                          });
                        });
    }
    void send_reply(host::SessionId /*session*/, ByteView /*reply*/, host::Delivery /*delivery*/) override {}
    void write(replica::DiskWrite write) override {
      road_.world.after(spend({}) + 1ms, [this, id = write.id] {
        give([id](host::Host& host, Now now) { host.on_synced(id, now); });
      });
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
    Duration busy_until_{};
    std::uint64_t reports_paid_for_ = 0;
    std::uint64_t judged_paid_for_ = 0;
    bool started_ = false;
    std::set<int> known_cars_;
    std::deque<std::function<void(host::Host&, Now)>> inbox_;
    host::Host host_;
  };

  // It stands near the middle of a region, and sees nothing.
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
    Duration longest_gap{};
    Duration clock_error{};

   private:
    void report() {
      const Now now{road_.now().mono, road_.now().wall + clock_error};
      const int row = number_ / kLanes % kRows - kRows / 2;
      const int lane = number_ % kLanes - kLanes / 2;
      const float offset_m = road_.spacing_m * static_cast<float>(row);
      const float lane_m = road_.spacing_m * static_cast<float>(lane);
      const Vec2 place{(static_cast<float>(region) + 0.5F) * kRegionM + offset_m, lane_m};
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
      if (road_.radio_loses() || station_at(to) >= std::ssize(road_.nodes)) return;
      const Duration delay = road_.radio_delay + road_.nodes.at(station_at(to)).extra_radio_delay;
      road_.world.after(delay, [this, to, bytes = Bytes(datagram.begin(), datagram.end())] {
        Node& node = road_.nodes.at(station_at(to));
        if (!node.out_of_range) node.receive(number_, bytes);
      });
    }
    std::uint64_t random() override { return road_.world.random(); }
    void settle(const DeliveryRecord& record) override {
      ++(!record.latency || record.stale ? missed : record.degraded ? degraded : fresh);
      if (!record.is_fresh()) return;
      if (last_fresh_) longest_gap = std::max(longest_gap, road_.world.now() - *last_fresh_);
      last_fresh_ = road_.world.now();
    }

    LongRoad& road_;
    int number_;
    client::Core core_;
    Instant alarm_ = Instant::max();
    std::optional<Duration> last_fresh_;
  };

  // Every region has its leader by the time that this returns.
  explicit LongRoad(int size, std::uint64_t seed = 1, int extra_regions = 0)
      : world(seed, false), cluster(found(size, size + extra_regions)) {
    for (int number = 0; number < size; ++number) nodes.emplace_back(*this, number);
    world.run_for(1s);
  }

  void link(Node& one, Node& other) { one.links[other.number()] = other.links[one.number()] = world.now(); }
  // One at a time, as an operator would, for machines that are not switched on.
  void list_nodes(int count) {
    cluster::Cluster next = *cluster;
    for (; count > 0; --count) {
      const int number = static_cast<int>(next.nodes.size());
      next.nodes.push_back(listing_of(number));
      next.place_regions();
    }
    ++next.version;
    cluster = std::make_shared<const cluster::Cluster>(std::move(next));
    for (Node& node : nodes)
      node.give([file = cluster](host::Host& host, Now at) { host.on_cluster(file, at); });
  }
  Car& add_car(int region) { return cars.emplace_back(*this, region); }
  Node& preferred_node(int region, std::size_t place) {
    return nodes.at(raw(cluster->preferred_nodes(static_cast<RegionId>(region)).at(place)));
  }

  World world;
  Costs costs;
  float spacing_m = 0;  // Between cars, which stand in rows.
  Duration radio_delay = 2ms;
  double radio_loss = 0;
  bool every_node_is_a_seed = false;  // Otherwise each car has a few at random.
  Duration dial{};                    // What the first message between two nodes waits.
  std::shared_ptr<const cluster::Cluster> cluster;
  std::deque<Node> nodes;
  std::deque<Car> cars;

 private:
  static constexpr int kInputsATurn = 128;
  static constexpr std::size_t kPacketBytes = 1400;
  static constexpr int kLanes = 8;
  static constexpr int kRows = 50;
  static constexpr Duration kLinkDelay = 200us;
  static constexpr int kSeeds = 8;

  static wire::SecretKey key_of(std::uint8_t kind, int number) {
    return {{0, kind, static_cast<std::uint8_t>(number), static_cast<std::uint8_t>(number >> 8)}};
  }
  static cluster::Node listing_of(int number) {
    return {static_cast<NodeId>(number), std::to_string(number), endpoint_of(number),
            key_of(0, number).public_key()};
  }
  static std::shared_ptr<const cluster::Cluster> found(int size, int regions) {
    CityPlan plan{.origin = samples::kOrigin, .region_count = static_cast<std::uint16_t>(regions)};
    cluster::Cluster founded{.authority = samples::authority().public_key()};
    for (int number = 0; number < size; ++number) founded.nodes.push_back(listing_of(number));
    for (int number = 0; number < regions; ++number) {
      const float west = static_cast<float>(number) * kRegionM;
      const std::string name = std::to_string(number);
      plan.segments.push_back({name, {{west, 0}, {west + kRegionM, 0}}, static_cast<RegionId>(number)});
    }
    founded.city = std::make_shared<const City>(std::move(plan));
    founded.place_regions();
    return std::make_shared<const cluster::Cluster>(std::move(founded));
  }

  wire::Credentials credentials(int car) {
    std::vector<wire::Contact> seeds(kSeeds);
    for (wire::Contact& seed : seeds) seed = cluster->nodes.at(world.below(nodes.size())).contact();
    if (every_node_is_a_seed) {
      seeds.clear();
      for (const cluster::Node& node : cluster->nodes) seeds.push_back(node.contact());
    }
    const std::string name = std::to_string(car);
    return wire::make_credentials(samples::authority(), {vehicle_id(name), group_id("", name)},
                                  key_of(1, car), std::move(seeds));
  }
  bool radio_loses() { return radio_loss > 0 && world.chance(radio_loss); }
  Now now() const { return Clocks{Instant{1h}}.read(world); }
};

}  // namespace harborline::faults
