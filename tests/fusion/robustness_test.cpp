// Among three honest witnesses, nothing that one vehicle sends moves the scene.
#include <gmock/gmock.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

void forgive(judge::Dossier& dossier) {
  const judge::Dossier old = std::exchange(dossier, judge::Dossier());
  dossier.bearings = old.bearings;
  dossier.source.judged = old.source.judged;
}

constexpr Vec2 kTruck = Junction::kTruck;
constexpr Vec2 kEmptyPlace = Junction::kEmptyPlace;

struct Alteration {
  std::string name;
  std::function<void(Detection&)> apply;
};

std::vector<Alteration> alterations() {
  std::vector<Alteration> all{{"Tiny",
                               [](Detection& truck) {
                                 truck.size = {0.5F, 0.5F, 0.5F};
                               }},
                              {"Huge",
                               [](Detection& truck) {
                                 truck.size = {100, 100, 100};
                               }},
                              {"Longer", [](Detection& truck) { truck.size.length = 13; }},
                              {"Across", [](Detection& truck) { truck.heading_deg = 0; }},
                              {"Askew", [](Detection& truck) { truck.heading_deg = 102; }},
                              {"Backwards", [](Detection& truck) { truck.heading_deg = 270; }},
                              {"Person", [](Detection& truck) { truck.kind = ObjectClass::kPedestrian; }},
                              {"Bus", [](Detection& truck) { truck.kind = ObjectClass::kBus; }}};
  for (const int decimetres : {5, 8, 12, 20})
    all.push_back({"Moved" + std::to_string(decimetres),
                   [=](Detection& truck) { truck.offset.y += static_cast<float>(decimetres) / 10; }});
  for (const int speed : {1, 2, 5, 30, 149})
    all.push_back({"Speed" + std::to_string(speed), [=](Detection& truck) {
                     truck.velocity = Vec2{0, static_cast<float>(speed)};
                   }});
  return all;
}

class AlteredTruck : public testing::TestWithParam<Alteration>, protected Junction {
 protected:
  // The liar claims to be far more precise than the others, and is never down-weighted.
  void lie() {
    liar().tamper = [this](Report& report, int) {
      forgive(liar().dossier);
      at(report, kTruck).sigma_m = 0;
      GetParam().apply(at(report, kTruck));
    };
  }
  void expect_truck_unmoved(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      run(100ms);
      const std::optional<SceneObject> truck = object_at(kTruck);
      ASSERT_TRUE(truck) << round;
      ASSERT_EQ(truck->status, Status::kVerified) << round;
      ASSERT_EQ(truck->kind, ObjectClass::kTruck) << round;
      ASSERT_LT(norm(truck->position - kTruck), 0.3F) << round;
      ASSERT_LT(norm(truck->velocity), 0.35F) << round;
      ASSERT_NEAR(truck->size.length, 10, 0.6) << round;
      ASSERT_NEAR(truck->size.width, 2.5, 0.2) << round;
      ASSERT_NEAR(truck->heading_deg, 90, 3) << round;
    }
  }
};

TEST_P(AlteredTruck, StaysAsTheOthersSeeIt) {
  run(1s);
  lie();
  expect_truck_unmoved(40);
}

TEST_P(AlteredTruck, IsAsTheOthersSeeItThoughTheLiarSpokeFirst) {
  auto all = drivers;
  std::erase_if(drivers, [](const auto& entry) { return entry.first != "liar"; });
  lie();
  run(500ms);
  drivers.merge(all);
  run(700ms);
  expect_truck_unmoved(20);
}

INSTANTIATE_TEST_SUITE_P(, AlteredTruck, testing::ValuesIn(alterations()),
                         [](const auto& test) { return test.param.name; });

class RobustnessTest : public testing::Test, protected Junction {
 protected:
  void SetUp() override { run(1s); }

  // New ones in each report, well away from everything real.
  static void add_phantoms(Report& report, int round) {
    for (int index = 0; report.objects.size() < kMaxDetections; ++index) {
      const auto [row, column] = std::div(round % 32 * 245 + index, 90);
      report.objects.push_back(
          {.kind = ObjectClass::kPedestrian,
           .offset = {static_cast<float>(column * 3 - 110), static_cast<float>(60 + row * 3)},
           .velocity = Vec2{}});
    }
  }
};

TEST_F(RobustnessTest, AVehicleThatCreepsOutOfPlaceDragsNobodyWithIt) {
  liar().tamper = [this](Report& report, int round) {
    forgive(liar().dossier);
    report.position = city.plane().to_lat_lon(liar().place + Vec2{0, 0.01F * static_cast<float>(round - 10)});
    report.sigma_m = 0;
    for (Detection& object : report.objects) object.sigma_m = 0;
  };
  for (int round = 0; round < 500; ++round) {
    run(100ms);
    ASSERT_THAT(objects_near(kTruck, 0.4F), testing::SizeIs(1))
        << round << ": " << objects_near(kTruck, 3).at(0).position.y;
  }
}

// Its own alignment can fit only the mean of the two, so the one that stands is always off the same way.
TEST_F(RobustnessTest, ATrueReportAndThenAShiftedOneWalkNobodyOff) {
  for (int round = 0; round < 200; ++round) {
    liar().dossier = {.bearings = liar().dossier.bearings,
                      .source = {.judged = liar().dossier.source.judged}};
    liar().tamper = {};
    send("liar", liar());
    liar().tamper = [this](Report& report, int) {
      report.position = city.plane().to_lat_lon(liar().place + Vec2{0, 1.5F});
    };
    run(100ms);
    ASSERT_THAT(objects_near(kTruck, 0.4F), testing::SizeIs(1)) << round;
  }
}

TEST_F(RobustnessTest, LaggingVelocitiesDragNeitherPlacesNorAlignment) {
  things.clear();
  for (int index = 0; index < 30; ++index)
    things.push_back({ObjectClass::kCar, {40 - 20 * static_cast<float>(index), 0}, {12, 0}});
  for (auto& [name, driver] : drivers) {
    driver.tamper = [](Report& report, int) {
      std::erase_if(report.objects, [](const Detection& object) { return norm(object.offset) > 80; });
      for (Detection& object : report.objects) object.velocity = object.velocity.value_or(Vec2{}) * 0.93F;
    };
  }
  run(30s);
  for (const Thing& thing : things) {
    if (std::abs(thing.place.x) > 40) continue;
    EXPECT_THAT(objects_near(thing.place, 0.3F), testing::SizeIs(1));
  }
  for (const auto& [name, driver] : drivers)
    EXPECT_LT(std::abs(driver.dossier.bearings.alignment.lead_s), 0.02F);
}

TEST_F(RobustnessTest, FusedPlacesHaveHalfTheErrorOfOneOfFourVehiclesAndAnHonestSigma) {
  noise_m = 0.4F;
  float squares = 0;
  float variances = 0;
  constexpr int kRounds = 400;
  for (int round = 0; round < kRounds; ++round) {
    run(100ms);
    const SceneObject truck = objects_near(kTruck, 2).at(0);
    squares += norm_squared(truck.position - kTruck) / 2;
    variances += square(truck.sigma_m);
  }
  EXPECT_LT(std::sqrt(squares / kRounds), 0.56F * noise_m);
  EXPECT_GT(variances, squares);
  EXPECT_LT(std::sqrt(variances / kRounds), noise_m);
}

TEST_F(RobustnessTest, AFloodOfPhantomsLeavesRoomForWhatIsReal) {
  liar().tamper = add_phantoms;
  run(6s);
  things.push_back({ObjectClass::kCyclist, kEmptyPlace});
  run(500ms);
  EXPECT_THAT(object_at(kEmptyPlace),
              testing::Optional(testing::Field(&SceneObject::status, Status::kVerified)));
  EXPECT_LT(scene().size(), 4 * kMaxDetections);
}

TEST_F(RobustnessTest, AHeapOfSightingsOnOneSpotIsShownAsAFewObjects) {
  liar().tamper = [this](Report& report, int) {
    report.objects.resize(kMaxDetections, phantom(kEmptyPlace));
  };
  run(1s);
  EXPECT_THAT(objects_near(kEmptyPlace, 3), testing::SizeIs(testing::AllOf(testing::Ge(1), testing::Le(4))));
}

TEST_F(RobustnessTest, APhantomThatClaimsASpeedAndStaysIsOneRefutedObject) {
  liar().tamper = [this](Report& report, int) {
    report.objects.push_back(phantom(kEmptyPlace));
    report.objects.back().velocity = Vec2{60, 0};
  };
  run(1500ms);
  EXPECT_THAT(objects_near(kEmptyPlace, 8),
              testing::ElementsAre(testing::Field(&SceneObject::status, Status::kUnverified)));
  things.push_back({ObjectClass::kPedestrian, kEmptyPlace + Vec2{0, -10}});  // The witnesses detect people.
  run(500ms);
  EXPECT_THAT(objects_near(kEmptyPlace, 8),
              testing::ElementsAre(testing::Field(&SceneObject::status, Status::kRefuted)));
}

TEST_F(RobustnessTest, SilenceAfterEachPhantomDoesNotEraseWhatWitnessesSaidOfIt) {
  liar().every = 25;
  liar().tamper = [this](Report& report, int) { report.objects.push_back(phantom(kEmptyPlace)); };
  ASSERT_TRUE(time_to_catch(20s));
  ASSERT_EQ(flags.size(), 1);
  EXPECT_GE(flags[0].flag.witnessed_by.size(), 2);
}

TEST_F(RobustnessTest, WitnessesAnswerAPhantomSoonAfterWhatHidItHasGone) {
  for (const Vec2 side : {Vec2{3, 0}, Vec2{-3, 0}})
    things.push_back({ObjectClass::kTruck, kEmptyPlace + side, {}, {3, 3, 4}});
  for (const Vec2 side : {Vec2{0, 3}, Vec2{0, -3}})
    things.push_back({ObjectClass::kTruck, kEmptyPlace + side, {}, {9, 3, 4}});
  run(1s);
  liar().tamper = [this](Report& report, int) { report.objects.push_back(phantom(kEmptyPlace)); };
  run(1s);
  ASSERT_EQ(objects_near(kEmptyPlace, 1).at(0).witnesses, 0);
  things.resize(things.size() - 4);
  // Their shadows linger for half a second, and a view of what is hidden stands for as long.
  run(1200ms);
  EXPECT_EQ(objects_near(kEmptyPlace, 1).at(0).witnesses, 3);
}

TEST_F(RobustnessTest, ADownWeightedVehiclesWordKeepsNoBeliefUp) {
  constexpr Vec2 kUnwitnessed{110, 2};
  liar().tamper = [&](Report& report, int) {
    hide(report, kTruck);
    report.objects.push_back(phantom(kUnwitnessed));
  };
  ASSERT_TRUE(time_to_catch());
  ASSERT_GT(objects_near(kUnwitnessed, 1).at(0).existence, 0.85F);
  run(6s);
  EXPECT_LT(objects_near(kUnwitnessed, 1).at(0).existence, 0.6F);
}

TEST_F(RobustnessTest, WhatAlignmentMovesFarIsAlsoShownWhereItWasReported) {
  constexpr Vec2 kFar{130, 0};
  const auto askew = [](Vec2 offset) { return turned_clockwise(offset, 2); };
  liar().tamper = [&](Report& report, int) {
    report.objects.push_back(phantom(kFar));
    for (Detection& object : report.objects) object.offset = askew(object.offset);
  };
  run(3s);
  EXPECT_THAT(objects_near(kFar, 2), testing::SizeIs(1));
  EXPECT_THAT(objects_near(liar().place + askew(kFar - liar().place), 2.9F), testing::SizeIs(1));
}

}  // namespace
}  // namespace harborline::fusion
