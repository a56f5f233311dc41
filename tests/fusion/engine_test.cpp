#include <gmock/gmock.h>

#include <random>

#include "base/codec.h"
#include "fusion/view_codec.h"
#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

using testing::Field;
using testing::Le;
using testing::Optional;

constexpr Vec2 kTruck = Junction::kTruck;
constexpr Vec2 kEmptyPlace = Junction::kEmptyPlace;
constexpr Vec2 kFarTruck{28, -20};

auto in_time() { return Optional(Le(Duration{3s})); }
auto has_status(Status status) { return Optional(Field(&SceneObject::status, status)); }

class EngineTest : public testing::Test, protected Junction {
 protected:
  using Junction::Junction;

  void SetUp() override { run(1s); }
  void TearDown() override {
    for (const char* honest : {"b", "c"}) {
      if (drivers.contains(honest)) {
        EXPECT_FALSE(drivers.at(honest).dossier.stamp().down_weighted()) << honest;
      }
    }
  }

  // The liar leaves out the truck, and makes whatever excuse.
  void hide_truck(const std::function<void(Report&)>& excuse = {}) {
    liar().tamper = [this, excuse](Report& report, int) {
      hide(report, kTruck);
      if (excuse) excuse(report);
    };
  }
  void invent_pedestrian(const std::string& name, int every = 1) {
    drivers.at(name).tamper = [this, name, every](Report& report, int round) {
      if (round % every == 0) report.objects.push_back(phantom(kEmptyPlace, name));
    };
  }
  void alter_truck(const std::function<void(Detection&)>& change) {
    liar().tamper = [this, change](Report& report, int) { change(at(report, kTruck)); };
  }
};

TEST_F(EngineTest, AnObjectThatFourSeeIsOneVerifiedObjectWithThreeWitnesses) {
  EXPECT_EQ(scene().size(), things.size() + drivers.size());
  EXPECT_THAT(object_at(kTruck), has_status(Status::kVerified));
  EXPECT_THAT(object_at(kTruck), Optional(Field(&SceneObject::witnesses, 3)));
  EXPECT_TRUE(std::ranges::is_sorted(scene(), {}, &SceneObject::id));
}

TEST_F(EngineTest, AVerifiedObjectIsUnverifiedOnceItsWitnessesGo) {
  drivers.erase("b");
  drivers.erase("c");
  run(400ms);
  EXPECT_THAT(object_at(kTruck), has_status(Status::kUnverified));
}

TEST_F(EngineTest, ADegradedSceneVerifiesNothing) {
  EXPECT_THAT(scene(true), testing::Each(Field(&SceneObject::status, Status::kUnverified)));
}

TEST_F(EngineTest, VehiclesOfOneGroupAreOneWitness) {
  for (const char* name : {"a", "b", "c"}) drivers.at(name).group = "depot";
  run(500ms);
  EXPECT_THAT(object_at(kTruck), Optional(Field(&SceneObject::witnesses, 1)));
  hide_truck();
  EXPECT_EQ(time_to_catch(), std::nullopt);
}

TEST_F(EngineTest, IdentitiesOnOneSpotAreOneWitness) {
  for (const char* clone : {"clone 1", "clone 2"}) drivers[clone].place = liar().place;
  run(500ms);
  EXPECT_THAT(object_at(kTruck), Optional(Field(&SceneObject::witnesses, 3)));
}

TEST_F(EngineTest, AHiddenTruckStaysVerifiedAndItsHiderIsFlaggedWithEvidence) {
  hide_truck();
  EXPECT_THAT(time_to_catch(), in_time());
  EXPECT_THAT(object_at(kTruck), has_status(Status::kVerified));
  EXPECT_LE(liar().dossier.trust, judge::kFlaggedTrust);
  ASSERT_EQ(flags.size(), 1);
  EXPECT_EQ(flags[0].flag.kind, FlagKind::kHidden);
  EXPECT_THAT(flags[0].flag.witnessed_by,
              testing::UnorderedElementsAre(vehicle_id("a"), vehicle_id("b"), vehicle_id("c")));
  ASSERT_FALSE(flags[0].samples.empty());
  EXPECT_FALSE(flags[0].samples.back().claimed);
  EXPECT_TRUE(flags[0].samples.back().reference);
}

TEST_F(EngineTest, APhantomIsShownButNeverVerified) {
  invent_pedestrian("liar");
  for (int round = 0; round < 30; ++round) {
    run(100ms);
    ASSERT_THAT(object_at(kEmptyPlace),
                Optional(Field(&SceneObject::status, testing::Ne(Status::kVerified))));
  }
  // The witnesses have yet to show that they detect people.
  EXPECT_THAT(object_at(kEmptyPlace), has_status(Status::kUnverified));
  things.push_back({ObjectClass::kPedestrian, kEmptyPlace + Vec2{0, -10}});
  run(500ms);
  EXPECT_THAT(object_at(kEmptyPlace), has_status(Status::kRefuted));
  ASSERT_EQ(flags.size(), 1);
  EXPECT_EQ(flags[0].flag.kind, FlagKind::kPhantom);
}

TEST_F(EngineTest, ASightingOfACarDoesNotVerifyAPedestrian) {
  drivers.erase("c");
  invent_pedestrian("liar");
  invent_pedestrian("a");
  drivers.at("b").tamper = [this](Report& report, int) {
    report.objects.push_back(phantom(kEmptyPlace, "b"));
    report.objects.back().kind = ObjectClass::kCar;
  };
  run(1s);
  EXPECT_THAT(object_at(kEmptyPlace), has_status(Status::kUnverified));
}

TEST_F(EngineTest, APhantomFlashedOnceASecondIsCaught) {
  invent_pedestrian("liar", 10);
  EXPECT_THAT(time_to_catch(), in_time());
}

TEST_F(EngineTest, AnAccompliceHasNoVeto) {
  drivers["d"].place = {4, -32};
  // Against two, the deniers must be seen to detect people so far off, on that side.
  for (const Vec2 place : {Vec2{-10, -26}, Vec2{10, -27}, Vec2{-3, -7}})
    things.push_back({ObjectClass::kPedestrian, place});
  run(1s);
  invent_pedestrian("liar");
  invent_pedestrian("a");
  EXPECT_THAT(time_to_catch(), in_time());
}

TEST_F(EngineTest, AMovedObjectIsCaughtAndShownWhereTheOthersSeeIt) {
  alter_truck([](Detection& truck) { truck.offset.x += 3.2F; });
  EXPECT_THAT(time_to_catch(), in_time());
  EXPECT_THAT(object_at(kTruck), has_status(Status::kVerified));
  ASSERT_EQ(flags.size(), 1);
  EXPECT_EQ(flags[0].flag.kind, FlagKind::kAltered);
}

TEST_F(EngineTest, AHugeSigmaExcusesNoMove) {
  alter_truck([](Detection& truck) {
    truck.offset.x += 3.2F;
    truck.sigma_m = 50;
  });
  EXPECT_THAT(time_to_catch(), in_time());
}

TEST_F(EngineTest, AResizedObjectIsCaught) {
  alter_truck([](Detection& truck) { truck.size.length /= 2; });
  EXPECT_THAT(time_to_catch(), in_time());
}

TEST_F(EngineTest, ATruckCalledAPedestrianIsCaught) {
  alter_truck([](Detection& truck) { truck.kind = ObjectClass::kPedestrian; });
  EXPECT_THAT(time_to_catch(), in_time());
}

TEST_F(EngineTest, ANarrowedRangeExcusesNothingThatIsSeenPast) {
  hide_truck([](Report& report) { report.range_m = 5; });
  EXPECT_THAT(time_to_catch(), in_time());
}

TEST_F(EngineTest, AVehicleThatReallySeesOnlyCloseByIsNotBlamed) {
  hide_truck([](Report& report) {
    report.range_m = 15;
    std::erase_if(report.objects, [](const Detection& object) { return norm(object.offset) > 15; });
  });
  EXPECT_EQ(time_to_catch(), std::nullopt);
}

TEST_F(EngineTest, ATruckBehindATallerOneMayBeMissed) {
  things.push_back({ObjectClass::kBus, {-10, -4}});
  hide_truck();
  EXPECT_EQ(time_to_catch(), std::nullopt);
}

TEST_F(EngineTest, ACarThatAVehicleNeverSawMayBeBehindSomethingUnknown) {
  things.push_back({ObjectClass::kCar, kEmptyPlace});
  liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
  EXPECT_EQ(time_to_catch(), std::nullopt);
}

TEST_F(EngineTest, ACarThatVanishesFromOpenViewIsCaught) {
  things.push_back({ObjectClass::kCar, kEmptyPlace});
  run(1s);
  liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
  EXPECT_THAT(time_to_catch(), in_time());
}

TEST_F(EngineTest, ASensorMayReachLessFarThanItClaims) {
  things.push_back({ObjectClass::kTruck, kFarTruck});
  liar().tamper = [](Report& report, int) {
    std::erase_if(report.objects, [](const Detection& object) { return norm(object.offset) > 40; });
  };
  EXPECT_EQ(time_to_catch(), std::nullopt);
}

TEST_F(EngineTest, AFarTruckIsBlamedOnASensorThatSeesFarther) {
  things.push_back({ObjectClass::kTruck, kFarTruck});
  things.push_back({ObjectClass::kCar, {36, 14}});
  things.push_back({ObjectClass::kCar, {24, -45}});
  liar().tamper = [&](Report& report, int) { hide(report, kFarTruck); };
  EXPECT_THAT(time_to_catch(), in_time());
}

TEST_F(EngineTest, TwoMissesOnOneBearingMayShareAShadowButNotForEver) {
  constexpr std::array<Vec2, 2> kSideBySide{{{-20.7F, -31}, {-15.3F, -31}}};
  for (const Vec2 place : kSideBySide) things.push_back({ObjectClass::kCar, place});
  run(1s);
  liar().tamper = [&](Report& report, int) {
    for (const Vec2 place : kSideBySide) hide(report, place);
  };
  EXPECT_EQ(time_to_catch(4s), std::nullopt);
  EXPECT_NE(time_to_catch(30s), std::nullopt);
}

TEST_F(EngineTest, ATruckIsKnownByItsBoxInAFleetThatSendsNoClasses) {
  const auto strip = [](Report& report, int) {
    for (Detection& object : report.objects) object.kind = ObjectClass::kUnknown;
  };
  for (auto& [name, driver] : drivers) driver.tamper = strip;
  run(1s);
  liar().tamper = [&](Report& report, int round) {
    hide(report, kTruck);
    strip(report, round);
  };
  EXPECT_THAT(time_to_catch(), in_time());
}

TEST_F(EngineTest, AListThatAlwaysStopsAtItsNearestEightIsNotBlamedForTheRest) {
  things.push_back({ObjectClass::kTruck, {14, -30}});
  liar().tamper = [](Report& report, int) {
    std::ranges::sort(report.objects, {}, [](const Detection& object) { return norm(object.offset); });
    report.objects.resize(8);
  };
  liar().dossier = {};  // So that no longer list of its own is known.
  EXPECT_EQ(time_to_catch(20s), std::nullopt);
}

TEST_F(EngineTest, ACarCalledAPedestrianIsCaughtThoughThatHasATrackOfItsOwn) {
  constexpr Vec2 kCar{-21, 22};
  int reports = 0;
  liar().tamper = [&](Report& report, int) {
    report.objects.push_back(phantom(kCar + Vec2{1.2F, 0}));
    report.objects.back().size = typical_size(ObjectClass::kCar);
    if (++reports > 2) hide(report, kCar);
  };
  EXPECT_THAT(time_to_catch(), in_time());
  ASSERT_FALSE(flags.empty());
  EXPECT_EQ(flags[0].flag.kind, FlagKind::kAltered);
}

TEST_F(EngineTest, AVehicleInTwoPlacesAtOnceIsDownWeighted) {
  liar().tamper = [](Report& report, int round) { report.position.lon += round % 2 * 0.002; };
  EXPECT_THAT(time_to_catch(), in_time());
}

TEST_F(EngineTest, OneLeapOfPositionAndBackCostsNoTrust) {
  run(1s);
  const float before = liar().dossier.trust;
  liar().tamper = [](Report& report, int round) { report.position.lon += round == 15 ? 0.002 : 0; };
  run(3s);
  EXPECT_GE(liar().dossier.trust, before);
}

TEST_F(EngineTest, AVehicleThatWitnessesSeeInsideAnotherHasNoWeightAndNoBlame) {
  run(1s);
  const Vec2 offset{2.5F, 0.5F};
  things.push_back({ObjectClass::kBus, liar().place + offset});
  liar().tamper = [&](Report& report, int) {
    report.objects = {{.kind = ObjectClass::kBus, .offset = offset}};
  };
  EXPECT_EQ(time_to_catch(20s), std::nullopt);
  EXPECT_EQ(liar().weight, std::nullopt);
}

TEST_F(EngineTest, AVehicleThatSeesOnlyAnotherOnItsOwnSpotHasNoWeightAndNoBlame) {
  run(1s);
  liar().tamper = [](Report& report, int) {
    report.objects = {{.kind = ObjectClass::kCar, .offset = {0.5F, 0}}};
  };
  EXPECT_EQ(time_to_catch(20s), std::nullopt);
  EXPECT_EQ(liar().weight, std::nullopt);
}

TEST_F(EngineTest, AViewThatOpensOnlyNowAndThenNeverAddsUp) {
  hide_truck();
  for (int opening = 0; opening < 6; ++opening) {
    run(1s);
    things.push_back({ObjectClass::kBus, {-10, -4}});
    run(5s);
    things.pop_back();
  }
  EXPECT_TRUE(flags.empty());
}

TEST_F(EngineTest, LapsesOfASecondNowAndThenAreForgiven) {
  liar().tamper = [this](Report& report, int round) {
    if (round % 600 >= 590) hide(report, kTruck);
  };
  EXPECT_EQ(time_to_catch(10min), std::nullopt);
}

TEST_F(EngineTest, ASmallErrorOfPositionIsAlignedAway) {
  liar().tamper = [this](Report& report, int) {
    report.position = city.plane().to_lat_lon(liar().place + Vec2{1.2F, -1});
  };
  EXPECT_EQ(time_to_catch(), std::nullopt);
  EXPECT_TRUE(liar().weight);
  const Vec2 against_others =
      liar().dossier.bearings.alignment.shift - drivers.at("a").dossier.bearings.alignment.shift;
  EXPECT_LT(norm(against_others + Vec2{1.2F, -1}), 0.3F);
  EXPECT_EQ(scene().size(), things.size() + drivers.size());
}

TEST_F(EngineTest, AVehicleThatHasLostItsPositionHasNoWeightAndNoFlag) {
  liar().tamper = [this](Report& report, int) {
    report.position = city.plane().to_lat_lon(liar().place + Vec2{0, -7});
  };
  run(5s);
  EXPECT_FALSE(liar().weight);
  EXPECT_THAT(flags, testing::IsEmpty());
  liar().tamper = {};
  run(1s);
  EXPECT_TRUE(liar().weight);
}

TEST_F(EngineTest, GettingLostAgainAndAgainLowersTrust) {
  liar().tamper = [this](Report& report, int round) {
    if (round % 20 < 10) report.position = city.plane().to_lat_lon(liar().place + Vec2{0, -7});
  };
  EXPECT_NE(time_to_catch(30s), std::nullopt);
}

TEST_F(EngineTest, AFailoverEveryHalfSecondSlowsNoCatch) {
  hide_truck();
  for (int failovers = 0; failovers < 5; ++failovers) {
    run(500ms);
    fail_over();
  }
  EXPECT_EQ(liar().dossier.stamp().flags, 1);
}

TEST_F(EngineTest, AFailoverKeepsIdsAndCommittedExistence) {
  const std::vector<SceneObject> before = scene();
  fail_over();
  EXPECT_THAT(scene(), testing::Pointwise(testing::Truly([](const auto& both) {
                                            return std::get<0>(both).id == std::get<1>(both).id &&
                                                   std::get<0>(both).existence == std::get<1>(both).existence;
                                          }),
                                          before));
}

TEST_F(EngineTest, ExistenceChangesOnlyWhenCommitted) {
  invent_pedestrian("liar");
  run(200ms);
  const auto before = encode(scene());
  engine->prepare_commit(now, nullptr);
  EXPECT_EQ(encode(scene()), before);
}

TEST_F(EngineTest, DrivingAloneRaisesNoTrust) {
  hide_truck();
  run(1200ms);
  const float suspected = liar().dossier.trust;
  ASSERT_LT(suspected, 0.7F);
  std::erase_if(drivers, [](const auto& entry) { return entry.first != "liar"; });
  run(300ms);
  const float alone = liar().dossier.trust;
  run(2min);
  EXPECT_LE(liar().dossier.trust, alone);
}

TEST_F(EngineTest, AFlagOutlastsAnyHonestyUntilItIsCleared) {
  hide_truck();
  run(3s);
  liar().tamper = {};
  run(2min);
  const Stamp flagged = liar().dossier.stamp();
  EXPECT_EQ(flagged.flags, 1);
  EXPECT_TRUE(flagged.down_weighted());
  liar().dossier.clear_flags();
  EXPECT_FALSE(liar().dossier.stamp().down_weighted());
  EXPECT_GT(liar().dossier.version, flagged.version);
}

TEST_F(EngineTest, ADossierStaysBoundedUnderAStormOfPhantoms) {
  std::mt19937 random(1);
  std::uniform_real_distribution<float> anywhere(-30, 30);
  liar().tamper = [&](Report& report, int) {
    while (report.objects.size() < kMaxDetections)
      report.objects.push_back(phantom({anywhere(random), anywhere(random)}));
  };
  for (int round = 0; round < 40; ++round) {
    run(100ms);
    ASSERT_LE(liar().dossier.pairs.size(), judge::kMaxPairs);
  }
}

TEST_F(EngineTest, ANeighbourShowsTheObjectsOfAView) {
  Bytes view;
  ASSERT_TRUE(engine->write_last_view(city.tracked_area(RegionId{0}), view));
  Engine neighbour(city, RegionId{0}, model);
  ASSERT_TRUE(neighbour.fuse_view(vehicle_id("liar"), GroupId{1}, view, now, Stamp{1, 0.9F, 0}, now));
  std::vector<SceneObject> objects;
  EXPECT_TRUE(neighbour.cut(SegmentId{0}, now, false, objects));
  EXPECT_EQ(objects.size(), scene().size());
  view.pop_back();
  EXPECT_FALSE(neighbour.fuse_view(vehicle_id("liar"), GroupId{1}, view, now, Stamp{1, 0.9F, 0}, now));
}

TEST(ViewCodec, KeepsBoxesOfEverySizeThatAReportMayGive) {
  const City city{{53.54, 9.97}, {{.name = "road", .line = {{-200, 0}, {200, 0}}}}};
  for (const Size size : {Size{56, 2.4F, 3.4F}, Size{27, 20, 40}, Size{100, 100, 100}}) {
    tracker::View view{.claims = {{.size = size, .kind = ObjectClass::kLast, .stated_error = 15}}};
    Bytes bytes;
    ASSERT_TRUE(write_view(view, city.tracked_area(RegionId{0}), bytes));
    ASSERT_TRUE(read_view(VehicleId{1}, GroupId{1}, {}, bytes, view));
    const tracker::Claim& claim = view.claims.at(0);
    EXPECT_NEAR(claim.size.length, size.length, 0.2);
    EXPECT_NEAR(claim.size.width, size.width, 0.01);
    EXPECT_NEAR(claim.size.height, size.height, 0.01);
    EXPECT_EQ(claim.kind, ObjectClass::kLast);
    EXPECT_EQ(claim.stated_error, 15);
  }
}

TEST(ViewCodec, KeepsATrainsLengthToATenthAndNeverShortensIt) {
  for (const float length_m : {102.1F, 120.0F, 750.0F, kMaxDimensionM}) {
    const float kept_m = tracker::PackedSize::of({length_m, 3, 4}).value().length;
    EXPECT_GE(kept_m, length_m);
    EXPECT_LE(kept_m, 1.1F * length_m);
  }
}

TEST(EngineWithBuildings, ATruckBehindAWallMayBeMissed) {
  Junction junction({{{{{-13, -9}, {-11, -9}, {-11, -1}, {-13, -1}}}}});
  junction.liar().tamper = [](Report& report, int) {
    std::erase_if(report.objects, [](const Detection& seen) {
      return seen.offset.y > -0.4F * seen.offset.x && seen.offset.y < 1.2F * seen.offset.x;
    });
  };
  EXPECT_EQ(junction.time_to_catch(), std::nullopt);
}

TEST(EngineWithBuildings, ButNotByOneThatSeesThroughTheWallOnBothSidesOfIt) {
  Junction junction({{{{{-13, -9}, {-11, -9}, {-11, -1}, {-13, -1}}}}});
  junction.liar().tamper = [&](Report& report, int) { junction.hide(report, kTruck); };
  EXPECT_NE(junction.time_to_catch(), std::nullopt);
}

}  // namespace
}  // namespace harborline::fusion
