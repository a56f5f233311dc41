#include <gmock/gmock.h>

#include "check/verdict.h"
#include "tests/check/clean_run.h"

namespace harborline::check {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr std::size_t kLiar = CleanRun::kLiar;

class Promises : public testing::Test {
 protected:
  void restamp(int from_step, std::size_t vehicle, float trust, std::uint32_t flags) {
    for (int step = from_step; step < CleanRun::kSteps; ++step)
      run.stamp(step, vehicle) = Stamp{static_cast<std::uint64_t>(step) + 1, trust, flags};
  }

  // Makes the lie a phantom, which one scene shows with this status.
  void show_phantom(Status status) {
    const Vec2 place{5, -6};
    for (TruthFrame& frame : run.truth)
      for (Lie& lie : frame.lies)
        lie = {lie.liar, LieKind::kPhantom, "ghost", ObjectClass::kPedestrian, {}, place, true, true};
    run.scenes[20].scene.objects.push_back({ObjectId{2}, ObjectClass::kPedestrian, status, 3, place});
  }

  void lose_truck() {
    for (int step = 20; step < 25; ++step) run.scenes[step].scene.objects.clear();
  }

  CleanRun run;
};

TEST_F(Promises, AMarkedSceneHasNoClearGround) {
  run.scenes[20].scene.ground.emplace().set(40, 40, 2);
  EXPECT_THAT(run.breaches(), IsEmpty());
  run.scenes[20].scene.truncated = true;
  EXPECT_THAT(run.breaches(), ElementsAre("false_ground"));
}

TEST_F(Promises, AnObjectsCellIsZeroAndARealOneOnClearGroundIsCounted) {
  run.scenes[20].scene.ground.emplace().set(10, 1, 2);
  EXPECT_THAT(run.breaches(), ElementsAre("false_ground"));
  EXPECT_EQ(run.summary().accuracy.on_clear_ground.hits, 1);
}

TEST_F(Promises, ACleanRunKeepsThemAll) { EXPECT_THAT(run.breaches(), IsEmpty()); }

TEST_F(Promises, ARoadsideSensorNeedNotBeInTheScene) {
  for (SceneRecord& record : run.scenes) record.scene.objects.erase(record.scene.objects.begin() + 1);
  EXPECT_THAT(run.breaches(), ElementsAre("object_missing"));
  for (RecordedReport& report : run.reports)
    if (report.vehicle == "a") report.station = Station::kRoadside;
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, AThinnedSenderBearsAnObjectOutBetweenItsListings) {
  for (std::size_t index = 0; index < run.reports.size(); ++index)
    if (index / CleanRun::kNames.size() % 10 != 0) run.reports[index].report.objects.clear();
  EXPECT_THAT(run.breaches(), ElementsAre("thin_cover_decided"));
  for (RecordedReport& report : run.reports) report.thinned = true;
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, AThinnedSendersFirstListingOutlastsItsSecondReportOnlyIfItIsSlow) {
  for (RecordedReport& report : run.reports) {
    report.thinned = true;
    if (report.arrives > CleanRun::time_at(0) && report.arrives < CleanRun::time_at(20))
      report.report.objects.clear();
  }
  EXPECT_THAT(run.breaches(), ElementsAre("thin_cover_decided"));
  std::erase_if(run.reports, [](const RecordedReport& report) {
    return report.vehicle != "liar" && (report.arrives - CleanRun::time_at(0)) % 1s != 0s;
  });
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, ALongVehicleReportedByOneEndIsShownByItsBox) {
  for (RecordedReport& report : run.reports)
    for (Detection& object : report.report.objects) object.offset.y += 7;
  EXPECT_THAT(run.breaches(), Contains("object_missing"));
  for (SceneRecord& record : run.scenes) record.scene.objects[0].size = {16, 2.5F, 4};
  EXPECT_THAT(run.breaches(), IsEmpty());
  for (RecordedReport& report : run.reports)
    for (Detection& object : report.report.objects) object.kind = ObjectClass::kPedestrian;
  EXPECT_THAT(run.breaches(), Contains("object_missing")) << "a person is no part of it";
}

TEST_F(Promises, ASegmentsCounterThatStartsAgainIsABreach) {
  run.scenes[40].scene.frame = FrameNumber{1};
  EXPECT_THAT(run.breaches(), Contains("segment_frame_order"));
}

TEST_F(Promises, ADeposedLeaderMayOverlapBrieflyButNotForLong) {
  const auto take_over_at = [&](int first_step, int overlap_step) {
    run = {};
    for (int step = first_step; step < CleanRun::kSteps; ++step)
      if (step == first_step || step > overlap_step)
        run.scenes[step].scene.frame = FrameNumber{(1ULL << 32) + step};
    for (SceneRecord& record : run.scenes)
      record = {{record.scene.segment, record.scene.frame, record.scene.time}};
    run.truth.clear();
    return run.breaches();
  };
  EXPECT_THAT(take_over_at(40, 42), IsEmpty());
  EXPECT_THAT(take_over_at(40, 45), ElementsAre("segment_frame_order"));
}

TEST_F(Promises, WrongClocksExcuseTheOrderOfTimesButNotOfVersions) {
  run.options.clocks_right = false;
  run.truth.clear();
  for (int step = 40; step < CleanRun::kSteps; ++step) run.scenes[step].scene.time -= 1h;
  EXPECT_THAT(run.breaches(), IsEmpty());
  run.stamp(45, 0) = Stamp{3, 0.875F, 0};
  EXPECT_THAT(run.breaches(), ElementsAre("version_fell"));
}

TEST_F(Promises, AVehicleGivenAnOlderFrameIsABreach) {
  run.delivery(20, 0).frame = run.delivery(18, 0).frame;
  run.delivery(20, 0).digest = run.delivery(18, 0).digest;
  EXPECT_THAT(run.breaches(), ElementsAre("vehicle_frame_order"));
}

TEST_F(Promises, AReportThatWasOvertakenOnItsWayMayGetTheLaterFrame) {
  run.delivery(20, 0).frame = run.delivery(22, 0).frame;
  run.delivery(20, 0).digest = run.delivery(22, 0).digest;
  EXPECT_THAT(run.breaches(), ElementsAre("vehicle_frame_order"));
  run.delivery(20, 0).delay = 200ms;
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, TwoVehiclesGivenDifferentScenesUnderOneNumberIsABreach) {
  run.delivery(20, 1).digest = 999;
  EXPECT_THAT(run.breaches(), ElementsAre("one_number_two_scenes"));
}

TEST_F(Promises, ASceneMayBeLoggedTwiceButNotDiffer) {
  run.scenes.push_back(run.scenes[20]);
  EXPECT_THAT(run.breaches(), IsEmpty());
  run.scenes.back().scene.objects[0].existence = 0.75F;
  EXPECT_THAT(run.breaches(), ElementsAre("one_number_two_scenes"));
}

TEST_F(Promises, OneVersionWithTwoTrustsIsABreach) {
  run.stamp(21, 0) = Stamp{21, 0.95F, 0};
  EXPECT_THAT(run.breaches(), ElementsAre("one_version_two_stamps"));
}

TEST_F(Promises, AVersionThatFallsInASegmentIsABreach) {
  run.stamp(21, 0) = run.stamp(19, 0);
  EXPECT_THAT(run.breaches(), ElementsAre("version_fell"));
}

TEST_F(Promises, AnOldVersionInEvenOneSceneAcrossTownIsABreach) {
  const Scene scene{SegmentId{1}, FrameNumber{1}, CleanRun::time_at(50)};
  run.scenes.push_back({scene, false, {{vehicle_id("a"), Stamp{0, 0.75F, 0}}}});
  EXPECT_THAT(run.breaches(), ElementsAre("version_fell"));
}

TEST_F(Promises, AFlagThatVanishesIsABreachUnlessCleared) {
  restamp(50, kLiar, 0.875F, 0);
  EXPECT_THAT(run.breaches(), ElementsAre("flags_fell", "old_weight"));
  run.options.cleared = {vehicle_id("liar")};
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, OneOfTwoFlagsThatVanishesIsABreach) {
  run.stamp(40, kLiar) = Stamp{41, 0.25F, 2};
  EXPECT_THAT(run.breaches(), ElementsAre("flags_fell"));
}

TEST_F(Promises, TrustThatRisesOverAFlagIsABreach) {
  restamp(50, kLiar, 0.5F, 1);
  EXPECT_THAT(run.breaches(), ElementsAre("flagged_yet_trusted", "old_weight"));
}

TEST_F(Promises, TrustThatReturnsInASteadyLieIsABreach) {
  restamp(20, kLiar, 0.5F, 0);
  restamp(25, kLiar, 0.625F, 0);
  restamp(CleanRun::kFlagStep, kLiar, 0.25F, 1);
  EXPECT_THAT(run.breaches(), ElementsAre("trust_rose"));
  run.truth[23].lies.front().active = false;
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, TrustThatReturnsAfterASmallFallOrAChangeOfObjectIsCountedApart) {
  EXPECT_EQ(run.summary().accuracy.liars_trust_rises, 0);
  restamp(15, kLiar, 0.75F, 0);
  restamp(17, kLiar, 0.875F, 0);
  restamp(20, kLiar, 0.5F, 0);
  restamp(25, kLiar, 0.625F, 0);
  restamp(CleanRun::kFlagStep, kLiar, 0.25F, 1);
  for (TruthFrame& frame : std::span(run.truth).subspan(23)) frame.lies.front().object = 8;
  EXPECT_THAT(run.breaches(), IsEmpty());
  EXPECT_EQ(run.summary().accuracy.liars_trust_rises, 2);
}

TEST_F(Promises, AnotherSegmentMayGiveTheOldWeightFor300Ms) {
  const WallTime flagged = CleanRun::time_at(CleanRun::kFlagStep);
  run.scenes.push_back(
      {{SegmentId{1}, FrameNumber{1}, flagged + 290ms}, false, {run.scenes[29].vehicles[kLiar]}});
  EXPECT_THAT(run.breaches(), IsEmpty());
  run.scenes.back().scene.time = flagged + 310ms;
  EXPECT_THAT(run.breaches(), ElementsAre("old_weight"));
}

TEST_F(Promises, AReportedObjectMissingFromTheSceneIsABreach) {
  lose_truck();
  EXPECT_THAT(run.breaches(), ElementsAre("object_missing"));
}

TEST_F(Promises, AVersionThatWasReplacedOverASecondAgoIsABreach) {
  const Scene scene{SegmentId{1}, FrameNumber{1}, CleanRun::time_at(25)};
  run.scenes.push_back({scene, false, {{vehicle_id("a"), run.stamp(10, 0)}}});
  EXPECT_THAT(run.breaches(), ElementsAre("version_fell"));
}

TEST_F(Promises, AnObjectThatIsShownOverItsBoundAwayIsMissing) {
  for (SceneRecord& record : run.scenes) record.scene.objects[0].size = {1, 1, 1};
  for (RecordedReport& report : run.reports)
    for (Detection& object : report.report.objects) object.offset.y += 4;
  EXPECT_THAT(run.breaches(), Contains("object_missing"));
}

TEST_F(Promises, AnObjectThatIsInNoSceneFor100MillisecondsIsMissing) {
  for (const int step : {20, 21}) run.scenes[step].scene.objects.clear();
  run.deliveries.clear();
  EXPECT_THAT(run.breaches(), Contains("object_missing"));
}

TEST_F(Promises, ASceneThatOwnsUpToOverloadMayLeaveObjectsOut) {
  lose_truck();
  for (SceneRecord& scene : run.scenes) scene.scene.truncated = true;
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, ASegmentWithAReportedObjectOwesASceneExceptThroughAHoleInTheFeed) {
  run.reports[40].report.objects.push_back({.offset = {0, 590}});
  EXPECT_THAT(run.breaches(), ElementsAre("object_missing"));
  run.options.live = true;
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, ALiveRunOwesTheObjectsOfAnAnsweredReportAndNotOfALostOne) {
  run.options.live = true;
  run.reports[40].report.objects.push_back({.offset = {-30, 5}});
  EXPECT_THAT(run.breaches(), ElementsAre("object_missing"));
  run.deliveries[40].latency.reset();
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, NorOneSightingThatMayHaveComeAndGoneInAHoleOfItsLog) {
  run.options.live = true;
  run.reports[40].report.objects.push_back({.offset = {-30, 5}});
  run.scenes.erase(run.scenes.begin() + 10, run.scenes.begin() + 12);
  run.scenes[10].scene.time += 60ms;
  EXPECT_THAT(run.breaches(), ElementsAre("object_missing"));
  run.scenes.erase(run.scenes.begin() + 10);
  EXPECT_THAT(run.breaches(), IsEmpty());
  EXPECT_EQ(run.summary().accuracy.sightings_in_holes, 1);
}

// Both segments have scenes. A vehicle on the first lists something once, at 1 s, that no scene has.
class HoleInALiveLog : public Promises {
 protected:
  static constexpr SegmentId kOwn{0};
  static constexpr SegmentId kNext{1};

  HoleInALiveLog() {
    run.options.live = true;
    for (int step = 0; step < CleanRun::kSteps; ++step) {
      SceneRecord next = run.scenes[step];
      next.scene.segment = kNext;
      next.scene.objects.clear();
      run.scenes.push_back(next);
    }
  }
  void list_once_on(SegmentId segment) {
    run.reports[40].report.objects.push_back({.offset = segment == kOwn ? Vec2{-30, 5} : Vec2{0, 590}});
  }
  void lose_scenes_of(SegmentId segment) {
    std::erase_if(run.scenes, [&](const SceneRecord& record) {
      return record.scene.segment == segment && record.scene.time > CleanRun::time_at(10) &&
             record.scene.time < CleanRun::time_at(13);
    });
  }
};

TEST_F(HoleInALiveLog, OfTheNextSegmentExcusesNothingOnTheVehiclesOwn) {
  list_once_on(kOwn);
  lose_scenes_of(kNext);
  EXPECT_THAT(run.breaches(), ElementsAre("object_missing"));
  lose_scenes_of(kOwn);
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(HoleInALiveLog, OfTheVehiclesOwnSegmentExcusesNothingOnTheNext) {
  list_once_on(kNext);
  lose_scenes_of(kOwn);
  EXPECT_THAT(run.breaches(), ElementsAre("object_missing"));
  lose_scenes_of(kNext);
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(HoleInALiveLog, IsNotInferredFromAReportThatWasOldWhenItCame) {
  for (RecordedReport& report : run.reports) report.report.measured -= 300ms;
  for (DeliveryRecord& delivery : run.deliveries) delivery.time -= 300ms;
  ASSERT_THAT(run.breaches(), IsEmpty());
  list_once_on(kOwn);
  EXPECT_THAT(run.breaches(), ElementsAre("object_missing"));
}

TEST_F(Promises, VerifyingWithOneWitnessIsABreach) {
  run.scenes[20].scene.objects[0].witnesses = 1;
  EXPECT_THAT(run.breaches(), ElementsAre("thin_cover_decided"));
}

TEST_F(Promises, WitnessesOfOneGroupCountOnce) {
  for (RecordedReport& report : run.reports) report.group = "one fleet";
  EXPECT_THAT(run.breaches(), ElementsAre("thin_cover_decided"));
}

TEST_F(Promises, VehiclesWithNoWeightAreNoWitnesses) {
  run.stamp(40, 0).reset();
  run.stamp(40, 1).reset();
  EXPECT_THAT(run.breaches(), ElementsAre("thin_cover_decided"));
}

TEST_F(Promises, VerifyingWhatNobodyIsNearIsABreach) {
  run.scenes[20].scene.objects.push_back({ObjectId{2}, ObjectClass::kCar, Status::kVerified, 4, {150, 0}});
  EXPECT_THAT(run.breaches(), ElementsAre("thin_cover_decided"));
}

TEST_F(Promises, AnObjectInTheScenesMarginNeedsItsWitnessesListedToo) {
  run.scenes[20].scene.objects.push_back({ObjectId{2}, ObjectClass::kCar, Status::kRefuted, 2, {0, 600}});
  EXPECT_THAT(run.breaches(), ElementsAre("thin_cover_decided"));
}

TEST_F(Promises, CountingTheReporterAsAWitnessIsABreach) {
  run.scenes[20].scene.objects[0].witnesses = 3;
  EXPECT_THAT(run.breaches(), IsEmpty());
  run.scenes[20].scene.objects[0].witnesses = 4;
  EXPECT_THAT(run.breaches(), ElementsAre("thin_cover_decided"));
}

TEST_F(Promises, VerifyingWhatTwoReportNeedsAThirdInClearView) {
  for (RecordedReport& report : run.reports)
    if (report.vehicle == "c") report.report.objects.clear();
  EXPECT_THAT(run.breaches(), ElementsAre("thin_cover_decided"));
  for (TruthFrame& frame : run.truth) frame.objects->front().seen_clearly_by = 3;
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, VerifyingOnOneVehiclesWordIsABreachHoweverClearTheView) {
  for (RecordedReport& report : run.reports)
    if (report.vehicle != "a") report.report.objects.clear();
  for (TruthFrame& frame : run.truth) frame.objects->front().seen_clearly_by = 3;
  EXPECT_THAT(run.breaches(), ElementsAre("thin_cover_decided"));
}

TEST_F(Promises, AConnectedVehicleMissingFromTheSceneIsABreach) {
  for (SceneRecord& record : run.scenes) record.scene.objects.pop_back();
  EXPECT_THAT(run.breaches(), ElementsAre("object_missing"));
}

TEST_F(Promises, ASegmentWithAVehicleOwesASceneEvery100Ms) {
  run.scenes.erase(run.scenes.begin() + 20);
  EXPECT_THAT(run.breaches(), ElementsAre("object_missing"));
}

TEST_F(Promises, AVerifiedPhantomIsABreach) {
  show_phantom(Status::kVerified);
  EXPECT_THAT(run.breaches(), Contains("phantom_verified"));
}

class VerifiedPhantom : public Promises {
 protected:
  VerifiedPhantom() { show_phantom(Status::kVerified); }

  void add_colluder(std::string_view vehicle) {
    run.truth.front().joined.at(vehicle.front() - 'a').liar = true;
    for (TruthFrame& frame : run.truth) {
      if (frame.lies.empty()) continue;
      frame.lies.push_back(frame.lies.front());
      frame.lies.back().liar = vehicle_id(vehicle);
    }
  }
  void lists_spray(std::string_view vehicle, Vec2 place = {5, -6}) {
    for (RecordedReport& report : run.reports) {
      const Vec2 offset = place - run.city.plane().to_plane(report.report.position);
      if (report.vehicle == vehicle) report.report.objects.push_back({.offset = offset});
    }
  }
  void join_the_liars_group(std::string_view vehicle) {
    for (RecordedReport& report : run.reports)
      if (report.vehicle == vehicle || report.vehicle == "liar") report.group = "depot";
  }
};

TEST_F(VerifiedPhantom, OfTwoColludersIsABreach) {
  add_colluder("c");
  EXPECT_THAT(run.breaches(), Contains("phantom_verified"));
}

TEST_F(VerifiedPhantom, OfThreeIsCountedApartUnlessTwoAreOfOneGroup) {
  add_colluder("b");
  add_colluder("c");
  EXPECT_THAT(run.breaches(), Not(Contains("phantom_verified")));
  EXPECT_GT(run.summary().accuracy.colluders_phantoms_verified, 0);
  join_the_liars_group("c");
  EXPECT_THAT(run.breaches(), Contains("phantom_verified"));
}

TEST_F(VerifiedPhantom, OnAGhostThatTwoHonestVehiclesListIsCountedApart) {
  lists_spray("a");
  EXPECT_THAT(run.breaches(), Contains("phantom_verified"));
  EXPECT_THAT(verdict_text(run.summary()), Not(HasSubstr("honest ghosts")));
  lists_spray("b");
  EXPECT_THAT(run.breaches(), Not(Contains("phantom_verified")));
  EXPECT_EQ(run.summary().accuracy.seconded_phantoms_verified, 1);
  EXPECT_THAT(verdict_text(run.summary()), HasSubstr("phantom on honest ghosts verified in 1 scene\n"));
}

TEST_F(VerifiedPhantom, IsABreachIfOneOfThoseIsOfTheLiarsGroup) {
  lists_spray("a");
  lists_spray("b");
  join_the_liars_group("b");
  EXPECT_THAT(run.breaches(), Contains("phantom_verified"));
}

TEST_F(VerifiedPhantom, OrIfOneHasItsGhostBesideTheSpot) {
  lists_spray("a");
  lists_spray("b", {6.5F, -6});
  EXPECT_THAT(run.breaches(), Contains("phantom_verified"));
}

TEST_F(VerifiedPhantom, OrIfTwoColludersOfOneGroupHaveOneHonestSeconder) {
  add_colluder("c");
  lists_spray("a");
  EXPECT_THAT(run.breaches(), Not(Contains("phantom_verified")));
  join_the_liars_group("c");
  EXPECT_THAT(run.breaches(), Contains("phantom_verified"));
}

TEST_F(Promises, ARefutedPhantomIsNoBreach) {
  show_phantom(Status::kRefuted);
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, ALateSceneMustBeMarkedStale) {
  run.delivery(59, 0).latency = 151ms;
  EXPECT_THAT(run.breaches(), ElementsAre("late_as_fresh"));
  run.delivery(59, 0).stale = true;
  EXPECT_THAT(run.breaches(), IsEmpty());
}

TEST_F(Promises, ALiarLeftUncaughtIsABreach) {
  run.flags.clear();
  restamp(0, kLiar, 0.875F, 0);
  EXPECT_THAT(run.breaches(), ElementsAre("liar_not_caught"));
}

TEST_F(Promises, ADownWeightedHonestVehicleIsABreach) {
  restamp(50, 0, 0.375F, 0);
  EXPECT_THAT(run.breaches(), ElementsAre("false_flags"));
}

}  // namespace
}  // namespace harborline::check
