#include "host/balancer.h"

#include <gmock/gmock.h>

namespace harborline::host {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kCapacity = 100;
constexpr RegionId kLarge{1};
constexpr RegionId kSmall{2};

std::vector<RegionId> after(int intervals, Balancer& balancer, const std::vector<Balancer::Seat>& seats) {
  for (int interval = 1; interval < intervals; ++interval) balancer.decide(seats, kCapacity);
  return balancer.decide(seats, kCapacity);
}

TEST(Balancer, AFullLaneShedsItsSmallerRegionAndTakesItBackOnlyWithRoomToSpare) {
  Balancer balancer(NodeId{2});
  EXPECT_THAT(after(1, balancer, {{kSmall, 30, true}, {kLarge, 80, true}}), IsEmpty());
  EXPECT_THAT(after(1, balancer, {{kSmall, 30, true}, {kLarge, 80, true}}), ElementsAre(kSmall));
  EXPECT_THAT(after(60, balancer, {{kSmall, 30}, {kLarge, 60, true}}), ElementsAre(kSmall));
  EXPECT_THAT(after(9, balancer, {{kSmall, 30}, {kLarge, 40, true}}), ElementsAre(kSmall));
  EXPECT_THAT(after(1, balancer, {{kSmall, 30}, {kLarge, 40, true}}), IsEmpty());
}

TEST(Balancer, GuestsGoBeforeTheLanesOwnRegions) {
  Balancer balancer(NodeId{2});
  EXPECT_THAT(after(2, balancer, {{kSmall, 30, true, true}, {kLarge, 80, true}}), ElementsAre(kLarge));
}

TEST(Balancer, ALaneKeepsItsOnlyRegionHoweverLarge) {
  Balancer balancer(NodeId{2});
  EXPECT_THAT(after(20, balancer, {{kLarge, 500, true}}), IsEmpty());
}

TEST(Balancer, AGuestRegionMovesOnlyToGoHome) {
  Balancer balancer(NodeId{2});
  const std::vector preferred{NodeId{0}, NodeId{1}, NodeId{2}};
  after(1, balancer, {{kSmall, 30, true}});
  EXPECT_EQ(balancer.order(kSmall, preferred, 3), preferred);
  balancer.note_declined(NodeId{0}, kSmall, Instant{1s});
  EXPECT_THAT(balancer.order(kSmall, preferred, 3), ElementsAre(NodeId{2}, NodeId{1}, NodeId{0}));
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
