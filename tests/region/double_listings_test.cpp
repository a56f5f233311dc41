// A sender whose tracker lists one vehicle twice makes no second object, and so no excuse for anyone.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kMiddle{-250, 0};

// The parameter is how far east of each vehicle its copy is listed.
class DoubleListings : public testing::TestWithParam<float>, protected Cast {
 protected:
  DoubleListings() {
    for (int seat = 0; seat < 8; ++seat)
      cars.push_back({std::to_string(seat), kMiddle + direction_of(45 * static_cast<float>(seat) + 55) * 18});
    things = {{ObjectClass::kTruck, kMiddle}};
  }

  static void list_twice(Car& car) {
    car.tamper = [](std::vector<Thing>& seen) {
      for (const Thing& thing : std::vector(seen))
        seen.push_back({thing.kind, thing.place + Vec2{GetParam(), 0}});
    };
  }
  bool catches(const std::function<void(std::vector<Thing>&)>& lie) {
    play(4s);
    cars[0].tamper = lie;
    play(3s);
    return sites[0].stamp_of("0").value().down_weighted();
  }
  static void hide(std::vector<Thing>& seen) { seen.erase(seen.begin()); }
};

TEST_P(DoubleListings, FreeNoHider) {
  list_twice(cars[1]);
  EXPECT_TRUE(catches(hide));
}

TEST_P(DoubleListings, NorDoesACopyOfAnotherClass) {
  things[0].box = Size{10, 2.5F, 3.5F};
  cars[1].tamper = [](std::vector<Thing>& seen) {
    seen.push_back({ObjectClass::kCar, kMiddle + Vec2{GetParam(), 0}, {}, seen[0].box});
  };
  EXPECT_TRUE(catches(hide));
}

TEST_P(DoubleListings, FreeNobodyThatMovesACar) {
  things[0].kind = ObjectClass::kCar;
  list_twice(cars[1]);
  EXPECT_TRUE(catches([](std::vector<Thing>& seen) { seen[0].place.y += 4; }));
}

TEST_P(DoubleListings, ByTwoTakeNobodysWeight) {
  list_twice(cars[1]);
  list_twice(cars[2]);
  EXPECT_TRUE(catches(hide));
  const std::vector<SceneObject>& objects = sites[0].scenes.back().scene.objects;
  EXPECT_EQ(std::ranges::count(objects, Status::kVerified, &SceneObject::status), 9);
  EXPECT_EQ(objects.size(), 9U);
}

INSTANTIATE_TEST_SUITE_P(Apart, DoubleListings, testing::Values(0.3F, 0.8F, 1.5F));

TEST(DoubleListingsTest, CarsThatStandSideBySideAndPeopleWhoTouchStayApart) {
  Cast street;
  street.cars = {{"a", kMiddle + Vec2{-15, 9}}};
  street.things = {{ObjectClass::kCar, kMiddle},
                   {ObjectClass::kCar, kMiddle + Vec2{0, 2}},
                   {ObjectClass::kPedestrian, kMiddle + Vec2{9, 0}},
                   {ObjectClass::kPedestrian, kMiddle + Vec2{9, 0.4F}}};
  street.play(2s);
  EXPECT_EQ(street.sites[0].scenes.back().scene.objects.size(), 5U);
}

TEST(DoubleListingsTest, SoDoNarrowCarsWhoseBoxesDoNotTouch) {
  Cast street;
  street.cars = {{"a", kMiddle + Vec2{-15, 9}}};
  street.things = {{ObjectClass::kCar, kMiddle, {}, Size{2.8F, 1.2F, 1.5F}},
                   {ObjectClass::kCar, kMiddle + Vec2{0, 1.6F}, {}, Size{2.8F, 1.2F, 1.5F}}};
  street.play(2s);
  EXPECT_EQ(street.sites[0].scenes.back().scene.objects.size(), 3U);
}

}  // namespace
}  // namespace harborline::region
