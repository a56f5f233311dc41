#include "gateway/couriers.h"

#include <gtest/gtest.h>

#include <random>

#include "client/sealer.h"
#include "roster/gateway_key.h"
#include "tests/wire/samples.h"

namespace harborline::gateway {
namespace {

// It keeps what it is brought, and never answers.
struct Node final : Outlet {
  void send(const Endpoint&, ByteView datagram) override {
    const auto opened = responder.open(datagram, {}, Instant{1h});
    if (const auto* request = std::get_if<const wire::Request*>(&opened)) brought = (*request)->originals;
  }
  std::uint64_t random() override { return draw(); }
  void locate(std::size_t, SegmentId, Instant) override {}

  std::mt19937_64 draw;
  wire::Responder responder{NodeId{0}, samples::key(0), samples::authority().public_key(),
                            samples::as_certified, std::ref(draw)};
  std::vector<Original> brought;
};

TEST(Couriers, BringANodeTheLongestSignedMessage) {
  const Now now{Instant{1h}, samples::kNoon};
  const roster::GatewayKey key{
      .secret = samples::key(9), .key = samples::key(9).public_key(), .seeds = {samples::contact(0)}};
  const Bytes packet(Trail::kMostBytes, 7);
  Trail trail;
  trail.add(now.wall, packet, Bytes(200), now.mono);
  trail.keep(now.wall);
  Node node;
  Couriers couriers(node);
  couriers.send(trail, {key.credentials_of(VehicleId{1}), {RegionId{}, 1, key.seeds}});
  couriers.tick(now);
  ASSERT_EQ(node.brought.size(), 1);
  EXPECT_EQ(node.brought.front().packet, packet);
}

TEST(Trail, LosesNothingToListsThatAreNeverCompleted) {
  Trail trail;
  for (const WallTime date : {samples::kNoon, samples::kNoon + 100ms}) {
    trail.add(date, Bytes(1000), {}, Instant{1h});
    trail.keep(date);
    for (int filler = 0; filler < 30; ++filler) trail.add(date + 1ms, Bytes(6000), {}, Instant{1h});
  }
  std::deque<Original> kept;
  trail.copy_after(0, kept);
  ASSERT_EQ(kept.size(), 2);
  EXPECT_EQ(kept.front().date, samples::kNoon);
}

TEST(AGatewaysStrangers, AreAllHeardAtTheirUsualLimit) {
  const roster::GatewayKey key{
      .secret = samples::key(9), .key = samples::key(9).public_key(), .seeds = {samples::contact(0)}};
  Node node;
  std::vector<client::Sealer> strangers;
  strangers.reserve(1000);
  for (int number = 0; number < 1000; ++number)
    strangers.emplace_back(key.secret, key.credentials_of(unbound_id(number)).certificate,
                           std::ref(node.draw));
  for (int sent = 0; sent < 10'000; ++sent) {
    Bytes datagram;
    strangers[sent % 1000].seal(samples::contact(0), {}, {}, datagram);
    ASSERT_FALSE(
        std::holds_alternative<Refusal>(node.responder.open(datagram, {}, Instant{1h} + sent * 100us)));
  }
}

}  // namespace
}  // namespace harborline::gateway
