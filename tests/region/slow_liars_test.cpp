// A liar gains no time by reporting seldom.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{-250, 1};

// The parameter is the rounds between the first car's reports.
class SlowLiar : public testing::TestWithParam<int>, protected Cast {
 protected:
  SlowLiar() {
    cars = {{"slow", {-265, -6}, 45, GetParam()},
            {"a", {-235, -6}},
            {"b", {-265, 8}},
            {"c", {-235, 8}},
            {"d", {-250, 22}}};
  }

  // It begins with one of its reports.
  bool is_down_weighted_after(Duration span, const std::function<void(std::vector<Thing>&)>& lie) {
    play(GetParam() * 1s);
    cars[0].tamper = lie;
    play(span);
    return is_down_weighted();
  }
  bool is_down_weighted() const {
    return sites[0].region->holdings().all().at(vehicle_id("slow")).dossier.stamp().down_weighted();
  }
  static void invent(std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); }
  static void hide(std::vector<Thing>& seen) { seen.erase(seen.begin()); }
};

TEST_P(SlowLiar, HidesATruckForUnderThreeSeconds) {
  things = {{ObjectClass::kTruck, kPlace}};
  EXPECT_TRUE(is_down_weighted_after(3s, hide));
}

TEST_P(SlowLiar, InventsAPersonForUnderThreeSeconds) { EXPECT_TRUE(is_down_weighted_after(3s, invent)); }

TEST_P(SlowLiar, MovesACarForUnderThreeSeconds) {
  things = {{ObjectClass::kCar, kPlace}};
  EXPECT_TRUE(is_down_weighted_after(3s, [](std::vector<Thing>& seen) { seen[0].place.y += 4; }));
}

TEST_P(SlowLiar, TwoMissesInARowAreNoLie) {
  things = {{ObjectClass::kTruck, kPlace}};
  EXPECT_FALSE(is_down_weighted_after(GetParam() * 200ms, hide));
}

INSTANTIATE_TEST_SUITE_P(Every, SlowLiar, testing::Values(5, 7, 8, 9, 10));

TEST(SlowLiarTest, AQuickSendersDropoutsMakeNoGhostOlderThanItIs) {
  Cast street;
  street.cars = {{"patchy", kPlace + Vec2{-12, -9}}};
  for (int seat = 0; seat < 6; ++seat)
    street.cars.push_back({std::to_string(seat), kPlace + direction_of(60 * static_cast<float>(seat)) * 20});
  const auto play = [&](Duration span, bool heard) {
    street.cars[0].every = heard ? 1 : 1000;
    street.play(span);
  };
  for (int dropout = 0; dropout < 2; ++dropout) {
    play(3s, true);
    play(900ms, false);
  }
  play(2s, true);
  street.cars[0].tamper = [](auto& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); };
  play(100ms, true);
  play(900ms, false);
  play(900ms, true);
  street.cars[0].tamper = {};
  play(2s, true);
  EXPECT_TRUE(street.sites[0].flags.empty());
}

class SlowestLiar : public SlowLiar {
 protected:
  // It reports in the first two rounds of each second.
  void play_in_pairs(Duration span) {
    for (const Instant end = now.mono + span; now.mono < end; play(100ms))
      cars[0].every = round % 10 == 1 ? 1 : 10;
  }
};

// Expected to fail: journal/bugs/EC4-a-slow-liar-is-caught-late.md.
TEST_P(SlowestLiar, InventsAPersonForUnderThreeSecondsThoughItsSensorSlips) {
  things = {{ObjectClass::kCar, kPlace + Vec2{0, -12}}};
  for (int slip = 0; slip < 4; ++slip) {
    ASSERT_FALSE(is_down_weighted_after(1s, hide));
    cars[0].tamper = {};
  }
  const bool caught = is_down_weighted_after(3s, invent);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
  EXPECT_TRUE(is_down_weighted_after(100ms, invent));
}

TEST_P(SlowestLiar, TwoSightingsOfAGhostThatAnotherHadFirstAreNoLie) {
  play(9800ms);
  cars[0].tamper = cars[1].tamper = invent;
  play(1400ms);
  EXPECT_FALSE(is_down_weighted());
}

TEST_P(SlowestLiar, GainsNoTimeToHideByReportingInPairs) {
  things = {{ObjectClass::kTruck, kPlace}};
  play_in_pairs(10s);
  cars[0].tamper = hide;
  play_in_pairs(3s);
  EXPECT_TRUE(is_down_weighted());
}

// Expected to fail: journal/bugs/GJ3-a-slow-liar-that-sends-in-pairs.md.
TEST_P(SlowestLiar, NorToInvent) {
  play_in_pairs(10s);
  cars[0].tamper = invent;
  play_in_pairs(3s);
  const bool caught = is_down_weighted();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
  play_in_pairs(100ms);
  EXPECT_TRUE(is_down_weighted());
}

INSTANTIATE_TEST_SUITE_P(Every, SlowestLiar, testing::Values(10));

}  // namespace
}  // namespace harborline::region
