#include "node/vehicle_socket.h"

#include <gtest/gtest.h>

#include <numeric>
#include <thread>

namespace harborline::node {
namespace {

class VehicleSocketTest : public testing::Test {
 protected:
  std::unique_ptr<VehicleSocket> bind(std::uint16_t port = 0, host::Lane lane = {}) {
    return std::make_unique<VehicleSocket>(
        io, asio::ip::udp::endpoint(asio::ip::address_v4::loopback(), port), lane);
  }

  static Endpoint address_of(const VehicleSocket& socket) {
    return endpoint_of(*asio::ip::udp::endpoint(asio::ip::address_v4::loopback(), socket.port()).data());
  }

  static std::vector<Bytes> take(VehicleSocket& socket, std::size_t count) {
    std::vector<Bytes> datagrams;
    Now now = read_clocks();
    for (const Instant deadline = now.mono + 10s; datagrams.size() < count && now.mono < deadline;) {
      for (const auto& datagram : socket.receive(now))
        datagrams.emplace_back(datagram.bytes.begin(), datagram.bytes.end());
    }
    return datagrams;
  }

  asio::io_context io;
  std::unique_ptr<VehicleSocket> sender = bind();
};

TEST_F(VehicleSocketTest, CutsALongRunIntoFullDatagrams) {
  const auto receiver = bind();
  Bytes run(60 * wire::kMaxDatagramBytes + 5);
  std::iota(run.begin(), run.end(), 0);
  sender->send(address_of(*receiver), run);
  sender->flush();

  const std::vector<Bytes> datagrams = take(*receiver, 61);
  ASSERT_EQ(datagrams.size(), 61);
  Bytes joined;
  for (const Bytes& datagram : datagrams) joined.insert(joined.end(), datagram.begin(), datagram.end());
  EXPECT_EQ(joined, run);
  EXPECT_EQ(datagrams.back().size(), 5);
}

TEST_F(VehicleSocketTest, CarriesOnPastAnAddressThatItCannotSendTo) {
  const auto receiver = bind();
  Endpoint no_port = address_of(*receiver);
  no_port.port = 0;
  sender->send(no_port, Bytes{1});
  sender->send(address_of(*receiver), Bytes{2});
  sender->flush();
  EXPECT_EQ(take(*receiver, 1), std::vector<Bytes>{{2}});
  EXPECT_EQ(sender->counters().send_drops, 1);
}

TEST_F(VehicleSocketTest, HandsEachDatagramToTheLaneOfItsRegion) {
  const std::uint16_t port = bind()->port();
  const std::array lanes{bind(port, {0, 3}), bind(port, {1, 3}), bind(port, {2, 3})};
  for (const std::uint16_t region : {0, 1, 2, 256, 257, 1199, 0xFFFF}) {
    Bytes datagram(8);
    std::memcpy(&datagram[wire::kRegionHintOffset], &region, sizeof region);
    sender->send(address_of(*lanes[0]), datagram);
    sender->flush();
    EXPECT_EQ(take(*lanes.at(region % 3), 1), std::vector<Bytes>{datagram}) << region;
  }
}

TEST_F(VehicleSocketTest, AnswersFromTheAddressThatWasSentTo) {
  for (const char* any : {"0.0.0.0", "::"}) {
    VehicleSocket node(io, {asio::ip::make_address(any), 0}, {});
    const Endpoint second_address =
        endpoint_of(*asio::ip::udp::endpoint(asio::ip::make_address("127.0.0.2"), node.port()).data());
    sender->send(second_address, Bytes{1});
    sender->flush();
    ASSERT_EQ(take(node, 1).size(), 1);
    node.send(address_of(*sender), Bytes(wire::kMaxDatagramBytes + 1));
    node.flush();

    std::vector<Endpoint> sources;
    Now now = read_clocks();
    for (const Instant deadline = now.mono + 10s; sources.size() < 2 && now.mono < deadline;) {
      for (const auto& datagram : sender->receive(now)) sources.push_back(datagram.from);
    }
    EXPECT_EQ(sources, std::vector(2, second_address)) << any;
  }
}

TEST_F(VehicleSocketTest, SaysHowLongADatagramLayUnread) {
  const auto receiver = bind();
  std::this_thread::sleep_for(100ms);  // The kernel takes a moment to begin stamping.
  sender->send(address_of(*receiver), Bytes{1});
  sender->flush();
  std::this_thread::sleep_for(200ms);
  Now now;
  const auto datagrams = receiver->receive(now);
  ASSERT_EQ(datagrams.size(), 1);
  EXPECT_GT(datagrams[0].waited, 50ms);
  EXPECT_EQ(datagrams[0].from, address_of(*sender));
}

}  // namespace
}  // namespace harborline::node
