// A region with more vehicles than its leader has packets for.
#include <gtest/gtest.h>

#include "tests/faults/long_road.h"

namespace harborline::faults {
namespace {

constexpr int kRegion = 5;
constexpr int kCars = 60;
// Places among the region's preferred nodes.
constexpr std::size_t kLeader = 0;
constexpr std::size_t kHeir = 1;
constexpr std::size_t kThird = 2;
constexpr std::size_t kReserve = 3;
constexpr std::size_t kFront = 4;
constexpr std::size_t kOtherFront = 5;

class CrowdedRegion : public testing::Test {
 protected:
  struct Second {
    int fresh = 0;
    int degraded = 0;
    int missed = 0;
    std::array<int, 6> datagrams{};
  };

  CrowdedRegion() { road_.world.crowd_limit = 40; }

  LongRoad::Node& node(std::size_t place) { return road_.preferred_node(kRegion, place); }
  void gather(int cars = kCars) {
    for (int car = 0; car < cars; ++car) road_.add_car(kRegion);
    road_.world.run_for(4s);
  }
  // For the next six seconds it works as a small machine does, and stands still for half of the time.
  void slow_the_leader() {
    road_.costs = {.datagram = 10us, .report = 60us, .judging = 40us};
    for (Duration wait{}; wait < 6s; wait += 40ms)
      road_.world.after(wait, [this] { node(kLeader).stall(20ms); });
  }
  Second next_second() {
    Second second;
    for (LongRoad::Node& each : road_.nodes) each.datagrams_received = 0;
    for (LongRoad::Car& car : road_.cars) car.fresh = car.degraded = car.missed = 0;
    road_.world.run_for(1s);
    for (const LongRoad::Car& car : road_.cars) {
      second.fresh += car.fresh;
      second.degraded += car.degraded;
      second.missed += car.missed;
    }
    for (std::size_t place = 0; place < second.datagrams.size(); ++place)
      second.datagrams.at(place) = node(place).datagrams_received;
    return second;
  }

  LongRoad road_{12};
};

TEST_F(CrowdedRegion, TwoSparesTakeAllTheDatagrams) {
  gather();
  const Second second = next_second();
  EXPECT_EQ(second.fresh, 10 * kCars);
  EXPECT_EQ(second.datagrams[kFront] + second.datagrams[kOtherFront], 10 * kCars);
  EXPECT_NEAR(second.datagrams[kFront], 5 * kCars, 2 * kCars);
}

TEST_F(CrowdedRegion, ReportsThatAFrontDropsInOverloadMarkTheLeadersScenes) {
  gather();
  const auto marked = [&] { return node(kLeader).host().counters().regions.truncated_answers; };
  const auto shed = [&](std::size_t place) {
    return node(place).host().counters().regions.refused[raw(Refusal::kOverloaded)];
  };
  const auto before = marked();
  node(kFront).extra_wait = 140ms;
  road_.world.run_for(100ms);
  node(kFront).extra_wait = {};
  road_.world.run_for(200ms);
  ASSERT_GT(shed(kFront), 0);
  ASSERT_EQ(shed(kLeader), 0);
  EXPECT_GT(marked(), before);
  road_.world.run_for(1s);
  const auto after = marked();
  road_.world.run_for(1s);
  EXPECT_EQ(marked(), after);
}

TEST_F(CrowdedRegion, FewerVehiclesSendToTheLeader) {
  gather(39);
  EXPECT_EQ(next_second().datagrams[kLeader], 390);
}

TEST_F(CrowdedRegion, ASpareThatLeadsACrowdOfItsOwnLeavesItsHalfToTheReserve) {
  gather();
  // Each node leads the region of its own number.
  for (int car = 0; car < kCars; ++car) road_.add_car(node(kFront).number());
  road_.world.run_for(3s);
  const Second second = next_second();
  EXPECT_EQ(second.fresh, 20 * kCars);
  EXPECT_EQ(second.datagrams[kFront], 0);
}

TEST_F(CrowdedRegion, ALeadersDeathCostsNoReportAndSendsItsHeirNoDatagram) {
  gather();
  node(kLeader).alive = false;
  const Second second = next_second();
  EXPECT_EQ(second.missed + second.degraded, 0);
  EXPECT_EQ(second.datagrams[kHeir] + second.datagrams[kThird], 0);
  EXPECT_EQ(next_second().fresh, 10 * kCars);
}

TEST_F(CrowdedRegion, AnHeirThatNeedsNoFrontsTakesTheVehiclesFromThem) {
  gather();
  node(kLeader).alive = false;
  road_.world.crowd_limit = SIZE_MAX;
  const Second second = next_second();
  EXPECT_EQ(second.missed + second.degraded, 0);
  road_.world.run_for(1s);
  EXPECT_EQ(next_second().datagrams[kHeir], 10 * kCars);
}

TEST_F(CrowdedRegion, AFrontsDeathCostsNoReportAndTheReserveReplacesIt) {
  gather();
  node(kFront).alive = false;
  EXPECT_EQ(next_second().missed, 0);
  road_.world.run_for(1s);
  const Second later = next_second();
  EXPECT_EQ(later.datagrams[kReserve] + later.datagrams[kOtherFront], 10 * kCars);
}

TEST_F(CrowdedRegion, AFrontThatIsCutOffFromTheNodesCostsNoReport) {
  gather();
  node(kFront).cut_off = true;
  EXPECT_EQ(next_second().missed, 0);
  EXPECT_EQ(next_second().fresh, 10 * kCars);
}

TEST_F(CrowdedRegion, AFrontThatNoVehicleCanReachCostsNoReport) {
  gather(300);
  node(kFront).out_of_range = true;
  EXPECT_EQ(next_second().missed, 0);
  EXPECT_EQ(next_second().missed, 0);
}

TEST_F(CrowdedRegion, AFrontWhoseAnswersAreLostCostsNoReport) {
  gather(300);
  node(kFront).mute = true;
  for (int seconds = 0; seconds < 6; ++seconds) EXPECT_EQ(next_second().missed, 0);
}

TEST_F(CrowdedRegion, BothFrontsAnswersMayBeLost) {
  gather(300);
  node(kFront).mute = node(kOtherFront).mute = true;
  EXPECT_LE(next_second().missed, 300) << "one report of each vehicle";
  for (int seconds = 0; seconds < 5; ++seconds) EXPECT_EQ(next_second().missed, 0);
}

TEST_F(CrowdedRegion, AFollowerCarriesACrowdThatHasLostItsFrontsToASlowLeader) {
  gather(300);
  slow_the_leader();
  node(kFront).out_of_range = node(kOtherFront).out_of_range = true;
  EXPECT_LE(next_second().missed, 300) << "one report of each vehicle";
  for (int seconds = 0; seconds < 5; ++seconds) EXPECT_EQ(next_second().missed, 0);
}

TEST_F(CrowdedRegion, ASlowLeaderAnswersTheCopiesWhileBothFrontsAnswersAreLost) {
  gather(300);
  slow_the_leader();
  node(kFront).mute = node(kOtherFront).mute = true;
  EXPECT_LE(next_second().missed, 300) << "one report of each vehicle";
  for (int seconds = 0; seconds < 5; ++seconds) EXPECT_EQ(next_second().missed, 0);
}

TEST_F(CrowdedRegion, ALeaderThatNoVehicleCanReachIsServedThroughItsFollowers) {
  road_.world.crowd_limit = SIZE_MAX;
  gather(150);
  node(kLeader).out_of_range = true;
  EXPECT_EQ(next_second().missed, 0);
  EXPECT_EQ(next_second().missed, 0);
}

TEST_F(CrowdedRegion, AFollowerThatIsCutOffDoesNotDrawVehiclesFromOneThatReachesTheLeader) {
  road_.world.crowd_limit = SIZE_MAX;
  gather();
  node(kLeader).out_of_range = node(kHeir).cut_off = true;
  EXPECT_EQ(next_second().fresh, 10 * kCars);
  EXPECT_EQ(next_second().fresh, 10 * kCars);
}

TEST_F(CrowdedRegion, VehiclesThatAppearTogetherHaveFrontsBeforeTheirDossiersCome) {
  road_.dial = 2s;
  for (const std::size_t spare : {kReserve, kFront, kOtherFront}) {
    for (std::size_t member = kLeader; member <= kThird; ++member) road_.link(node(spare), node(member));
  }
  for (int car = 0; car < kCars; ++car) road_.add_car(kRegion);
  road_.world.run_for(500ms);
  const Second second = next_second();
  EXPECT_GE(second.datagrams[kFront] + second.datagrams[kOtherFront], 10 * kCars);
}

TEST_F(CrowdedRegion, ALeaderThatIsPastItsLimitStillAnswersItsFollowers) {
  gather(300);
  road_.costs.report = 500us;
  road_.world.run_for(3s);
  EXPECT_TRUE(node(kLeader).host().registers().leading(RegionId{kRegion}));
  EXPECT_EQ(node(kHeir).host().counters().takeovers, 1) << "of its own region";
  EXPECT_GT(next_second().fresh, 1500);
}

TEST_F(CrowdedRegion, ALeaderWithNoTimeToJudgeEveryReportStillAnswersThemAll) {
  gather(300);
  road_.costs = {.report = 100us, .judging = 300us};
  road_.world.run_for(3s);
  const region::Counters before = node(kLeader).host().counters().regions;
  EXPECT_EQ(next_second().missed, 0);
  const region::Counters& after = node(kLeader).host().counters().regions;
  EXPECT_LE(after.unjudged_reports - before.unjudged_reports, (after.reports - before.reports) / 2);
}

TEST_F(CrowdedRegion, ALeaderThatKeepsUpJudgesEveryReport) {
  gather(300);
  road_.costs = {.report = 35us, .judging = 40us};
  road_.world.run_for(3s);
  EXPECT_EQ(node(kLeader).host().counters().regions.unjudged_reports, 0);
}

TEST_F(CrowdedRegion, ItIsServedAgainSoonAfterBothFrontsDie) {
  gather();
  node(kFront).alive = node(kOtherFront).alive = false;
  EXPECT_LE(next_second().missed, 2 * kCars);
  EXPECT_EQ(next_second().fresh, 10 * kCars);
}

TEST_F(CrowdedRegion, ALeaderAndAFrontMayDieTogether) {
  gather();
  node(kLeader).alive = node(kFront).alive = false;
  EXPECT_LE(next_second().missed, 2 * kCars);
  EXPECT_EQ(next_second().fresh, 10 * kCars);
}

TEST_F(CrowdedRegion, ALeaderWithNoReserveLeavesItsVehiclesAWayPastItselfAndItsFronts) {
  gather();
  node(kReserve).cut_off = true;
  road_.world.run_for(1s);
  node(kReserve).cut_off = node(kLeader).alive = node(kFront).alive = node(kOtherFront).alive = false;
  EXPECT_LE(next_second().missed, 3 * kCars);
  EXPECT_EQ(next_second().missed, 0);
}

TEST_F(CrowdedRegion, NobodyAnswersWithoutAQuorumAndEveryCarFindsTheNextLeader) {
  gather();
  node(kLeader).alive = node(kHeir).alive = node(kReserve).alive = false;
  road_.world.run_for(2s);
  const Second without = next_second();
  EXPECT_EQ(without.fresh + without.degraded, 0);
  node(kReserve).revive();
  road_.world.run_for(2s);
  EXPECT_GE(next_second().fresh, 10 * kCars - 6);
}

TEST_F(CrowdedRegion, ReplacingTheDeadLeaderWithASpareMovesNoVehicle) {
  gather();
  node(kLeader).alive = false;
  for (int seconds = 0; seconds < 40; ++seconds) {
    const Second second = next_second();
    ASSERT_EQ(second.missed + second.degraded, 0);
    ASSERT_GE(second.datagrams[kFront] + second.datagrams[kOtherFront], 10 * kCars);
  }
}

}  // namespace
}  // namespace harborline::faults
