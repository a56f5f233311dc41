// The radio of four of five honest vehicles is out from 5 to 12 s. A person comes at 7 s, and two others hide
// her.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

bool is_honest_flagged(int takeover_tick) {
  Cast street;
  street.cars = {{"honest", {-266, 6}}};
  for (const Vec2 place : {Vec2{-260, 20}, {-257, -6}}) {
    street.cars.push_back({.name = "hider" + std::to_string(street.cars.size()),
                           .place = place,
                           .tamper = [](std::vector<Cast::Thing>& seen) {
                             std::erase_if(seen, [](const Cast::Thing& thing) {
                               return thing.kind == ObjectClass::kPedestrian;
                             });
                           }});
  }
  for (const Vec2 place : {Vec2{-230, 0}, {-228, 18}, {-238, -10}, {-239, 26}}) {
    street.cars.push_back({.name = "seconder" + std::to_string(street.cars.size()),
                           .place = place,
                           .is_heard = [&] { return street.round < 50 || street.round >= 120; }});
  }
  for (; street.round < 140; street.play(100ms)) {
    if (street.round == takeover_tick) street.fail_over(0);
    if (street.round == 70) street.things = {{ObjectClass::kPedestrian, {-245, 9}}};
  }
  return std::ranges::count(street.sites[0].flags, vehicle_id("honest"), &FlagRecord::vehicle) > 0;
}

TEST(InheritedSilence, NoTakeoverNearARadiosOutageGetsTheOneThatIsHeardFlagged) {
  for (int tick = 10; tick < 120; tick += 3) EXPECT_FALSE(is_honest_flagged(tick)) << tick;
}

}  // namespace
}  // namespace harborline::region
