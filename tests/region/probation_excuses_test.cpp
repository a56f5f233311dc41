// Vehicles on probation can accuse each other, so they excuse each other too.
#include <gtest/gtest.h>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

constexpr Vec2 kMiddle{-250, 0};

class ExcusesTest : public testing::TestWithParam<bool>, protected Street {
 protected:
  struct Car {
    const char* name;
    Vec2 offset;
    const char* make;
    float sees_cars_m = 50;
    float sees_people_m = 50;
  };

  // They stand round a pedestrian. The parameter says whether they are on probation.
  void play(std::span<const Car> cars) {
    if (GetParam()) {
      vouch(0);
      vouch(1);
    }
    wait(5s);
    for (int round = 0; round < 45; ++round, wait(kRound)) {
      for (const Car& car : cars) send_from(car, cars);
    }
    ASSERT_EQ(sites[0].scenes.back().vehicles.size(), cars.size());
    ASSERT_EQ(contains(sites[0].scenes.back().vehicles, Cause::kProbation, &Contributor::withheld),
              GetParam());
  }

 private:
  void send_from(const Car& car, std::span<const Car> cars) {
    Report report = report_at(kMiddle + car.offset);
    const auto list = [&](ObjectClass kind, Vec2 place, float within_m) {
      if (norm(place - car.offset) < within_m)
        report.objects.push_back({.kind = kind, .offset = place - car.offset, .velocity = Vec2{}});
    };
    list(ObjectClass::kPedestrian, {}, car.sees_people_m);
    for (const Car& other : cars) {
      if (&other != &car) list(ObjectClass::kCar, other.offset, car.sees_cars_m);
    }
    Identity sender{vehicle_id(car.name), group_id("", car.name)};
    sender.make = make_id(car.make);
    sites[0].region->accept(sender, report, Waiter{{}, now.mono}, now);
  }
};

TEST_P(ExcusesTest, CarsThatCannotSeeEachOtherInFogAreNotFlagged) {
  play(std::array{Car{"a", {-6, 3}, "lidar", 15, 15}, Car{"b", {24, 0}, "lidar", 15, 15},
                  Car{"c", {0, 24}, "lidar", 15, 15}, Car{"d", {-24, 0}, "lidar", 15, 15},
                  Car{"e", {0, -24}, "lidar", 15, 15}});
  EXPECT_EQ(sites[0].flags.size(), 0U);
}

TEST_P(ExcusesTest, CamerasThatSeeNoPeopleAtNightGetNoLidarFlagged) {
  play(std::array{Car{"a", {18, 10}, "lidar"}, Car{"b", {-10, 18}, "camera", 50, 0},
                  Car{"c", {-18, -10}, "camera", 50, 0}, Car{"d", {10, -18}, "camera", 50, 0}});
  EXPECT_EQ(sites[0].flags.size(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Probation, ExcusesTest, testing::Bool());

}  // namespace
}  // namespace harborline::region
