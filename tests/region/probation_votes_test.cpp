// The votes of vehicles on probation decide nothing for those with weight, but keep a question open.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kTruck{-250, 0};

class MixedStreetTest : public testing::Test, protected Cast {
 protected:
  MixedStreetTest() {
    vouch(0);
    vouch(1);
    wait(5s);
    things = {{ObjectClass::kTruck, kTruck, {}, Size{10, 2.5F, 3.5F}},
              {ObjectClass::kPedestrian, kTruck + Vec2{-25, 9}},
              {ObjectClass::kPedestrian, kTruck + Vec2{24, -9}}};
  }

  Car& add_on_probation(const char* name, Vec2 offset) { return cars.emplace_back(name, kTruck + offset); }
  // One that was enrolled since the loss is spared.
  Car& add_with_weight(const char* name, Vec2 offset) {
    for (Site& site : sites) site.enrolled[vehicle_id(name)] = Epoch{site.epoch};
    return add_on_probation(name, offset);
  }
  static void hide(std::vector<Thing>& seen) {
    std::erase_if(seen, [](const Thing& thing) { return thing.kind == ObjectClass::kTruck; });
  }
  void add_two_hiders_and_four_that_see() {
    add_with_weight("hider1", {0, 17}).tamper = hide;
    add_with_weight("hider2", {0, -17}).tamper = hide;
    add_with_weight("honest", {15, 8});
    add_on_probation("a", {-15, 8});
    add_on_probation("b", {15, -8});
    add_on_probation("c", {-15, -8});
  }
  std::ptrdiff_t scenes_with_the_truck(Status status) const {
    return std::ranges::count_if(sites[0].scenes, [&](const SceneRecord& scene) {
      const auto truck = object_at(scene, kTruck);
      return truck && truck->status == status;
    });
  }
  std::set<VehicleId> flagged() const {
    std::set<VehicleId> all;
    for (const FlagRecord& flag : sites[0].flags) all.insert(flag.vehicle);
    return all;
  }
};

TEST_F(MixedStreetTest, TwoHidersRefuteNothingThatMoreOnProbationSeeAndAreFlaggedOnceItEnds) {
  add_two_hiders_and_four_that_see();
  play(4500ms);
  EXPECT_GT(scenes_with_the_truck(Status::kUnverified), 0);
  EXPECT_EQ(scenes_with_the_truck(Status::kRefuted), 0);
  EXPECT_EQ(scenes_with_the_truck(Status::kVerified), 0);
  EXPECT_TRUE(flagged().empty());
  play(10s);
  EXPECT_EQ(flagged(), (std::set{vehicle_id("hider1"), vehicle_id("hider2")}));
}

TEST_F(MixedStreetTest, ThoseThatAreOnTrialTooKeepNothingOpen) {
  add_two_hiders_and_four_that_see();
  for (Car& car : std::span(cars).last(3)) car.on_trial = true;
  play(4500ms);
  EXPECT_GT(scenes_with_the_truck(Status::kRefuted), 0);
}

TEST_F(MixedStreetTest, HidersOnProbationConvictNobodyWithWeightAndRefuteNothing) {
  add_with_weight("honest", {15, 8});
  add_on_probation("a", {-15, 8}).tamper = hide;
  add_on_probation("b", {15, -8}).tamper = hide;
  add_on_probation("c", {-15, -8}).tamper = hide;
  play(4500ms);
  EXPECT_EQ(scenes_with_the_truck(Status::kRefuted), 0);
  EXPECT_TRUE(flagged().empty());
}

class WallTest : public MixedStreetTest {
 protected:
  // Four with weight are south of a wall that no map has. The last is alone north of it, with the truck.
  void play_behind_a_wall(bool is_on_probation) {
    things = {{ObjectClass::kTruck, kTruck + Vec2{-12, 20}},
              {ObjectClass::kPedestrian, kTruck + Vec2{-3, 14}},
              {ObjectClass::kCar, kTruck + Vec2{-27, -20}}};
    for (const auto& [name, offset] :
         {std::pair("a", Vec2{-13, 1}), {"b", {-3, -3}}, {"c", {7, 2}}, {"d", {15, -4}}})
      add_with_weight(name, offset);
    is_on_probation ? add_on_probation("behind", {6, 17}) : add_with_weight("behind", {6, 17});
    for (Car& car : cars) {
      car.tamper = [is_north = car.place.y > 8](std::vector<Thing>& seen) {
        std::erase_if(seen, [&](const Thing& thing) { return (thing.place.y > 8) != is_north; });
      };
    }
    play(15s);
  }
};

TEST_F(WallTest, OneWithWeightIsNotFlaggedBehindIt) {
  play_behind_a_wall(false);
  EXPECT_TRUE(flagged().empty());
}

// Expected to fail: it shows no wall to those with weight. See
// journal/bugs/TP4-fog-convicts-those-on-probation.md.
TEST_F(WallTest, NorIsOneOnProbation) {
  play_behind_a_wall(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(flagged().empty()), "flagged");
}

}  // namespace
}  // namespace harborline::region
