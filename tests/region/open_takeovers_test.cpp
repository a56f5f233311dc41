// A change of leader may cost time, and never an answer.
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

TEST(Tenures, ATakeoverGivesNoLiarItsWitnesssSpot) {
  ASSERT_TRUE(is_posing_liar_flagged(false));
  EXPECT_TRUE(is_posing_liar_flagged(true));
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

TEST(Tenures, ATakeoverBeforeAnOutageOfANeighboursWitnessesFlagsNobodyHonest) {
  ASSERT_FALSE(is_honest_flagged(std::nullopt));
  for (const int tick : {22, 29, 35, 44, 49}) EXPECT_FALSE(is_honest_flagged(tick)) << tick;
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

TEST(Ids, ATruckThatASlowSenderListsKeepsItsIdThroughANeighboursTakeover) {
  for (const int rounds_per_report : {1, 5, 7, 10})
    EXPECT_EQ(ids_of_truck_in_the_west(rounds_per_report), 1) << rounds_per_report;
}

// A truck brakes hard from just before an outage of a second, which ends with a new leader. Another, so far
// ahead in its lane, has left the view.
std::size_t ids_of_braking_truck(float gap_m, bool time_is_sure) {
  Cast street;
  street.sites[0].time_is_sure = time_is_sure;
  for (const Vec2 place : {Vec2{-250, -12}, {-230, 12}, {-270, 12}}) {
    street.cars.push_back(
        {.name = fmt::format("at{}", place.x), .place = place, .range_m = 120, .is_heard = [&] {
           return street.round < 30 || street.round >= 40;
         }});
  }
  Cast::Thing truck{ObjectClass::kTruck, {-290, 0}, {8, 0}, Size{10, 2.5F, 3.5F}};
  std::set<ObjectId> ids;
  while (street.round < 52) {
    street.things = {truck};
    if (street.round < 27) street.things.emplace_back(truck).place.x += gap_m;
    if (street.round == 30) street.sites[0].stalled = true;
    if (street.round == 40) street.fail_over(0);
    street.play(100ms);
    if (street.round > 28) truck.velocity.x = std::max(truck.velocity.x - 0.6F, 0.0F);
    truck.place += truck.velocity * 0.1F;
    if (street.round == 16 || street.round == 52)
      ids.insert(Cast::object_at(street.sites[0].scenes.back(), truck.place).value().id);
  }
  return ids.size();
}

TEST(Ids, ATruckThatBrakesThroughATakeoverKeepsItsOwn) {
  for (const bool time_is_sure : {true, false}) {
    for (const float gap_m : {-20, -13, 13, 20})
      EXPECT_EQ(ids_of_braking_truck(gap_m, time_is_sure), 1) << gap_m << " " << time_is_sure;
  }
}

}  // namespace
}  // namespace harborline::region
