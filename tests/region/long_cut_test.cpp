// A follower is cut off with four of the five honest vehicles that see a person. Two others hide her.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

bool is_honest_flagged_in_a_cut_of(Duration span) {
  constexpr Vec2 kPerson{-245, 9};
  Cast street;
  bool is_cut = false;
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
                           .is_heard = [&] { return !is_cut; }});
  }
  street.play(3s);
  is_cut = true;
  for (Duration lasted{}; lasted < span; lasted += 100ms, street.play(100ms)) {
    if (lasted == 2s) street.things = {{ObjectClass::kPedestrian, kPerson}};
    street.sites[0].region->note_cut(street.now.mono);
  }
  is_cut = false;
  street.play(3s);
  const bool is_flagged =
      std::ranges::count(street.sites[0].flags, vehicle_id("honest"), &FlagRecord::vehicle) > 0;
  EXPECT_EQ(street.sites[0].stamp_of("honest").value().down_weighted(), is_flagged);
  return is_flagged;
}

// Expected to fail: journal/bugs/CK1-a-long-cut-flags-an-honest-vehicle.md.
TEST(LongCut, GetsNoHonestVehicleFlagged) {
  ASSERT_FALSE(is_honest_flagged_in_a_cut_of(9s));
  const bool flagged = is_honest_flagged_in_a_cut_of(14s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(flagged), "flagged");
}

}  // namespace
}  // namespace harborline::region
