// Past its capacity a node serves as many reports as at it, and every promise holds.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/host/busy_node.h"

namespace harborline::host {
namespace {

constexpr std::size_t kPartiesAtCapacity = BusyNode::kCapacity / BusyNode::kParty;
constexpr int kPeakPerSecond = 10 * BusyNode::kCapacity;

class Overload : public testing::Test, protected BusyNode {
 protected:
  void spread(std::size_t times_capacity) {
    for (std::size_t region = 0; region < kRegions; ++region)
      add_parties(static_cast<RegionId>(region), times_capacity * kPartiesAtCapacity / kRegions);
    run(4s);
  }
  int fresh_scenes() const {
    int all = 0;
    for (const Car& car : cars) all += car.fresh;
    return all;
  }
  Duration longest_gap() const { return std::ranges::max_element(cars, {}, &Car::longest_gap)->longest_gap; }
  // The time that the slowest catch took.
  Duration lie(Duration span) {
    for (std::size_t index = 0; index < cars.size(); index += 8 * kParty)
      cars[index].lie = index % (16 * kParty) == 0 ? Lie::kHides : Lie::kInvents;
    const Instant began = now();
    measure(span);
    Duration slowest{};
    for (const Car& car : cars) {
      if (car.lie != Lie::kNone) slowest = std::max(slowest, car.flagged.value_or(began + 1h) - began);
      EXPECT_TRUE(car.lie != Lie::kNone || !car.flagged) << car.index;
    }
    return slowest;
  }
};

TEST_F(Overload, AtFourTimesItsCapacityANodeServesAsManyInEvenTurnsAndCatchesLiars) {
  spread(4);
  EXPECT_LT(lie(8s), 4s);
  EXPECT_GT(fresh_scenes(), 8 * kPeakPerSecond * 9 / 10);
  EXPECT_LT(longest_gap(), 800ms);
  for (const Car& car : cars) EXPECT_EQ(car.whole, 0) << "a scene did not say that reports were dropped";
}

TEST_F(Overload, AtTenTimesItsCapacityNoVehicleWaitsTwoSeconds) {
  spread(10);
  EXPECT_LT(lie(10s), 10s);
  EXPECT_GT(fresh_scenes(), 10 * kPeakPerSecond * 8 / 10);
  EXPECT_LT(longest_gap(), 2s);
}

// As on a real node, much of the time then goes by the vehicles that are served, and not by their reports.
class OverloadWithUpkeep : public Overload {
 protected:
  OverloadWithUpkeep() { upkeep = 0.85 / (4 * kCapacity); }
  double peak_per_second() const { return kPeakPerSecond / (1 + upkeep * kCapacity); }
};

TEST_F(OverloadWithUpkeep, AtTwiceItsCapacityANodeGivesMostOfItsPeakAndCatchesLiars) {
  spread(2);
  EXPECT_LT(lie(10s), 10s);
  EXPECT_GT(fresh_scenes(), 10 * peak_per_second() / 2);
}

// Expected to fail: Z11.
TEST_F(OverloadWithUpkeep, AndSoItDoesAtFourTimes) {
  spread(4);
  const Duration slowest_catch = lie(10s);
  EXPECT_GT(fresh_scenes(), 10 * peak_per_second() / 8);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(fresh_scenes(), 10 * peak_per_second() / 2), "fresh_scenes");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowest_catch, 10s), "slowest_catch");
}

// Rounds take none of this node's time. On a real one they take what they grow by from the reports.
class SavedInRounds : public Overload {
 protected:
  double after_adding(std::size_t times_capacity) {
    spread(times_capacity);
    bytes_saved = 0;
    run(1s);
    return static_cast<double>(bytes_saved);
  }
};

TEST_F(SavedInRounds, IsSteadyAtCapacity) {
  const double at_first = after_adding(1);
  EXPECT_LT(after_adding(0), 1.1 * at_first);
}

// Expected to fail: Z11, and journal/votes-first-in-overload.md. It is 4.3 times as much, and 2.2 in 0.6.0.
TEST_F(SavedInRounds, IsNoMoreOnANodeThatServesNoMoreReports) {
  const double at_capacity = after_adding(1);
  const double growth = after_adding(3) / at_capacity;
  EXPECT_LT(growth, 4.6);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(growth, 2.5), "growth");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(growth, 1.1), "growth");
}

TEST_F(Overload, ServiceReturnsWhenTheLoadEnds) {
  spread(4);
  for (Car& car : cars) car.silent = car.index / kParty % 5 != 0;
  run(2s);
  measure(2s);
  for (const Car& car : cars) {
    if (car.silent) continue;
    EXPECT_GE(car.fresh, 19) << car.index;
    EXPECT_EQ(car.truncated, 0) << car.index;
  }
}

TEST_F(Overload, ItEndsThoughSomeSendFasterThanTurnsComeRound) {
  spread(4);
  for (Car& car : cars) car.silent = car.index % (4 * kParty + 1) != 0;
  for (std::size_t index = 0; index < cars.size(); index += 4 * kParty + 1) cars[index].interval = 25ms;
  run(2s);
  measure(2s);
  for (const Car& car : cars) EXPECT_EQ(car.truncated, 0) << car.index;
}

TEST_F(Overload, QuickSendersThatAreItsWholeCauseCostTheOthersNothing) {
  add_parties(RegionId{0}, 4 * kPartiesAtCapacity / 5);
  for (std::size_t index = 0; index < cars.size(); index += 7) cars[index].interval = 25ms;
  run(4s);
  measure(3s);
  for (const Car& car : cars) EXPECT_GE(car.fresh, 28) << car.index;
}

TEST_F(Overload, AFullRegionLeavesASmallOneItsWholeService) {
  add_parties(RegionId{0}, 2);
  add_parties(RegionId{2}, 2);
  add_parties(RegionId{3}, 3 * kPartiesAtCapacity);
  run(4s);
  measure(5s);
  for (const Car& car : cars) {
    EXPECT_TRUE(car.region == RegionId{3} || car.fresh >= 49) << car.index;
    EXPECT_TRUE(car.region == RegionId{3} || car.truncated == 0) << car.index;
  }
  EXPECT_LT(longest_gap(), 800ms);
}

TEST_F(Overload, AFullRegionLeavesItsNeighboursScenesWhole) {
  add_parties(RegionId{2}, 2);
  add_parties(RegionId{3}, 3 * kPartiesAtCapacity);
  run(4s);
  measure(2s);
  ASSERT_GE(cars.front().fresh, 19);
  EXPECT_EQ(cars.front().truncated, 0);
}

TEST_F(Overload, SendingFasterBuysNoMoreTurns) {
  spread(4);
  for (std::size_t index = 0; index < cars.size(); index += 40) cars[index].interval = 25ms;
  measure(5s);
  const int share = fresh_scenes() / static_cast<int>(cars.size());
  for (const Car& car : cars) EXPECT_NEAR(car.fresh, share, 4) << car.index;
}

TEST_F(Overload, ASuspectIsJudgedOutOfTurnAndIsAnsweredNoMoreOftenForIt) {
  spread(8);
  EXPECT_LT(lie(5s), 3300ms);
  const int share = fresh_scenes() / static_cast<int>(cars.size());
  for (const Car& car : cars) EXPECT_LE(car.fresh, share + 2) << car.index;
}

}  // namespace
}  // namespace harborline::host
