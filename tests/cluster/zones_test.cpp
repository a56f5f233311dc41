#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "cluster/placement.h"
#include "cluster/registry.h"
#include "tests/cluster/sample.h"

namespace harborline::cluster {
namespace {

Layout zones_of(const std::vector<int>& sizes) {
  Layout layout;
  for (std::size_t zone = 0; zone < sizes.size(); ++zone)
    layout.zones.insert(layout.zones.end(), sizes[zone], zone + 1);
  for (std::size_t node = 0; node < layout.zones.size(); ++node)
    layout.active.push_back(static_cast<NodeId>(node));
  return layout;
}

// In any one zone, of any region's first `places`.
int most_together(const Placement& placement, const Layout& layout, std::size_t places) {
  int most = 0;
  for (const std::vector<NodeId>& nodes : placement) {
    std::map<int, int> counts;
    for (const NodeId node : std::span(nodes).first(places))
      most = std::max(most, ++counts[layout.zone_of(node)]);
  }
  return most;
}

std::vector<int> loads(const Placement& placement, const Layout& layout) {
  std::vector<int> counts(layout.active.size());
  for (const std::vector<NodeId>& nodes : placement) {
    for (const NodeId node : std::span(nodes).first(kActivePerRegion)) ++counts[raw(node)];
  }
  return counts;
}

TEST(Zones, NoZoneOfThreeOrMoreHasTwoActiveReplicasOrThreeMembers) {
  for (const std::vector<int>& sizes : std::vector<std::vector<int>>{
           {2, 2, 1}, {2, 2, 2}, {4, 4, 4}, {9, 2, 1}, {40, 40, 40}, {20, 1, 1, 1}, std::vector(10, 12)}) {
    for (const std::size_t regions : {1, 7, 120, 300}) {
      SCOPED_TRACE(testing::PrintToString(sizes) + " " + std::to_string(regions));
      const Layout layout = zones_of(sizes);
      const Placement placement = place({}, regions, layout);
      EXPECT_EQ(most_together(placement, layout, kActivePerRegion), 1);
      EXPECT_EQ(most_together(placement, layout, kMembersPerRegion), sizes.size() < 5 ? 2 : 1);
      EXPECT_EQ(place(placement, regions, layout), placement);
    }
  }
}

TEST(Zones, OfEqualSizeHaveEvenLoads) {
  for (const Layout& layout : {zones_of({4, 4, 4}), zones_of({40, 40, 40}), zones_of(std::vector(10, 12))}) {
    const auto [least, most] = std::ranges::minmax(loads(place({}, 120, layout), layout));
    EXPECT_LE(most - least, 1);
  }
}

TEST(Zones, GivenLaterMoveNoLeaderAndSpreadEveryRegion) {
  const Layout layout = zones_of({4, 4, 4});
  const Placement before = place({}, 120, {layout.active});
  ASSERT_GT(most_together(before, layout, kMembersPerRegion), 2);
  const Placement after = place(before, 120, layout);
  EXPECT_EQ(most_together(after, layout, kMembersPerRegion), 2);
  for (std::size_t region = 0; region < after.size(); ++region)
    EXPECT_EQ(after[region][0], before[region][0]);
}

TEST(Zones, ARegionNeedsThoseWithoutWhichItsWorkingMembersAreNoMajority) {
  const Layout layout = zones_of({2, 2, 1});
  const std::span<const NodeId> all = layout.active;
  EXPECT_TRUE(zones_needed(all, 5, layout).empty());
  EXPECT_EQ(zones_needed(all.subspan(1), 5, layout), std::set<std::uint16_t>{2});
  EXPECT_EQ(zones_needed(all.first(4), 4, layout), (std::set<std::uint16_t>{1, 2}));
  EXPECT_TRUE(zones_needed(all.first(3), 5, {}).empty());
}

TEST(Zones, WithoutThemNoTenthOfTheCityHasThreeOfARegionsMembers) {
  for (const int columns : {11, 30, 120}) {
    std::vector<Vec2> centres;
    for (int region = 0; region < 120; ++region) {
      const int row = region / columns;
      centres.push_back(Vec2{static_cast<float>(region % columns), static_cast<float>(row)} * 500);
    }
    const Layout layout{zones_of({120}).active};
    const Placement placement = place({}, centres.size(), layout, centres);
    for (const Vec2 outage : centres) {
      std::vector<std::size_t> nearest(centres.size());
      std::iota(nearest.begin(), nearest.end(), 0);
      std::ranges::stable_sort(nearest, {},
                               [&](std::size_t region) { return norm(centres[region] - outage); });
      std::set<NodeId> dark;
      for (const std::size_t region : std::span(nearest).first(12)) dark.insert(placement[region][0]);
      const auto is_dark = [&](NodeId node) { return dark.contains(node); };
      for (const std::vector<NodeId>& nodes : placement)
        ASSERT_LE(std::ranges::count_if(std::span(nodes).first(kMembersPerRegion), is_dark), 2) << columns;
    }
    EXPECT_LE(std::ranges::max(loads(placement, layout)), kActivePerRegion + 1);
  }
}

TEST(Zones, SurviveTheClusterFileAndEachHasOneOfAVehiclesFirstSeeds) {
  Cluster cluster = sample_cluster(24);
  for (Node& node : cluster.nodes) node.zone = fmt::format("hall {}", raw(node.id) % 3);
  const auto opened = file_of(cluster).cluster;
  ASSERT_EQ(opened->zones(), (std::vector<std::string>{"hall 0", "hall 1", "hall 2"}));
  const Issuer issuer(sample_authority(), opened);
  for (int vehicle = 0; vehicle < 20; ++vehicle) {
    const std::vector<wire::Contact> seeds = issuer.credentials_of({.name = std::to_string(vehicle)}).seeds;
    std::set<std::string> zones;
    for (const wire::Contact& seed : std::span(seeds).first(3)) zones.insert(opened->find(seed.node)->zone);
    EXPECT_EQ(zones.size(), 3);
  }
}

}  // namespace
}  // namespace harborline::cluster
