// A node asks a flagged vehicle's gateway for what it signed, and stores that.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "client/core.h"
#include "gateway/shard.h"
#include "geonet/signer.h"
#include "host/host.h"
#include "tests/cluster/sample.h"
#include "v2x/translator.h"

namespace harborline::host {
namespace {

constexpr wire::SecretKey kGatewaysKey{{0, 0, 0, 1}};
constexpr Vec2 kTruck{-18, 0};
// The first hides the truck, three metres from the next region.
constexpr std::array<Vec2, 4> kSeats{{{-3, -6}, {-33, -6}, {-33, 8}, {-4, 14}}};

Endpoint endpoint_of(std::uint16_t port) {
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF, 192, 0, 2, 1}, port};
}

VehicleId vehicle_in(std::size_t seat) { return vehicle_id(std::to_string(seat)); }

std::shared_ptr<cluster::Cluster> cluster_with_a_gateway() {
  auto cluster = std::make_shared<cluster::Cluster>(cluster::sample_cluster(1));
  cluster->nodes[0].endpoint = endpoint_of(UINT16_MAX);
  cluster::Gateway& gateway = cluster->gateways[kGatewaysKey.public_key()] = {"city"};
  for (std::size_t seat = 0; seat < kSeats.size(); ++seat) {
    gateway.vehicles.insert(vehicle_in(seat));
    cluster->vehicles[vehicle_in(seat)] = {.name = std::to_string(seat)};
  }
  return cluster;
}

// A node with an instant disk. Whatever sends to it has a port, by which it gets its answers.
class ANode : public testing::Test, Driver {
 protected:
  virtual void on_answer(std::uint16_t port, ByteView datagram) = 0;
  virtual void tick() = 0;

  void take(std::uint16_t port, ByteView datagram) {
    host_.on_datagram(endpoint_of(port), datagram, {}, now_);
  }
  void revoke() {
    cluster_ = std::make_shared<cluster::Cluster>(*cluster_);
    cluster_->sole_keys[vehicle_in(0)] = std::nullopt;
    host_.on_cluster(cluster_, now_);
  }
  void run(Duration span) {
    for (const Instant end = now_.mono + span; now_.mono < end; now_ = {now_.mono + 2ms, now_.wall + 2ms}) {
      for (const auto& [region, message] : std::exchange(own_mail_, {}))
        host_.on_message(NodeId{0}, region, message, now_);
      host_.work(now_);
      while (unsynced_) host_.on_synced(*std::exchange(unsynced_, std::nullopt), now_);
      for (const auto& [port, datagram] : std::exchange(answers_, {})) on_answer(port, datagram);
      tick();
    }
  }
  std::ptrdiff_t count_stored(Table table) const { return std::ranges::count(stored_, table, &Key::table); }
  bool has_stored(Table table) const { return count_stored(table) > 0; }
  Report report_at(Vec2 place) const {
    return {.measured = now_.wall, .position = cluster_->city->plane().to_lat_lon(place), .heading_deg = 90};
  }
  Report report_of(std::size_t seat, Vec2 own, bool is_hidden) const {
    Report report = report_at(own);
    const auto list = [&](ObjectClass kind, Vec2 place) {
      report.objects.push_back({.kind = kind, .offset = place - own, .velocity = Vec2{}, .heading_deg = 90});
    };
    for (const Vec2 other : kSeats) {
      if (other != kSeats.at(seat)) list(ObjectClass::kCar, other);
    }
    if (seat != 0 || !is_hidden) list(ObjectClass::kTruck, kTruck);
    return report;
  }

  void send_datagrams(const Endpoint& to, ByteView datagrams) override {
    wire::for_each_datagram(
        datagrams, [&](ByteView one) { answers_.emplace_back(to.port, Bytes(one.begin(), one.end())); });
  }
  void send_message(NodeId /*to*/, RegionId region, ByteView message, Delivery /*delivery*/) override {
    own_mail_.emplace_back(region, Bytes(message.begin(), message.end()));
  }
  void send_reply(SessionId /*session*/, ByteView /*reply*/, Delivery /*delivery*/) override {}
  void write(replica::DiskWrite write) override {
    unsynced_ = write.id;
    if (!write.changes) return;
    for (const auto& [key, value] : *write.changes) {
      stored_.erase(key);
      if (value) stored_.insert(key);
    }
  }
  std::uint64_t random() override { return random_(); }
  void log(std::string_view /*event*/) override {}

  Now now_{Instant{1h}, from_unix_seconds(1799150000)};
  std::mt19937_64 random_{1};
  std::vector<std::pair<std::uint16_t, Bytes>> answers_;
  std::vector<std::pair<RegionId, Bytes>> own_mail_;
  std::optional<replica::WriteId> unsynced_;
  std::set<Key> stored_;
  std::shared_ptr<cluster::Cluster> cluster_ = cluster_with_a_gateway();
  Host host_{cluster_,
             NodeId{0},
             cluster::sample_key(0),
             {},
             {replica::genesis(RegionId{0}, {NodeId{0}}), replica::genesis(RegionId{1}, {NodeId{0}})},
             *this,
             now_};
};

class ACarriedLiar : public ANode {
 protected:
  struct Client final : client::Driver {
    Client(ACarriedLiar& its_test, std::size_t seat, client::CoreOptions options)
        : test(its_test),
          port(static_cast<std::uint16_t>(test.clients_.size())),
          core({kGatewaysKey,
                {{vehicle_in(seat)}, kGatewaysKey.public_key(), {}, true},
                {test.cluster_->nodes[0].contact()}},
               *this, std::move(options)) {}

    void send(const Endpoint& /*to*/, ByteView datagram) override { test.take(port, datagram); }
    std::uint64_t random() override { return test.random(); }
    void asked_for_originals() override { ++times_asked; }

    ACarriedLiar& test;
    std::uint16_t port;
    client::Core core;
    int times_asked = 0;
  };

  ACarriedLiar() {
    for (std::size_t seat = 0; seat < kSeats.size(); ++seat)
      clients_.emplace_back(*this, seat, client::CoreOptions{});
    run(1s);
    for (int round = 0; round < 100 && !has_stored(Table::kFlag); ++round) {
      for (std::size_t seat = 0; seat < kSeats.size(); ++seat) report(seat, kSeats.at(seat), round >= 20);
      run(100ms);
    }
  }

  void report(std::size_t seat, Vec2 own, bool is_hidden) {
    clients_[seat].core.submit(report_of(seat, own, is_hidden), now_.mono, now_);
  }
  void bring_a_signed_message() {
    Client& courier = clients_.emplace_back(
        *this, 0, client::CoreOptions{.originals = {{now_.wall, Bytes(80, 1), Bytes(80, 2)}}});
    courier.core.prepare(clients_[1].core.steering(), now_.mono);
    for (int tries = 0; tries < 5; ++tries) {
      courier.core.submit(report_at(kSeats[0]), now_.mono, now_);
      run(100ms);
    }
  }
  void on_answer(std::uint16_t port, ByteView datagram) override {
    clients_.at(port).core.on_datagram(datagram, now_.mono);
  }
  void tick() override {
    for (Client& client : clients_) client.core.tick(now_.mono);
  }

  std::deque<Client> clients_;
};

// The same street, in signed messages through a gateway.
class AGateway : public ANode {
 protected:
  struct Gateway final : gateway::Outlet {
    explicit Gateway(AGateway& its_test)
        : test(its_test),
          commons(kSeats.size(), 0, test.now_.mono),
          shard(test.key_, {std::vector{test.root_.certificate()}, {}}, commons, *this, test.now_.mono) {}

    void send(const Endpoint& /*to*/, ByteView datagram) override { test.take(0, datagram); }
    std::uint64_t random() override { return test.random(); }
    void locate(std::size_t /*member*/, SegmentId /*segment*/, Instant /*now*/) override {}

    AGateway& test;
    gateway::Commons commons;
    gateway::Shard shard;
  };

  AGateway() {
    for (std::size_t seat = 0; seat < kSeats.size(); ++seat)
      key_.members.push_back({std::to_string(seat), {}, false, {std::to_string(seat)}});
    start_gateway();
    run(1s);
  }

  void play_round(bool is_hidden) {
    for (std::size_t seat = 0; seat < kSeats.size(); ++seat) hear(seat, is_hidden);
    run(100ms);
  }
  void start_gateway() { gateway_ = std::make_unique<Gateway>(*this); }
  void hear(std::size_t seat, bool is_hidden) {
    const Bytes message = v2x::messages_of(report_of(seat, kSeats.at(seat), is_hidden), {}, 1).front();
    const Bytes packet =
        pseudonym_.signed_packet(geonet::broadcast_of(message, 1, {}, now_.wall), now_.wall, true);
    gateway_->shard.take(gateway::Sorter(key_, true).sort(packet, std::to_string(seat), now_), now_);
  }
  void on_answer(std::uint16_t /*port*/, ByteView datagram) override {
    if (!is_cut_) gateway_->shard.on_datagram(datagram, now_);
  }
  void tick() override { gateway_->shard.tick(now_); }

  const geonet::Signer root_ = geonet::Signer::root({now_.wall - 1h});
  const geonet::Signer pseudonym_ = root_.pseudonym({now_.wall - 1h});
  roster::GatewayKey key_{
      .secret = kGatewaysKey, .key = kGatewaysKey.public_key(), .seeds = {cluster_->nodes[0].contact()}};
  std::unique_ptr<Gateway> gateway_;
  bool is_cut_ = false;
};

// It runs until the liar is flagged. The last answers are lost, so the gateway has yet to hear of that.
class ALiarsGateway : public AGateway {
 protected:
  ALiarsGateway() {
    for (int round = 0; round < 100 && !has_stored(Table::kFlag); ++round) {
      is_cut_ = round >= 40;
      play_round(round >= 20);
    }
    is_cut_ = false;
  }
};

TEST_F(ACarriedLiar, IsAskedByTheAnswerThatSteersItOn) {
  ASSERT_TRUE(has_stored(Table::kFlag));
  Client& liar = clients_[0];
  liar.times_asked = 0;
  report(0, {35, -6}, true);
  run(50ms);
  ASSERT_EQ(liar.core.steering().region, RegionId{1});
  EXPECT_EQ(liar.times_asked, 1);
  EXPECT_EQ(clients_[1].times_asked, 0);
}

TEST_F(ACarriedLiar, HasWhatItSignedStored) {
  ASSERT_TRUE(has_stored(Table::kFlag));
  bring_a_signed_message();
  EXPECT_TRUE(has_stored(Table::kOriginal));
}

TEST_F(ACarriedLiar, ThatIsRevokedAtOnceHasWhatItSignedStored) {
  ASSERT_TRUE(has_stored(Table::kFlag));
  revoke();
  bring_a_signed_message();
  EXPECT_TRUE(has_stored(Table::kOriginal));
}

TEST_F(ACarriedLiar, ThatIsRevokedIsServedNoMore) {
  revoke();
  bring_a_signed_message();
  clients_[0].times_asked = 0;
  report(0, kSeats[0], false);
  run(200ms);
  EXPECT_EQ(clients_[0].times_asked, 0);
}

TEST_F(ALiarsGateway, BringsWhatItSigned) {
  ASSERT_TRUE(has_stored(Table::kFlag));
  const std::ptrdiff_t before = count_stored(Table::kOriginal);
  run(5s);
  EXPECT_GT(count_stored(Table::kOriginal), before);
}

// Two seconds of truth and two of the lie were answered.
TEST_F(ALiarsGateway, ThatRestartsAtOnceHasBroughtWhatItSigned) {
  ASSERT_TRUE(has_stored(Table::kFlag));
  start_gateway();
  run(15s);
  EXPECT_GE(count_stored(Table::kOriginal), 35);
}

TEST_F(AGateway, BringsNothingOfAnHonestSender) {
  for (int round = 0; round < 50; ++round) {
    play_round(false);
    ASSERT_FALSE(has_stored(Table::kOriginal));
  }
}

TEST_F(AGateway, LeavesNothingOfASuspectThatIsNeverFlagged) {
  for (int round = 0; round < 40 && !has_stored(Table::kOriginal); ++round) play_round(round >= 20);
  ASSERT_TRUE(has_stored(Table::kOriginal));
  for (int round = 0; round < 200; ++round) play_round(false);
  EXPECT_FALSE(has_stored(Table::kFlag) || has_stored(Table::kOriginal));
}

}  // namespace
}  // namespace harborline::host
