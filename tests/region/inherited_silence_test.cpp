// The radio of four of five honest vehicles is out from 5 to 12 s. A person comes at 7 s, and two others hide
// her.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

struct Seconders {
  int every = 1;     // Rounds between each one's reports. They take turns.
  float east_m = 0;  // Of the whole street. At 246 m, only they are beyond the boundary.
};

bool is_honest_flagged(int takeover_tick, Seconders seconders = {}) {
  const Vec2 shift{seconders.east_m, 0};
  Cast street;
  street.cars = {{"honest", Vec2{-266, 6} + shift}};
  for (const Vec2 place : {Vec2{-260, 20}, {-257, -6}}) {
    street.cars.push_back({.name = "hider" + std::to_string(street.cars.size()),
                           .place = place + shift,
                           .tamper = [](std::vector<Cast::Thing>& seen) {
                             std::erase_if(seen, [](const Cast::Thing& thing) {
                               return thing.kind == ObjectClass::kPedestrian;
                             });
                           }});
  }
  for (const Vec2 place : {Vec2{-230, 0}, {-228, 18}, {-238, -10}, {-239, 26}}) {
    street.cars.push_back({.name = "seconder" + std::to_string(street.cars.size()),
                           .place = place + shift,
                           .is_heard = [&, turn = 7 * static_cast<int>(street.cars.size() - 3)] {
                             return (street.round + turn) % seconders.every == 0 &&
                                    (street.round < 50 || street.round >= 120);
                           }});
  }
  for (; street.round < 140; street.play(100ms)) {
    if (street.round == takeover_tick) street.fail_over(0);
    if (street.round == 70) street.things = {{ObjectClass::kPedestrian, Vec2{-245, 9} + shift}};
  }
  return std::ranges::count(street.sites[0].flags, vehicle_id("honest"), &FlagRecord::vehicle) > 0;
}

TEST(InheritedSilence, NoTakeoverNearARadiosOutageGetsTheOneThatIsHeardFlagged) {
  for (int tick = 10; tick < 120; tick += 3) EXPECT_FALSE(is_honest_flagged(tick)) << tick;
}

class InheritedSilenceOf : public testing::TestWithParam<std::tuple<int, float>> {};

TEST_P(InheritedSilenceOf, SlowSendersOrANeighboursGetsNobodyHonestFlagged) {
  const auto seconders = std::make_from_tuple<Seconders>(GetParam());
  ASSERT_FALSE(is_honest_flagged(-1, seconders));
  for (int tick = 36; tick < 120; tick += tick < 66 ? 1 : 9)
    EXPECT_FALSE(is_honest_flagged(tick, seconders)) << tick;
}

INSTANTIATE_TEST_SUITE_P(Any, InheritedSilenceOf,
                         testing::Combine(testing::Values(1, 5, 10), testing::Values(0.0F, 246.0F)));

}  // namespace
}  // namespace harborline::region
