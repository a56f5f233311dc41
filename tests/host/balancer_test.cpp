#include "host/balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace harborline::host {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RegionId kLarge{1};
constexpr RegionId kSmall{2};
const std::vector kPreferred{NodeId{0}, NodeId{1}, NodeId{2}};

Balancer::Decision after(int intervals, Balancer& balancer, const std::vector<Balancer::Seat>& seats) {
  for (int interval = 1; interval < intervals; ++interval) balancer.decide(seats);
  return balancer.decide(seats);
}

// Lanes that are all members of every region, and hand one over as soon as they rank another first.
class Lanes {
 public:
  struct Region {
    float cost = 0;
    int home = 0;
    int leader = home;
    bool has_suspect = false;
    bool is_stuck = false;  // Its handovers fail.
  };

  Lanes(int count, std::vector<Region> all) : regions(std::move(all)) {
    for (int lane = 0; lane < count; ++lane) balancers_.emplace_back(static_cast<NodeId>(lane));
  }

  void run(int intervals) {
    for (; intervals > 0; --intervals, now_ += Balancer::kInterval) {
      std::vector<Balancer::Load> told(regions.size());
      for (std::size_t region = 0; region < regions.size(); ++region)
        told[region] = balancers_[regions[region].leader].load_to_shed(static_cast<RegionId>(region));
      std::vector<Balancer::Decision> decisions(balancers_.size());
      for (int lane = 0; lane < std::ssize(balancers_); ++lane)
        decisions[lane] = balancers_[lane].decide(seats_of(lane, told));
      for (int lane = 0; lane < std::ssize(balancers_); ++lane)
        deliver(static_cast<NodeId>(lane), decisions[lane]);
      for (std::size_t region = 0; region < regions.size(); ++region) hand_over(region);
    }
  }
  float greatest_load() const {
    std::vector<float> loads(balancers_.size());
    for (const Region& region : regions) loads[region.leader] += region.cost;
    return std::ranges::max(loads);
  }

  std::vector<Region> regions;
  int moves = 0;

 private:
  std::vector<Balancer::Seat> seats_of(int lane, const std::vector<Balancer::Load>& told) const {
    std::vector<Balancer::Seat> seats;
    seats.reserve(regions.size());
    for (const auto [cost, home, leader, has_suspect, is_stuck] : regions) {
      seats.push_back({static_cast<RegionId>(seats.size()), cost, leader == lane, home == lane, false,
                       static_cast<NodeId>(leader), leader == lane ? Balancer::Load{} : told[seats.size()]});
      seats.back().has_suspect = has_suspect && leader == lane;
    }
    return seats;
  }
  void deliver(NodeId from, const Balancer::Decision& decision) {
    const auto decline = [this](NodeId node, RegionId region) {
      for (Balancer& balancer : balancers_) balancer.note_declined(node, region, now_);
    };
    for (const RegionId region : decision.declined) decline(from, region);
    for (const Balancer::Bid& bid : decision.bids) {
      if (balancers_[raw(bid.leader)].grant(bid.region, from, bid.load)) decline(bid.leader, bid.region);
    }
    balancers_[raw(from)].refresh(now_);
  }
  void hand_over(std::size_t index) {
    Region& region = regions[index];
    if (region.is_stuck) return;
    std::vector<NodeId> preferred(balancers_.size());
    for (std::size_t place = 0; place < preferred.size(); ++place)
      preferred[place] = static_cast<NodeId>((region.home + place) % preferred.size());
    const int first = raw(
        balancers_[region.leader].order(static_cast<RegionId>(index), preferred, preferred.size()).front());
    moves += std::exchange(region.leader, first) != first ? 1 : 0;
  }

  std::vector<Balancer> balancers_;
  Instant now_;
};

TEST(Balancer, AFullLaneShedsItsSmallerRegionAndTakesItBackOnlyWithRoomToSpare) {
  Lanes lanes(2, {{0.2F, 0}, {0.52F, 0}, {0.3F, 1}});
  lanes.run(2);
  EXPECT_EQ(lanes.moves, 0);
  lanes.run(1);
  EXPECT_EQ(lanes.regions[0].leader, 1);
  lanes.regions[1].cost = 0.39F;
  lanes.run(60);
  lanes.regions[1].cost = 0.26F;
  lanes.run(9);
  EXPECT_EQ(lanes.moves, 1);
  lanes.run(4);
  EXPECT_EQ(lanes.regions[0].leader, 0);
  EXPECT_EQ(lanes.moves, 2);
}

TEST(Balancer, ALaneThatAGuestFillsPassesItOnAndKeepsItsOwnRegion) {
  Lanes lanes(3, {{0.2F, 0}, {.cost = 0.52F, .home = 1, .leader = 0}, {0.6F, 1}});
  lanes.run(3);
  EXPECT_EQ(lanes.regions[1].leader, 2);
  lanes.run(60);
  EXPECT_EQ(lanes.moves, 1);
}

TEST(Balancer, ALaneKeepsItsOnlyRegionHoweverLarge) {
  Lanes lanes(3, {{3, 0}});
  lanes.run(20);
  EXPECT_EQ(lanes.moves, 0);
}

TEST(Balancer, LargeRegionsSpreadThoughNoLaneHasRoomForOne) {
  std::vector<Lanes::Region> regions(3, {0.45F, 0});
  for (int region = 0; region < 50; ++region) regions.push_back({0.05F, region % 5});
  Lanes lanes(5, regions);
  lanes.run(8);
  EXPECT_LT(lanes.greatest_load(), 0.9F);  // The mean is 0.77.
  const int moves = lanes.moves;
  lanes.run(60);
  EXPECT_EQ(lanes.moves, moves);
}

TEST(Balancer, TwoLargeRegionsPartThoughEveryOtherLaneIsNearlyFull) {
  std::vector<Lanes::Region> regions(2, {0.7F, 0});
  for (int region = 0; region < 56; ++region) regions.push_back({0.1F, 1 + region % 7});
  Lanes lanes(8, regions);
  lanes.run(8);
  EXPECT_LT(lanes.greatest_load(), 0.91F);  // The mean is 0.875.
  const int moves = lanes.moves;
  lanes.run(60);
  EXPECT_EQ(lanes.moves, moves);
}

TEST(Balancer, ALoneLargeRegionIsNotPassedToALaneThatItWouldOverload) {
  std::vector<Lanes::Region> regions{{0.7F, 0}, {0.2F, 0}, {0.2F, 0}};
  for (int region = 0; region < 20; ++region) regions.push_back({0.1F, region % 5});
  Lanes lanes(5, regions);
  lanes.run(8);
  EXPECT_EQ(lanes.regions[0].leader, 0);
  EXPECT_LT(lanes.greatest_load(), 0.91F);
}

TEST(Balancer, ALaneThatComesBackTakesItsRegionsAFewAtATime) {
  std::vector<Lanes::Region> regions(6);
  for (int region = 0; region < 6; ++region) regions[region] = {0.1F, 0, 1 + region % 2};
  Lanes lanes(3, regions);
  for (int interval = 0; interval < 10; ++interval) {
    const int moves = lanes.moves;
    lanes.run(1);
    EXPECT_LE(lanes.moves - moves, 2);
  }
  EXPECT_THAT(lanes.regions, testing::Each(testing::Field(&Lanes::Region::leader, 0)));
}

TEST(Balancer, ARegionWithASuspectStaysForAsLongAsACatchMayTake) {
  Lanes full(2, {{.cost = 0.2F, .has_suspect = true}, {0.52F, 0}, {0.3F, 1}});
  Lanes away(2, {{.cost = 0.2F, .leader = 1, .has_suspect = true}});
  for (Lanes* lanes : {&full, &away}) {
    lanes->run(4);
    EXPECT_EQ(lanes->moves, 0);
    lanes->run(2);
    EXPECT_EQ(lanes->moves, 1);
  }
}

// Expected to fail: CK2. Each liar is a suspect for two intervals, and the next comes before it is caught.
TEST(Balancer, NoneOfSeveralSuspectsInARowMeetsAMove) {
  const auto moves_among = [](int suspects) {
    Lanes lanes(2, {{.cost = 0.2F, .has_suspect = true}, {0.52F, 0}, {0.3F, 1}});
    lanes.run(2 * suspects);
    return lanes.moves;
  };
  ASSERT_EQ(moves_among(2), 0);
  const int moves = moves_among(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(moves, 0), "moves");
}

TEST(Balancer, ALaneShedsAnotherRegionWhenOneCannotBeHandedOver) {
  Lanes lanes(2, {{.cost = 0.28F, .is_stuck = true}, {0.25F, 0}, {0.25F, 0}, {0.3F, 1}});
  lanes.run(10);
  EXPECT_LT(lanes.greatest_load(), Balancer::kFull);
}

TEST(Balancer, ManyFullLanesDoNotSwampAnEmptyOne) {
  std::vector<Lanes::Region> regions(36);
  for (int region = 0; region < 36; ++region) regions[region] = {0.1F, region % 4};
  Lanes lanes(5, regions);
  for (int interval = 0; interval < 30; ++interval) {
    lanes.run(1);
    EXPECT_LT(lanes.greatest_load(), 0.91F);
  }
  EXPECT_LT(lanes.greatest_load(), 0.81F);
  EXPECT_LE(lanes.moves, 12);
}

TEST(Balancer, ALaneAsksForItsRegionBackAfterExactlyTenIntervalsWithRoom) {
  Balancer balancer(NodeId{2});
  const auto declined_after = [&](int intervals, float load) {
    return after(intervals, balancer, {{kSmall, 0.2F, false, true}, {kLarge, load, true, true}}).declined;
  };
  EXPECT_THAT(declined_after(1, 0.52F), ElementsAre(kSmall));
  EXPECT_THAT(declined_after(60, 0.39F), ElementsAre(kSmall));
  EXPECT_THAT(declined_after(9, 0.26F), ElementsAre(kSmall));
  EXPECT_THAT(declined_after(1, 0.26F), IsEmpty());
}

TEST(Balancer, AMemberDeclinesToInheritOnlyWhatWouldOverloadIt) {
  Balancer balancer(NodeId{2});
  const std::vector<Balancer::Seat> seats{{RegionId{0}, 0.6F, true, true}, {kLarge, 0.5F}, {kSmall, 0.1F}};
  EXPECT_THAT(after(1, balancer, seats).declined, ElementsAre(kLarge));
  EXPECT_THAT(after(10, balancer, {{RegionId{0}, 0.1F, true, true}, seats[1]}).declined, IsEmpty());
}

TEST(Balancer, WhereAllDeclineTheLeastLoadedIsTheHeir) {
  Balancer balancer(NodeId{2});
  for (const auto& [node, load] : {std::pair(0, 1.5F), {1, 1.1F}, {2, 1.3F}})
    balancer.note_declined(static_cast<NodeId>(node), kLarge, Instant{1s}, load);
  EXPECT_THAT(balancer.order(kLarge, kPreferred, 3), ElementsAre(NodeId{1}, NodeId{2}, NodeId{0}));
  balancer.note_declined(NodeId{1}, kLarge, Instant{2s}, 1.4F);
  EXPECT_TRUE(balancer.refresh(Instant{2s}));
  EXPECT_EQ(balancer.order(kLarge, kPreferred, 3).front(), NodeId{2});
}

TEST(Balancer, AnHeirCountsAllThatOneZoneWouldLeaveIt) {
  const auto heir_to = [](std::uint16_t region, std::uint16_t zone) {
    return Balancer::Seat{.region = RegionId{region},
                          .cost = 0.6F,
                          .leader = NodeId{region},
                          .leaders_zone = zone,
                          .is_first_heir = true};
  };
  Balancer balancer(NodeId{0});
  EXPECT_THAT(balancer.decide({heir_to(1, 2), heir_to(2, 2), heir_to(3, 3)}, 0.2F).declined,
              ElementsAre(RegionId{2}));
  EXPECT_FLOAT_EQ(balancer.load_with(RegionId{2}), 2);  // The first is large, and counts twice.
}

TEST(Balancer, ALaneThatKeepsUpMovesNothingForASmallGain) {
  Lanes lanes(2, {{0.05F, 0}, {0.7F, 0}, {0.6F, 1}});
  lanes.run(20);
  EXPECT_EQ(lanes.moves, 0);
}

TEST(Balancer, AGuestRegionMovesOnlyToGoHome) {
  Balancer balancer(NodeId{2});
  after(1, balancer, {{kSmall, 0.2F, true}});
  EXPECT_THAT(balancer.order(kSmall, kPreferred, 3), ElementsAre(NodeId{0}, NodeId{2}, NodeId{1}));
  balancer.note_declined(NodeId{0}, kSmall, Instant{1s});
  EXPECT_THAT(balancer.order(kSmall, kPreferred, 3), ElementsAre(NodeId{2}, NodeId{1}, NodeId{0}));
}

TEST(Balancer, ANodeThatDeclinesIsRankedLastAmongTheMembersWhileItSaysSo) {
  Balancer balancer(NodeId{2});
  const std::vector preferred{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}};
  EXPECT_TRUE(balancer.note_declined(NodeId{0}, kSmall, Instant{1s}));
  EXPECT_FALSE(balancer.note_declined(NodeId{0}, kSmall, Instant{2s}));
  EXPECT_THAT(balancer.order(kSmall, preferred, 3), ElementsAre(NodeId{1}, NodeId{2}, NodeId{0}, NodeId{3}));
  EXPECT_EQ(balancer.order(kLarge, preferred, 3), preferred);
  EXPECT_TRUE(balancer.refresh(Instant{6s}));
  EXPECT_EQ(balancer.order(kSmall, preferred, 3), preferred);
}

}  // namespace
}  // namespace harborline::host
