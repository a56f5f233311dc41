#include "link/mesh.h"

#include <thread>

#include "cluster/change.h"
#include "cluster/warrant.h"
#include "link/cluster_exchange.h"
#include "link/listener.h"
#include "tests/cluster/sample.h"

namespace harborline::link {
namespace {

using host::Delivery;

// One node's links, on a loopback port.
struct End : Mesh::Events {
  End(std::size_t index, std::uint16_t port)
      : key(cluster::sample_key(index)),
        listener(io, {asio::ip::address_v4::loopback(), port}, key,
                 {[this](const wire::PublicKey& caller) { return node_with(caller) != nullptr; },
                  [this](Admitted caller) {
                    if (caller.hello.is_messengers()) return messengers.push_back(caller.hello.caller);
                    mesh->admit(node_with(caller.hello.caller)->id, 0, std::move(caller.socket),
                                caller.agreement);
                  },
                  [] {}, [](const Hello&) {}, [this] { return succession; },
                  [this](const wire::PublicKey& caller, const wire::Signature& warrant) {
                    return cluster::is_warrant(warrant, caller, authority);
                  }}) {}

  void start(const cluster::Cluster& cluster) {
    mesh.emplace(io, Caller{key}, kBetweenNodes, file_of(cluster), *this);
  }
  bool send(int to, const Bytes& message, Delivery delivery = Delivery::kOrdered) {
    const bool taken = mesh->send(static_cast<NodeId>(to), RegionId{0}, message, delivery);
    mesh->flush();
    return taken;
  }
  const cluster::Node* node_with(const wire::PublicKey& caller) {
    return mesh->cluster_file().cluster->node_with(caller);
  }

  void on_message(NodeId, RegionId, ByteView message) override {
    heard.emplace_back(message.begin(), message.end());
  }
  void on_link_lost(NodeId, const std::string& cause, bool) override { losses.push_back(cause); }
  void on_link_restored(NodeId) override {}
  void on_cluster_file(Bytes file) override { files.push_back(std::move(file)); }
  void on_dismissal(const wire::Signature& dismissal) override { dismissals.push_back(dismissal); }

  asio::io_context io;
  wire::SecretKey key;
  wire::Succession succession;
  wire::PublicKey authority{};
  std::vector<wire::PublicKey> messengers;
  Listener listener;
  std::optional<Mesh> mesh;
  std::vector<Bytes> heard;
  std::vector<std::string> losses;
  std::vector<Bytes> files;
  std::vector<wire::Signature> dismissals;
};

class MeshTest : public testing::Test {
 protected:
  MeshTest() {
    listing.nodes[0].endpoint.port = a->listener.port();
    listing.nodes[1].endpoint.port = b->listener.port();
    a->start(listing);
    b->start(listing);
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    for (const Instant deadline = read_clocks().mono + 20s; read_clocks().mono < deadline;) {
      if (condition()) return true;
      a->io.run_for(1ms);
      if (b && !b_is_paused) b->io.run_for(1ms);
    }
    return false;
  }

  void link_up() {
    a->send(1, {0});
    ASSERT_TRUE(run_until([&] { return b->heard.size() == 1; }));
    b->heard.clear();
  }

  cluster::Cluster listing = cluster::sample_cluster(2);
  std::optional<End> a{std::in_place, 0, 0};
  std::optional<End> b{std::in_place, 1, 0};
  bool b_is_paused = false;
};

TEST_F(MeshTest, KeepsOrderBothWaysWhenBothDialAtOnce) {
  std::vector<Bytes> sent;
  ASSERT_TRUE(run_until([&] {
    sent.emplace_back(sent.size() * 997, static_cast<std::uint8_t>(sent.size()));
    a->send(1, sent.back());
    b->send(0, sent.back());
    return sent.size() == 50;
  }));
  ASSERT_TRUE(run_until([&] { return a->heard.size() == 50 && b->heard.size() == 50; }));
  EXPECT_EQ(a->heard, sent);
  EXPECT_EQ(b->heard, sent);
}

TEST_F(MeshTest, AnswersOverTheCallersConnection) {
  link_up();
  b->send(0, {1});
  ASSERT_TRUE(run_until([&] { return a->heard.size() == 1; }));
  EXPECT_EQ(a->mesh->link_count(), 1);
}

TEST_F(MeshTest, PassesOnlyTheClusterFileToAPeerThatCannotSpeakItsFormat) {
  link_up();
  ++listing.version;
  listing.format = Format{99};
  a->mesh->set_cluster(file_of(listing));
  b->send(0, {1});
  EXPECT_FALSE(a->send(1, {2}));
  ASSERT_TRUE(run_until([&] { return !b->files.empty(); }));
  EXPECT_TRUE(a->heard.empty() && b->heard.empty());
}

TEST_F(MeshTest, ANodeThatIsRefusedCallsAgainAsAMessengerWhichTakesTheAuthoritysWarrant) {
  cluster::Cluster older = listing;
  older.nodes[0].key = cluster::sample_key(7).public_key();
  b->start(older);
  const auto call = [&] { return a->mesh->call_those_before(listing.version + 1, NodeId{0}), true; };
  b->authority = wire::SigningKey(wire::random_seed()).public_key();
  ASSERT_TRUE(run_until([&] { return call() && a->losses.size() >= 4; }));
  EXPECT_TRUE(b->messengers.empty());
  b->authority = b->mesh->cluster_file().cluster->authority;
  ASSERT_TRUE(run_until([&] { return call() && !b->messengers.empty(); }));
  EXPECT_EQ(b->messengers.front(), a->key.public_key());
  EXPECT_EQ(a->mesh->link_count(), 0);
}

TEST_F(MeshTest, ReportsADeadPeerAndReachesItOnceRestarted) {
  link_up();
  b.reset();
  ASSERT_TRUE(run_until([&] { return !a->losses.empty(); }));
  b.emplace(1, listing.nodes[1].endpoint.port).start(listing);
  link_up();
}

TEST_F(MeshTest, ReportsAPausedPeerAndThenAStoppedOneAsLost) {
  b_is_paused = true;
  a->send(1, {0});
  ASSERT_TRUE(run_until([&] { return !a->losses.empty(); }));
  a->losses.clear();
  b.reset();
  a->send(1, {0});
  EXPECT_TRUE(run_until([&] { return !a->losses.empty(); }));
}

TEST_F(MeshTest, ClosesAnIdleLinkWithNothingLost) {
  link_up();
  a->mesh->close_idle();
  a->mesh->close_idle();
  b->send(0, {1});  // It crosses the goodbye.
  ASSERT_TRUE(run_until([&] { return !a->heard.empty(); }));
  for (int sweep = 0; sweep < 3; ++sweep) {
    ASSERT_TRUE(run_until([&, turns = 0]() mutable { return ++turns > 5; }));
    a->mesh->close_idle();
  }
  ASSERT_TRUE(run_until([&] { return a->mesh->link_count() + b->mesh->link_count() == 0; }));
  EXPECT_TRUE(a->losses.empty() && b->losses.empty());
  link_up();
}

TEST_F(MeshTest, AnIdleLinkIsClosedOnlyInItsPeersTurn) {
  link_up();
  const auto take_turns = [&](std::initializer_list<std::size_t> turns) {
    for (const std::size_t turn : turns) {
      a->mesh->close_idle(turn, 3);
      ASSERT_TRUE(run_until([&, polls = 0]() mutable { return ++polls > 5; }));
    }
  };
  take_turns({0, 1, 2, 3, 4, 6, 7});
  EXPECT_EQ(a->mesh->link_count(), 1);
  take_turns({8});
  EXPECT_TRUE(run_until([&] { return a->mesh->link_count() == 0; }));
  EXPECT_TRUE(a->losses.empty() && b->losses.empty());
}

TEST_F(MeshTest, DropsFleetingMessagesAndThenBreaksTheLinkWhenThePeerStopsReading) {
  link_up();
  b_is_paused = true;
  const Bytes message(100'000);
  std::size_t bytes_taken = 0;
  while (a->send(1, message, Delivery::kFleeting)) ASSERT_LT(bytes_taken += message.size(), 64 << 20);
  while (a->send(1, message)) ASSERT_LT(bytes_taken += message.size(), 128 << 20);
  EXPECT_TRUE(run_until([&] { return !a->losses.empty(); }));
}

TEST_F(MeshTest, AHeartbeatPassesAnotherRegionsCopyAndWhatIsStaleNeverArrives) {
  link_up();
  const Bytes copy(8 << 20, 7);
  const Bytes heartbeat{1};
  a->send(1, copy);
  EXPECT_TRUE(a->send(1, {2}, Delivery::kFleeting));
  a->mesh->send(NodeId{1}, RegionId{1}, heartbeat, Delivery::kOrdered);
  std::this_thread::sleep_for(250ms);
  a->send(1, {3});
  ASSERT_TRUE(run_until([&] { return b->heard.size() >= 3; }));
  EXPECT_TRUE(b->heard == (std::vector{heartbeat, copy, Bytes{3}}));
  a->mesh->flush();
  EXPECT_EQ(a->mesh->messages_expired(), 1);
}

TEST_F(MeshTest, AGoodbyeWaitsForAllThatIsQueued) {
  link_up();
  const Bytes copy(8 << 20, 7);
  a->send(1, copy);
  a->mesh->close_idle();
  a->mesh->close_idle();
  ASSERT_TRUE(run_until([&] { return a->mesh->link_count() == 0; }));
  EXPECT_TRUE(b->heard == std::vector<Bytes>{copy});
  EXPECT_TRUE(a->losses.empty() && b->losses.empty());
}

TEST_F(MeshTest, CutsOffARevokedNodeAndRefusesItsCalls) {
  link_up();
  listing.nodes[0].standing = cluster::Standing::kRevoked;
  b->mesh->set_cluster(file_of(listing));
  ASSERT_TRUE(run_until([&] { return !a->losses.empty(); }));
  a->send(1, {1});
  ASSERT_TRUE(run_until([&] { return a->losses.size() == 2; }));
  EXPECT_EQ(a->losses.back(), kKeyRefused);
  EXPECT_TRUE(b->heard.empty());
}

TEST_F(MeshTest, SendsNothingToAStrangerAtANodesAddress) {
  b.reset();
  b.emplace(9, listing.nodes[1].endpoint.port).start(listing);
  a->send(1, {1});
  ASSERT_TRUE(run_until([&] { return !a->losses.empty(); }));
  EXPECT_TRUE(b->heard.empty());
}

class HeirTest : public MeshTest {
 protected:
  // It has as many predecessors as a welcome must have room for.
  void replace_b(const wire::SigningKey& signer) {
    const std::uint16_t port = listing.nodes[1].endpoint.port;
    b.reset();
    listing.nodes.push_back(listing.nodes[1]);
    listing.nodes[1].standing = cluster::Standing::kRevoked;
    listing.nodes[2].id = NodeId{2};
    listing.nodes[2].key = cluster::sample_key(2).public_key();
    listing.place_regions();
    ++listing.version;
    b.emplace(2, port).start(listing);
    b->succession = {NodeId{2}, listing.nodes[2].key,
                     std::vector(wire::Succession::kMostPredecessors, NodeId{1})};
    b->succession.signature = wire::sign(signer, b->succession);
  }
};

TEST_F(HeirTest, ANodeThatReplacedAPeerPassesItsFileAndNoMessage) {
  replace_b(cluster::sample_authority());
  a->send(1, {1});
  ASSERT_TRUE(run_until([&] { return b->mesh->has_link(NodeId{0}); }));
  b->send(0, {2});
  ASSERT_TRUE(run_until([&] { return !a->files.empty() && !a->losses.empty(); }));
  EXPECT_EQ(a->files.front(), *b->mesh->cluster_file().bytes);
  EXPECT_TRUE(a->heard.empty() && b->heard.empty());
}

TEST_F(HeirTest, OneThatTheAuthorityDidNotNameGetsNoLink) {
  replace_b(wire::SigningKey({8}));
  a->send(1, {1});
  ASSERT_TRUE(run_until([&] { return !a->losses.empty(); }));
  EXPECT_EQ(b->mesh->link_count(), 0);
  EXPECT_FALSE(a->mesh->is_behind());
}

TEST_F(MeshTest, PassesANewerClusterFileToTheOlderEndAlone) {
  ++listing.version;
  b->mesh->set_cluster(file_of(listing));
  link_up();
  ASSERT_TRUE(run_until([&] { return !a->files.empty(); }));
  EXPECT_EQ(a->files.front(), *b->mesh->cluster_file().bytes);
  EXPECT_TRUE(b->files.empty());
}

TEST_F(MeshTest, AsksOnePeerAtATimeForANewerClusterFile) {
  link_up();
  ++listing.version;
  const Instant announced = read_clocks().mono;
  for (int peer = 0; peer < 3; ++peer) b->mesh->set_cluster(file_of(listing));
  ASSERT_TRUE(run_until([&] { return a->files.size() >= 2; }));  // As if the first had never come.
  EXPECT_GE(read_clocks().mono - announced, 250ms);

  a->mesh->set_cluster(file_of(listing));
  const std::size_t copies = a->files.size();
  const Instant taken = read_clocks().mono;
  ASSERT_TRUE(run_until([&] { return read_clocks().mono - taken > 400ms; }));
  EXPECT_EQ(a->files.size(), copies);
}

TEST_F(MeshTest, GivesARevokedNodeItsDismissalAndNotTheFile) {
  link_up();
  ++listing.version;
  listing.nodes[0].standing = cluster::Standing::kRevoked;
  b->mesh->set_cluster(file_of(listing));
  ASSERT_TRUE(run_until([&] { return !a->losses.empty(); }));
  ASSERT_EQ(a->dismissals.size(), 1);
  EXPECT_TRUE(cluster::is_dismissal(a->dismissals.front(), a->key.public_key(), listing.authority));
  EXPECT_FALSE(cluster::is_dismissal(a->dismissals.front(), b->key.public_key(), listing.authority));
  EXPECT_TRUE(a->files.empty());
}

TEST_F(MeshTest, CutsOffANodeWhoseIdARivalFileGivesToAnother) {
  link_up();
  listing.nodes[0].key = cluster::sample_key(9).public_key();
  b->mesh->set_cluster(file_of(listing));
  a->send(1, {1});
  ASSERT_TRUE(run_until([&] { return !a->losses.empty(); }));
  EXPECT_TRUE(b->heard.empty());
}

TEST_F(MeshTest, PassesRivalFilesOfOneVersionBothWays) {
  listing.hold_all_flags = true;
  b->mesh->set_cluster(file_of(listing));
  link_up();
  EXPECT_TRUE(run_until([&] { return !a->files.empty() && !b->files.empty(); }));
}

TEST_F(MeshTest, ANodeWithNothingToSendStillHearsOfANewerFile) {
  ++listing.version;
  b->mesh->set_cluster(file_of(listing));
  a->mesh->stay_in_touch(NodeId{0});
  EXPECT_TRUE(run_until([&] { return !a->files.empty(); }));
}

TEST_F(MeshTest, SendsAWholeClusterFileToAPeerThatLacksTheOneThatItsChangeIsFrom) {
  link_up();
  listing.history.push_back({.detail = std::string(100'000, 'x')});
  ++listing.version;
  const cluster::ClusterFile missed = file_of(listing);
  ++listing.version;
  cluster::ClusterFile newest = file_of(listing);
  newest.change = cluster::change_between(missed, newest);
  ASSERT_TRUE(newest.change);
  b->mesh->set_cluster(newest);
  ASSERT_TRUE(run_until([&] { return !a->files.empty(); }));
  EXPECT_EQ(a->files.front(), *newest.bytes);
  EXPECT_TRUE(a->losses.empty());
}

TEST_F(MeshTest, OtherMessagesOvertakeALargeClusterFile) {
  link_up();
  ++listing.version;
  listing.history.push_back({.detail = std::string(40 << 20, 'x')});
  b->mesh->set_cluster(file_of(listing));
  ASSERT_TRUE(run_until([&] { return a->mesh->is_behind(); }));
  ASSERT_TRUE(run_until([&, turns = 0]() mutable { return ++turns > 2; }));
  b->send(0, {1});
  ASSERT_TRUE(run_until([&] { return !a->heard.empty(); }));
  EXPECT_TRUE(a->files.empty());

  ASSERT_TRUE(run_until([&] { return !a->files.empty(); }));
  EXPECT_TRUE(a->files.front() == *b->mesh->cluster_file().bytes);
  EXPECT_TRUE(a->losses.empty() && b->losses.empty());
  a->mesh->set_cluster(b->mesh->cluster_file());
  EXPECT_FALSE(a->mesh->is_behind());
}

TEST_F(MeshTest, LargeMessagesBreakNeitherADialNorALink) {
  const Bytes copy(24 << 20);
  for (const std::size_t expected : {3, 6}) {
    for (const Bytes& message : {copy, copy, Bytes{1}}) EXPECT_TRUE(a->send(1, message));
    ASSERT_TRUE(run_until([&] { return b->heard.size() == expected || !a->losses.empty(); }));
    EXPECT_TRUE(a->losses.empty());
  }
}

}  // namespace
}  // namespace harborline::link
