// Witnesses whose reports an overloaded node drops are not outvoted, and still catch a liar.
#include <gtest/gtest.h>

#include <random>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{-15, 9};

// The parameters are where the honest stand, and how many in a hundred of their reports are dropped.
class ShedWitnesses : public testing::TestWithParam<std::tuple<int, int>>, protected Cast {
 protected:
  ShedWitnesses() {
    cars = {{"a", {-50, 20}}, {"b", {-50, -6}}, {"c", {-52, 6}}};
    for (const float north : {-18.0F, -6.0F, 6.0F, 18.0F, 30.0F})
      cars.push_back({std::to_string(north), {static_cast<float>(std::get<0>(GetParam())), north}});
    play(4s);
    for (Car& car : honest())
      car.is_shed = [this] { return static_cast<int>(random_() % 100) < std::get<1>(GetParam()); };
  }

  std::span<Car> honest() { return std::span(cars).subspan(3); }
  static void invent(std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); }
  float trust_of(const Car& car) const {
    return sites[car.place.x < 0 ? 0 : 1].region->holdings().all().at(vehicle_id(car.name)).dossier.trust;
  }

 private:
  std::minstd_rand random_{1};
};

TEST_P(ShedWitnesses, ThreeLiarsVerifyNoPhantomAndDiscreditNobody) {
  for (int turn = 0; turn < 600; ++turn, play(100ms)) {
    for (Car& liar : std::span(cars).first(3)) liar.tamper = turn % 40 < 20 ? invent : nullptr;
    for (const Car& car : honest()) ASSERT_GE(trust_of(car), judge::kNewcomerTrust) << turn;
    for (Site& site : sites) {
      for (const SceneRecord& record : std::exchange(site.scenes, {}))
        ASSERT_NE(object_at(record, kPlace).value_or(SceneObject{}).status, Status::kVerified) << turn;
    }
  }
}

TEST_P(ShedWitnesses, OneLiarIsStillCaughtThoughManyThatCouldSecondItAreShedToo) {
  for (int row = 0; row < 11; ++row)
    cars.push_back({"far" + std::to_string(row),
                    {honest()[0].place.x * 20, static_cast<float>(row * 7 + 70)},
                    200,
                    1,
                    false,
                    {},
                    honest()[0].is_shed});
  play(6s);
  cars[0].tamper = invent;
  play(3s);
  EXPECT_LT(trust_of(cars[0]), kDownWeightedBelow);
}

INSTANTIATE_TEST_SUITE_P(Shares, ShedWitnesses,
                         testing::Combine(testing::Values(-3, 3), testing::Values(30, 60, 85)));

}  // namespace
}  // namespace harborline::region
