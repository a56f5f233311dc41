// A vehicle finds a node that serves it, whatever the nodes that it knows say or have become.
#include <gtest/gtest.h>

#include "tests/client/rig.h"

namespace harborline::client {
namespace {

using samples::contact;

bool has_trusted_scene(const Rig& rig) {
  return std::ranges::any_of(rig.scenes,
                             [](const Delivered& scene) { return !scene.held->frame.head.degraded; });
}

TEST(ClientSearch, LeavesACutOffNodeForOneThatASeedNames) {
  Rig rig;
  rig.route_to({0, 1});
  rig.warm_up();
  rig.nodes[0].degraded = true;
  rig.nodes[0].steering = rig.core.steering();
  rig.nodes[1].alive = false;
  rig.nodes[3].refusal = Refusal::kUnserved;
  rig.route_to({0, 1, 2});
  rig.drive(50);
  EXPECT_TRUE(has_trusted_scene(rig));
}

TEST(ClientSearch, AsksASeedWhenANodesOwnMapOrClockRefusesIt) {
  for (const Refusal cause : {Refusal::kOffMap, Refusal::kLate}) {
    Rig rig;
    rig.warm_up();
    rig.nodes[0].refusal = cause;
    rig.drive(6);
    EXPECT_TRUE(has_trusted_scene(rig));
  }
}

TEST(ClientSearch, SpendsNoTurnOnSeedsThatAreItsSilentContacts) {
  Rig rig(20, {}, {contact(0), contact(1), contact(2), contact(3)});
  rig.warm_up();
  for (Rig::Node& node : rig.nodes) node.alive = false;
  for (int outage = 0; outage < 8; ++outage) {
    rig.nodes[3].alive = false;
    rig.drive(100 + outage);
    rig.scenes.clear();
    rig.nodes[3].alive = true;
    rig.drive(24);
    EXPECT_TRUE(has_trusted_scene(rig)) << outage;
  }
}

// Its only seed was node 9, at the address where node 3 is now.
std::size_t scenes_after_notice(const wire::SigningKey& signer, NodeId predecessor) {
  Rig rig(20, {}, {{NodeId{9}, contact(3).endpoint, contact(9).key}});
  wire::Succession succession{NodeId{3}, contact(3).key, {predecessor}};
  succession.signature = wire::sign(signer, succession);
  rig.nodes[3].succession = succession;
  rig.drive(3);
  return rig.scenes.size();
}

TEST(ClientSearch, TakesASeedsHeirOnItsOwnAuthoritysWordAlone) {
  EXPECT_EQ(scenes_after_notice(samples::authority(), NodeId{9}), 3);
  EXPECT_EQ(scenes_after_notice(samples::authority(), NodeId{8}), 0);
  EXPECT_EQ(scenes_after_notice(wire::SigningKey({8}), NodeId{9}), 0);
}

std::size_t scenes_after_dismissal(const wire::SigningKey& named, const wire::SigningKey& signer) {
  Rig rig(20, {.revoked_keys = std::vector<wire::PublicKey>{}});
  rig.warm_up();
  wire::Dismissals dismissals{rig.core.run(), named.public_key()};
  for (const std::uint8_t node : {0, 1, 2, 3})
    dismissals.list.push_back(wire::dismiss(signer, contact(node).key));
  rig.core.on_datagram(wire::datagram_of_dismissals(dismissals), rig.now);
  rig.drive(3);
  EXPECT_EQ(rig.nodes[0].requests.size(), rig.scenes.size()) << "a revoked node is sent no report";
  return rig.scenes.size();
}

TEST(ClientSearch, ShutsOutANodeOnItsOwnAuthoritysWordAlone) {
  const wire::SigningKey other({8});
  EXPECT_EQ(scenes_after_dismissal(samples::authority(), samples::authority()), 0);
  EXPECT_EQ(scenes_after_dismissal(samples::authority(), other), 3);
  EXPECT_EQ(scenes_after_dismissal(other, other), 3);
}

TEST(ClientSearch, FindsTheHeirOfASeedThatItKnowsToBeRevoked) {
  Rig rig(20, {.revoked_keys = std::vector{contact(9).key}},
          {{NodeId{9}, contact(3).endpoint, contact(9).key}});
  wire::Succession& succession =
      rig.nodes[3].succession.emplace(wire::Succession{NodeId{3}, contact(3).key, {NodeId{9}}});
  succession.signature = wire::sign(samples::authority(), succession);
  rig.drive(3);
  EXPECT_EQ(rig.scenes.size(), 3);
}

TEST(Dismissals, FitADatagram) {
  EXPECT_LE(
      wire::datagram_of_dismissals({.list = std::vector<wire::Dismissal>(wire::Dismissals::kMost)}).size(),
      wire::kMaxDatagramBytes);
}

TEST(Notice, IsNotGenuineFromAnotherAuthority) {
  const wire::SigningKey other({8});
  wire::Notice notice{.authority = other.public_key()};
  notice.succession.signature = wire::sign(other, notice.succession);
  EXPECT_FALSE(notice.is_genuine(samples::credentials("v1").certificate));
}

TEST(Notice, IsNoLongerThanTheShortestDatagramThatDrawsIt) {
  Bytes introduction;
  std::uint32_t counter = 0;
  wire::seal_message(
      wire::CertifiedHeader{}, {}, {}, counter, [] { return 0; }, introduction);
  wire::Notice notice;
  notice.succession.predecessors.resize(wire::Succession::kMostPredecessors);
  EXPECT_LE(wire::datagram_of(notice).size(), introduction.size());
}

TEST(ClientSearch, TriesANodeAtItsRememberedAddressAndAtThatOfTheCredentials) {
  const wire::Contact elsewhere{NodeId{0}, contact(3).endpoint, contact(0).key};
  for (const bool has_moved : {true, false}) {
    Rig rig(20, {.last_known = {has_moved ? contact(0) : elsewhere}}, {has_moved ? elsewhere : contact(0)});
    rig.nodes[3].alive = false;
    rig.drive(5);
    EXPECT_TRUE(has_trusted_scene(rig));
  }
}

}  // namespace
}  // namespace harborline::client
