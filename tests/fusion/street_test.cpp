// Everyday things that honest senders report.
#include <gmock/gmock.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::FloatNear;
using testing::Optional;

constexpr Vec2 kTruck = Junction::kTruck;
constexpr Vec2 kEmptyPlace = Junction::kEmptyPlace;

auto verified_with(int witnesses) {
  return AllOf(Field(&SceneObject::status, Status::kVerified), Field(&SceneObject::witnesses, witnesses));
}

// Drivers report in order of name, so "a" speaks first and "liar" last. Here all are honest.
class StreetTest : public testing::TestWithParam<const char*>, protected Junction {
 protected:
  void TearDown() override {
    EXPECT_THAT(flags, testing::IsEmpty());
    for (const auto& [name, driver] : drivers) EXPECT_GT(driver.dossier.trust, 0.8F) << name;
  }

  Driver& odd() { return drivers.at(GetParam()); }
  void expect_one_long_truck() {
    EXPECT_THAT(objects_near(kTruck, 9),
                ElementsAre(AllOf(verified_with(3),
                                  Field(&SceneObject::size, Field(&Size::length, FloatNear(18, 1))))));
    EXPECT_THAT(objects_near(kTruck, 0.4F), testing::SizeIs(1));
  }
};

TEST_P(StreetTest, ALongVehicleListedInHalvesIsOneObject) {
  things[0].size = {18, 2.5F, 3.5F};
  odd().tamper = [](Report& report, int) {
    report.objects[0].size.length = 8.8F;
    report.objects.push_back(report.objects[0]);
    report.objects[0].offset.x -= 4.5F;
    report.objects.back().offset.x += 4.5F;
  };
  run(5s);
  expect_one_long_truck();
}

TEST_P(StreetTest, ALongVehicleSeenFromOneEndIsOneObject) {
  things[0].size = {18, 2.5F, 3.5F};
  odd().tamper = [](Report& report, int) {
    report.objects[0].size.length = 8;
    report.objects[0].offset.x -= 5;
  };
  run(5s);
  expect_one_long_truck();
}

TEST_P(StreetTest, ABusThatMeasuresFromItsBumperAndKnowsNoHeadingIsOneObject) {
  const Vec2 centre = odd().place;
  constexpr Vec2 kToBumper{6, 0};
  for (auto& [name, driver] : drivers) {
    driver.tamper = [&, place = driver.place](Report& report, int) {
      for (Detection& object : report.objects) {
        if (object.offset != centre - place) continue;
        object.kind = ObjectClass::kBus;
        object.size = typical_size(ObjectClass::kBus);
      }
    };
  }
  odd().tamper = [&](Report& report, int) {
    report.position = city.plane().to_lat_lon(centre + kToBumper);
    report.size = typical_size(ObjectClass::kBus);
    report.heading_deg = kUnknownHeadingDeg;
    for (Detection& object : report.objects) object.offset = object.offset - kToBumper;
  };
  run(5s);
  EXPECT_THAT(objects_near(centre, 8), ElementsAre(verified_with(3)));
  EXPECT_TRUE(object_at(centre));
}

TEST_P(StreetTest, PeopleWhomOthersListAsOneBoxAreNotRefuted) {
  things.push_back({ObjectClass::kPedestrian, kEmptyPlace, {}, {4.2F, 1.2F, 1.8F}});
  odd().tamper = [this](Report& report, int) {
    report.objects.erase(report.objects.begin() + std::ssize(things) - 1);
    for (const float east : {-1.8F, -0.6F, 0.6F, 1.8F})
      report.objects.push_back(phantom(kEmptyPlace + Vec2{east, 0}, GetParam()));
  };
  run(8s);
  EXPECT_THAT(objects_near(kEmptyPlace, 3),
              testing::Each(Field(&SceneObject::status, testing::Ne(Status::kRefuted))));
}

TEST_P(StreetTest, ARoadsideSensorIsAWitnessAndNoObject) {
  odd().identity.station = Station::kRoadside;
  run(4s);
  EXPECT_THAT(object_at(kTruck), Optional(verified_with(3)));
  EXPECT_THAT(objects_near(odd().place, 5), testing::IsEmpty());
}

TEST_P(StreetTest, AThinnedListStaysAWitnessBetweenItsMentions) {
  odd().identity.thinned = true;
  odd().tamper = [](Report& report, int round) {
    if (round % 10 != 0) report.objects.clear();
  };
  run(1s);
  for (int round = 0; round < 50; ++round) {
    run(100ms);
    ASSERT_THAT(object_at(kTruck), Optional(verified_with(3))) << round;
  }
}

TEST_P(StreetTest, ASlowSenderStaysAWitnessUntilItFallsSilent) {
  for (const int every : {2, 5, 10}) {
    odd().every = every;
    run(4s);
    for (int round = 0; round < 20; ++round) {
      run(100ms);
      ASSERT_THAT(object_at(kTruck), Optional(verified_with(3))) << every;
    }
  }
  odd().every = 1000;
  run(1400ms);
  EXPECT_THAT(object_at(kTruck), Optional(verified_with(2)));
}

TEST_P(StreetTest, ObjectsThatCrossOnTwoLevelsKeepTheirIdsAndPaths) {
  constexpr Vec2 kCrossing{0, 70};
  things.push_back({ObjectClass::kBus, kCrossing - Vec2{20, 0}, {10, 0}});
  things.push_back({ObjectClass::kCar, kCrossing - Vec2{0, 16}, {0, 8}});
  for (auto& [name, driver] : drivers) {
    driver.tamper = [unseen = std::ssize(things) - (name == GetParam() ? 2 : 1)](Report& report, int) {
      report.objects.erase(report.objects.begin() + unseen);
    };
  }
  const auto ids = [&] {
    return std::pair(objects_near(things.rbegin()[0].place, 0.3F).at(0).id,
                     objects_near(things.rbegin()[1].place, 0.3F).at(0).id);
  };
  run(1s);
  const auto before = ids();
  run(1500ms);
  EXPECT_EQ(ids(), before);
}

INSTANTIATE_TEST_SUITE_P(, StreetTest, testing::Values("a", "liar"));

TEST(Trial, VehiclesOnTrialWitnessOnlyEachOther) {
  Junction junction;
  for (auto& [name, driver] : junction.drivers) driver.identity.on_trial = true;
  junction.drivers["admitted"].place = {4, -32};
  junction.run(1s);
  for (const char* name : {"liar", "admitted"})
    junction.drivers.at(name).tamper = [](Report& report, int) {
      report.objects.erase(report.objects.begin());
    };
  EXPECT_TRUE(junction.time_to_catch());
  junction.run(3s);
  EXPECT_EQ(junction.drivers.at("admitted").dossier.stamp().flags, 0);
  EXPECT_THAT(junction.object_at(kTruck), Optional(Field(&SceneObject::status, Status::kUnverified)));
}

}  // namespace
}  // namespace harborline::fusion
