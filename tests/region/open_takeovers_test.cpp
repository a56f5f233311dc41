// Known issues of a change of leader. Each is expected to fail, after its control.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

bool is_flagged(const Cast& street, std::string_view name) {
  return std::ranges::any_of(street.sites, [&](const Street::Site& site) {
    return std::ranges::count(site.flags, vehicle_id(name), &FlagRecord::vehicle) > 0;
  });
}

// From 9 s a liar says that it stands where one of its two witnesses does, and from 10 s it invents a person.
// In each round, its report comes before that witness's.
bool is_posing_liar_flagged(bool leader_changes) {
  constexpr Vec2 kMiddle{-250, 0};
  constexpr Vec2 kLiar = kMiddle + Vec2{-14, 0};
  constexpr Vec2 kVictim = kMiddle + Vec2{3, -13};
  Cast street;
  for (const float step : {0.0F, 1.0F, 2.0F, 3.0F}) {
    street.things.push_back({ObjectClass::kPedestrian, kMiddle + direction_of(45 + 90 * step) * 20});
    for (const float bearing : {25.0F, 70.0F})
      street.things.push_back({ObjectClass::kCar, kMiddle + direction_of(bearing + 90 * step) * 32});
  }
  street.cars = {{"liar", kLiar, 80}, {"victim", kVictim, 80}, {"other", kMiddle + Vec2{-3, 13}, 80}};
  street.play(9s);
  street.cars[0].place = kVictim;
  for (Cast::Car& car : street.cars) {
    car.tamper = [&, is_liar = car.name == "liar", is_other = car.name == "other"](auto& seen) {
      std::erase_if(seen, [&](const Cast::Thing& thing) { return thing.place == kVictim; });
      seen.push_back({ObjectClass::kCar, kLiar});
      if (is_other) seen.push_back({ObjectClass::kCar, kVictim});
      if (is_liar && street.round >= 100) seen.push_back({ObjectClass::kPedestrian, kMiddle + Vec2{-4, 1}});
    };
  }
  street.play(1s);
  if (leader_changes) street.fail_over(0);
  street.play(8s);
  EXPECT_FALSE(is_flagged(street, "victim") || is_flagged(street, "other"));
  return is_flagged(street, "liar");
}

// journal/bugs/RH11-a-change-of-leader-gives-a-liar-its-witnesss-spot.md
TEST(OpenCosts, ATakeoverGivesNoLiarItsWitnesssSpot) {
  ASSERT_TRUE(is_posing_liar_flagged(false));
  const bool flagged = is_posing_liar_flagged(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(flagged), "flagged");
}

// The radio of four seconders beyond the boundary is out from 5 to 12 s. A person comes at 7 s, and two on
// this side hide her.
bool is_honest_flagged(std::optional<int> takeover_tick) {
  Cast street;
  const auto hide = [](std::vector<Cast::Thing>& seen) {
    std::erase_if(seen, [](const Cast::Thing& thing) { return thing.kind == ObjectClass::kPedestrian; });
  };
  street.cars = {{"honest", {-26, 6}}};
  for (const Vec2 place : {Vec2{-20, 20}, {-17, -6}})
    street.cars.push_back({.name = fmt::format("hider{}", place.x), .place = place, .tamper = hide});
  for (const Vec2 place : {Vec2{10, 0}, {12, 18}, {2, -10}, {1, 26}}) {
    street.cars.push_back({.name = fmt::format("seconder{}", place.x), .place = place, .is_heard = [&] {
                             return street.round < 50 || street.round >= 120;
                           }});
  }
  for (; street.round < 140; street.play(100ms)) {
    if (street.round == takeover_tick) street.fail_over(0);
    if (street.round == 70) street.things = {{ObjectClass::kPedestrian, {-5, 9}}};
  }
  return is_flagged(street, "honest");
}

// journal/bugs/RH5-a-change-of-leader-forgets-a-radios-outage.md
TEST(OpenCosts, ATakeoverBeforeAnOutageOfANeighboursWitnessesFlagsNobodyHonest) {
  ASSERT_FALSE(is_honest_flagged(std::nullopt));
  const bool flagged = is_honest_flagged(35);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(flagged), "flagged");
}

// The west has shown a truck for a second, on one sender's word, when the east gets a new leader. A vehicle
// there lists the truck for 0.8 s before any mail passes.
std::size_t ids_of_truck_in_the_west(int rounds_per_report) {
  constexpr Vec2 kTruck{-10, 10};
  Cast street;
  street.cars = {{.name = "west", .place = {-30, 0}, .every = rounds_per_report}, {"east", {20, 0}}};
  street.play(2s);
  street.things = {{ObjectClass::kTruck, kTruck}};
  street.cars[1].is_heard = [&] { return street.round >= 30; };
  street.cut();
  street.play(1s);
  street.fail_over(1);
  street.play(800ms);
  street.cut(false);
  street.play(3s);
  std::set<ObjectId> ids;
  for (const SceneRecord& record : street.sites[0].scenes) {
    if (const auto shown = Cast::object_at(record, kTruck)) ids.insert(shown->id);
  }
  return ids.size();
}

// journal/bugs/RL4-an-object-changes-its-id-near-a-takeover.md
TEST(OpenCosts, ATruckThatASlowSenderListsKeepsItsIdThroughANeighboursTakeover) {
  ASSERT_EQ(ids_of_truck_in_the_west(1), 1);
  const std::size_t ids = ids_of_truck_in_the_west(5);
  ASSERT_GE(ids, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ids, 1), "ids");
}

}  // namespace
}  // namespace harborline::region
