#include "cluster/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

namespace harborline::cluster {
namespace {

std::vector<NodeId> first_nodes(std::size_t count) {
  std::vector<NodeId> nodes;
  nodes.reserve(count);
  for (std::size_t id = 0; id < count; ++id) nodes.push_back(static_cast<NodeId>(id));
  return nodes;
}

// The most that a node has of the first `places`, less the fewest.
int imbalance(const Placement& placement, const std::vector<NodeId>& nodes, std::size_t places) {
  std::map<NodeId, int> counts;
  for (const auto& region : placement) {
    for (std::size_t place = 0; place < std::min(places, region.size()); ++place) ++counts[region[place]];
  }
  const auto [least, most] = std::ranges::minmax(nodes, {}, [&](NodeId node) { return counts[node]; });
  return counts[most] - counts[least];
}

int replicas_moved(const Placement& before, const Placement& after) {
  int moved = 0;
  for (std::size_t region = 0; region < before.size(); ++region) {
    const std::set<NodeId> old(before[region].begin(), before[region].begin() + kActivePerRegion);
    for (std::size_t place = 0; place < kActivePerRegion; ++place)
      moved += old.contains(after[region][place]) ? 0 : 1;
  }
  return moved;
}

TEST(Placement, IsEvenAndNeverRepeatsANodeAtAnySize) {
  for (const std::size_t regions : {1, 2, 7, 40, 120}) {
    for (const std::size_t node_count : {1, 2, 3, 4, 6, 8, 50, 120, 200}) {
      SCOPED_TRACE(testing::Message() << regions << " regions on " << node_count << " nodes");
      const auto nodes = first_nodes(node_count);
      const Placement placement = place({}, regions, {nodes});
      ASSERT_EQ(placement.size(), regions);
      for (const auto& region : placement) {
        EXPECT_EQ(region.size(), std::min(node_count, kActivePerRegion + kSparesPerRegion));
        EXPECT_EQ(std::set(region.begin(), region.end()).size(), region.size());
      }
      EXPECT_LE(imbalance(placement, nodes, 1), 1);
      EXPECT_LE(imbalance(placement, nodes, kActivePerRegion), 1);
    }
  }
}

TEST(Placement, GivesEachLeaderOneRunOfRegions) {
  const Placement placement = place({}, 120, {first_nodes(8)});
  for (std::size_t region = 0; region < placement.size(); ++region)
    EXPECT_EQ(raw(placement[region].front()), region / 15);
}

TEST(Placement, SpreadsALeadersRegionsOverAllTheOthers) {
  std::map<NodeId, std::map<NodeId, int>> heirs;
  for (const auto& region : place({}, 120, {first_nodes(8)})) ++heirs[region[0]][region[1]];
  for (const auto& [leader, counts] : heirs) {
    EXPECT_EQ(counts.size(), 7);
    for (const auto& [heir, count] : counts) EXPECT_LE(count, 3);
  }
}

TEST(Placement, StaysAsItIsWhenTheNodesDo) {
  const Placement placement = place({}, 120, {first_nodes(7)});
  EXPECT_EQ(place(placement, 120, {first_nodes(7)}), placement);
}

TEST(Placement, MovesOnlyANewNodesShareToIt) {
  const Placement before = place({}, 120, {first_nodes(8)});
  const Placement after = place(before, 120, {first_nodes(9)});
  EXPECT_LE(imbalance(after, first_nodes(9), 1), 1);
  EXPECT_LE(imbalance(after, first_nodes(9), kActivePerRegion), 1);
  EXPECT_LE(replicas_moved(before, after), 360 / 9 + 5);
}

TEST(Placement, MovesLittleMoreThanADrainedNodeHad) {
  for (const std::size_t node_count : {8, 120}) {
    const Placement before = place({}, 120, {first_nodes(node_count)});
    auto rest = first_nodes(node_count);
    rest.erase(rest.begin() + 3);
    const Placement after = place(before, 120, {rest});
    for (const auto& region : after) EXPECT_EQ(std::ranges::count(region, NodeId{3}), 0);
    EXPECT_LE(imbalance(after, rest, kActivePerRegion), 1);
    EXPECT_LE(replicas_moved(before, after), 360 / node_count + 5);
  }
}

}  // namespace
}  // namespace harborline::cluster
