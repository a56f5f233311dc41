#include "sim/sight.h"

#include <gtest/gtest.h>

namespace harborline::sim {
namespace {

using enum ObjectClass;

Body body(BodyId id, ObjectClass kind, Vec2 position, Vec2 facing = {0, 1}) {
  return {.position = position, .facing = facing, .size = typical_size(kind), .id = id, .kind = kind};
}

// From a car at the origin.
float visible(const Body& target, std::vector<Body> others, std::vector<Building> buildings = {}) {
  const City city({53.5, 10}, {{"road", {{0, -100}, {0, 100}}}}, std::move(buildings));
  const Body viewer = body(0, kCar, {0, 0});
  others.push_back(viewer);
  Snapshot snapshot;
  snapshot.assign(others);
  return Sight(city).visible_share(snapshot, viewer, target);
}

TEST(Sight, ATruckHidesACarInEveryDirectionAndNothingElseDoes) {
  for (int heading_deg = 0; heading_deg < 360; heading_deg += 15) {
    const Vec2 ahead = direction_of(static_cast<float>(heading_deg));
    const Body car = body(1, kCar, ahead * 30, ahead);
    EXPECT_EQ(visible(car, {body(2, kTruck, ahead * 15, ahead)}), 0) << heading_deg;
    EXPECT_EQ(visible(car, {body(2, kTruck, ahead * -15, ahead)}), 1) << heading_deg;
    EXPECT_EQ(visible(car, {body(2, kTruck, ahead * 39, ahead)}), 1) << heading_deg;
  }
}

TEST(Sight, ATruckShowsAboveACar) {
  // The ray from 1.75 m up, over the car's far edge at 12.25 m, is 1.24 m high at the truck, which is 3.5 m.
  EXPECT_NEAR(visible(body(1, kTruck, {0, 30}), {body(2, kCar, {0, 10})}), 1 - 1.24 / 3.5, 0.02);
}

TEST(Sight, ACornerHidesItsShareOfABus) {
  const Building block{{{{0, 10}, {20, 10}, {20, 20}, {0, 20}}}};
  EXPECT_NEAR(visible(body(1, kBus, {0, 30}, {1, 0}), {}, {block}), 0.5, 0.03);
  EXPECT_EQ(visible(body(1, kBus, {15, 30}, {1, 0}), {}, {block}), 0);
  EXPECT_EQ(visible(body(1, kPedestrian, {10, 9}), {}, {block}), 1);
}

}  // namespace
}  // namespace harborline::sim
