// A region in a cluster that has more nodes than the six that it prefers.
#include <gtest/gtest.h>

#include "replica/timing.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

// Node k is in zone k % zones.
class ZonedRig : public Rig {
 public:
  ZonedRig(int nodes, int zones, std::uint64_t seed = 1) : Rig(nodes, seed), nodes_(nodes), zones_(zones) {
    for (int node = 0; node < nodes; ++node) {
      layout.active.push_back(static_cast<NodeId>(node));
      layout.zones.push_back(zones > 0 ? 1 + node % zones : 0);
    }
    prefer({0, 1, 2, 3, 4, 5});
  }

  void to_zone(int zone, void (Rig::*action)(int)) {
    for (int node = zone; node < nodes_; node += zones_) (this->*action)(node);
  }
  std::vector<int> members_by_zone() {
    std::vector<int> counts(zones_);
    for (const int member : members()) ++counts[member % zones_];
    return counts;
  }

 private:
  int nodes_;
  int zones_;
};

const std::set<int> kPreferred{0, 1, 2, 3, 4};

TEST(Rebuilding, UsesAnyNodeAndGoesBackToThePreferredOnes) {
  ZonedRig rig(16, 0);
  for (int node = 0; node < 6; ++node) {
    rig.kill(node);
    rig.run(kAbsence + 5s);
    ASSERT_EQ(rig.members().size(), kMembers) << node;
    EXPECT_GT(*rig.members().begin(), node);
  }
  for (int node = 0; node < 6; ++node) rig.start(node);
  rig.run(20s);
  EXPECT_EQ(rig.members(), kPreferred);
  EXPECT_EQ(rig.leader(), 0);
}

TEST(Rebuilding, AfterALostZoneIsAsSpreadAsTheRestAllowAndIsUndoneWhenItReturns) {
  for (const int zones : {3, 4, 10}) {
    for (int lost = 0; lost < std::min(zones, 5); ++lost) {
      SCOPED_TRACE(testing::Message() << lost << " of " << zones);
      ZonedRig rig(30, zones);
      rig.to_zone(lost, &Rig::cut_power);
      rig.run(kAbsence + 6s);
      ASSERT_EQ(rig.members().size(), kMembers);
      EXPECT_EQ(rig.members_by_zone()[lost], 0);
      EXPECT_EQ(std::ranges::max(rig.members_by_zone()), (5 + zones - 2) / (zones - 1));
      rig.to_zone(lost, &Rig::start);
      rig.run(15s);
      EXPECT_EQ(rig.members(), kPreferred);
      EXPECT_LT(rig.longest_leaderless, 300ms);
    }
  }
}

TEST(Rebuilding, PrefersAnyNodeOfTheLostOnesZoneToASpareThatWouldCrowdAnother) {
  ZonedRig rig(12, 5);
  rig.kill(2);
  rig.run(kAbsence + 3s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 3, 4, 7}));
  const std::uint32_t epoch = rig.epoch();
  EXPECT_EQ(rig.run_until([&] { return rig.members().contains(5); }, 20s), 20s);
  EXPECT_EQ(rig.epoch(), epoch);
}

TEST(Rebuilding, RestoresTheSpreadThoughOnlyAnUnpreferredNodeOfAZoneReturns) {
  ZonedRig rig(12, 3);
  rig.to_zone(2, &Rig::kill);
  rig.run(kAbsence + 6s);
  rig.start(11);
  rig.run(15s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 3, 4, 11}));
}

TEST(Rebuilding, InvitesNoDrainedNodeAndASoleMemberOnlyThePreferred) {
  ZonedRig rig(8, 0);
  std::erase(rig.layout.active, NodeId{6});
  for (const int node : {4, 5, 7}) rig.kill(node);
  rig.run(kAbsence + 6s);
  EXPECT_EQ(rig.members(), (std::set{0, 1, 2, 3}));

  Rig sole(3, 1, 1);
  sole.kill(1);
  sole.layout.active = {NodeId{0}, NodeId{1}, NodeId{2}};
  sole.prefer({0, 1});
  sole.run(10s);
  EXPECT_EQ(sole.members(), std::set{0});
}

TEST(ActiveFollowers, AreInOtherZonesThanTheirLeaderAndEachOther) {
  ZonedRig rig(6, 3);
  rig.prefer({0, 3, 1, 4, 2, 5});
  rig.run(2s);
  const std::span<const Peer> active = rig.at(0).peers(kRegion);
  ASSERT_EQ(active.size(), kActiveFollowers);
  EXPECT_EQ(active[0].node, NodeId{1});
  EXPECT_EQ(active[1].node, NodeId{2});
  EXPECT_EQ(rig.status(4).route.members,
            (std::vector{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}}));
}

// The rig checks that no commit is lost. Zones go and come at any step of the moves that the last one set
// off.
TEST(Rebuilding, LosesNoCommitWhileZonesComeAndGo) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const int zones = 3 + static_cast<int>(seed % 3);
    ZonedRig rig(12, zones, seed);
    for (int turn = 0; turn < 6; ++turn) {
      const int zone = static_cast<int>(rig.draw(zones));
      const bool pauses = rig.draw(2) == 0;
      rig.to_zone(zone, pauses ? &Rig::pause : &Rig::cut_power);
      rig.run(rig.draw(2) * kAbsence + rig.draw(4000) * 1ms);
      rig.to_zone(zone, pauses ? &Rig::resume : &Rig::start);
      rig.run(rig.draw(6000) * 1ms);
    }
    rig.run(20s);
    EXPECT_EQ(rig.members(), kPreferred);
  }
}

}  // namespace
}  // namespace harborline::replica
