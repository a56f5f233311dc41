// What scenes show when sightings are few, disputed or badly placed.
#include <gmock/gmock.h>

#include <set>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

constexpr Vec2 kEmptyPlace = Junction::kEmptyPlace;

class SceneTest : public testing::Test, protected Junction {
 protected:
  void SetUp() override { run(1s); }

  void list_pedestrian(const std::string& name) {
    drivers.at(name).tamper = [this, name](Report& report, int) {
      report.objects.push_back(phantom(kEmptyPlace, name));
    };
  }
  // Each status that the object at a place has, over so many rounds.
  std::set<Status> statuses_at(Vec2 place, int rounds) {
    std::set<Status> statuses;
    for (int round = 0; round < rounds; ++round) {
      run(100ms);
      if (const auto object = object_at(place)) statuses.insert(object->status);
    }
    return statuses;
  }
};

TEST_F(SceneTest, AThirdVehicleThatLooksAndSeesNothingVerifiesNothing) {
  const Driver third = drivers.extract("b").mapped();
  drivers.erase("c");
  for (const char* name : {"liar", "a"}) list_pedestrian(name);
  run(1s);
  drivers["b"] = third;
  EXPECT_THAT(statuses_at(kEmptyPlace, 10), testing::ElementsAre(Status::kUnverified));
}

TEST_F(SceneTest, WhatThreeSeeStaysVerifiedThoughOneLeavesItOutOnceASecond) {
  drivers.erase("c");
  liar().tamper = [this](Report& report, int round) {
    if (round % 10 == 0) hide(report, kTruck);
  };
  EXPECT_THAT(statuses_at(kTruck, 30), testing::ElementsAre(Status::kVerified));
}

TEST_F(SceneTest, ThreeColludersCannotVerifyAPhantomBeforeTheOthersHaveLooked) {
  // Drivers report in order of name, so these four have spoken by the time that the phantom appears.
  drivers["a2"].place = {-9, -25};
  drivers["m"].place = {9, -25};
  drivers["n"].place = {18, -20};
  run(1s);
  for (const char* name : {"liar", "m", "n"}) list_pedestrian(name);
  EXPECT_THAT(statuses_at(kEmptyPlace, 10), testing::Not(testing::Contains(Status::kVerified)));
}

TEST_F(SceneTest, APersonWhomAllHaveJustSeenIsNotRefutedWhenMostLoseSightOfThem) {
  for (const char* name : {"liar", "a", "b", "c"}) list_pedestrian(name);
  run(1s);
  for (const char* name : {"liar", "b", "c"}) drivers.at(name).tamper = {};
  EXPECT_THAT(statuses_at(kEmptyPlace, 20), testing::Not(testing::Contains(Status::kRefuted)));
}

TEST_F(SceneTest, AnObjectWithNoHeadingOrMotionLiesAlongItsReportersRoad) {
  list_pedestrian("a");
  run(100ms);
  EXPECT_THAT(object_at(kEmptyPlace), testing::Optional(testing::Field(&SceneObject::heading_deg, 90)));
}

}  // namespace
}  // namespace harborline::fusion
