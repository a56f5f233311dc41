#include <gtest/gtest.h>

#include "base/contains.h"
#include "judge/decisions.h"
#include "region/keys.h"
#include "region/rhythm.h"
#include "schema/records.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

class RegionTest : public testing::Test, protected Street {
 protected:
  void catch_liar(float east_m) {
    gather(east_m, 2s);
    gather(east_m, 3s, true);
  }

  Finding clear(std::uint32_t through_serial) {
    const VehicleId liar = vehicle_id("liar");
    const FlagEvent clearance{liar, through_serial, now.wall, "ada", "faulty lidar replaced"};
    const judge::Seen seen = judge::seen_in(west.region->holdings().all().at(liar).dossier);
    west.region->receive(RegionId{}, inquiry(liar, {}, clearance, seen), now);
    gather(-250, 500ms);
    return west.findings.back();
  }

  Site& west = sites[0];
  Site& east = sites[1];
};

TEST_F(RegionTest, AFirstReportIsAnsweredAtOnceWithItsObjectsUnverified) {
  Report report = report_at({-250, 0});
  report.objects.push_back({.kind = ObjectClass::kPedestrian, .offset = {10, 5}});
  send(0, "v", report);
  wait(5ms);
  ASSERT_EQ(west.answers.size(), 1U);
  const Scene& scene = west.answers[0].second;
  ASSERT_EQ(scene.objects.size(), 2U);
  for (const SceneObject& object : scene.objects) EXPECT_EQ(object.status, Status::kUnverified);
}

TEST_F(RegionTest, ARepeatIsAnsweredAgainAndFusedOnce) {
  send(0, "v", report_at({-250, 0}));
  wait(100ms);
  const Report report = report_at({-250, 0});
  send(0, "v", report);
  wait(50ms);
  send(0, "v", report);
  wait(50ms);
  EXPECT_EQ(west.answers.size(), 3U);
  EXPECT_EQ(west.counters.reports, 2U);
  EXPECT_EQ(west.counters.refused[raw(Refusal::kRepeated)], 1U);
}

TEST_F(RegionTest, OldOffMapAndFloodingReportsAreRefused) {
  const Report old = report_at({-250, 0});
  wait(600ms);
  EXPECT_EQ(std::get<Refusal>(send(0, "v", old)), Refusal::kLate);
  EXPECT_EQ(std::get<Refusal>(send(0, "v", report_at({0, 5000}))), Refusal::kOffMap);
  for (int count = 0; count < 200; ++count, wait(5ms)) send(0, "v", report_at({-250, 0}));
  EXPECT_LE(west.counters.reports, 60U);
  EXPECT_EQ(west.counters.reports + west.counters.refused[raw(Refusal::kTooFrequent)], 200U);
}

TEST_F(RegionTest, ALeaderWithoutItsMajorityGivesNoWeightAndSaysSo) {
  gather(-250, 2s);
  ASSERT_TRUE(west.stamp_of("a"));
  west.stalled = true;
  gather(-250, 400ms);
  const Scene& scene = west.answers.back().second;
  EXPECT_TRUE(scene.degraded);
  EXPECT_EQ(scene.objects.size(), 5U);
  for (const SceneObject& object : scene.objects) EXPECT_EQ(object.status, Status::kUnverified);
  EXPECT_FALSE(west.stamp_of("a"));

  west.stalled = false;
  gather(-250, 400ms);
  EXPECT_FALSE(west.answers.back().second.degraded);
  EXPECT_TRUE(west.stamp_of("a"));
}

TEST_F(RegionTest, AFlagIsPublishedOnlyOnceCommitted) {
  gather(-250, 2s);
  for (int round = 0; round < 40 && west.flags.empty(); ++round) gather(-250, 100ms, true);
  ASSERT_EQ(west.flags.size(), 1U);
  EXPECT_TRUE(west.committed.contains(Archive::flag_key(vehicle_id("liar"), {1, west.flags[0].tag})));
}

TEST_F(RegionTest, AVehicleThatKeepsBackdatingHasNoWeightAndIsStillJudged) {
  const Vec2 place{-262, -8};
  const auto play = [&](int rounds, bool inventing) {
    for (int round = 0; round < rounds; ++round) {
      Report report = report_at(place);
      if (inventing) report.objects = {{.kind = ObjectClass::kPedestrian, .offset = Vec2{-255, 8} - place}};
      send(0, "x", report);
      report.measured -= 1ms;
      send(0, "x", report);
      gather(-250, 100ms);
    }
  };
  play(25, false);
  const auto& vehicles = west.scenes.back().vehicles;
  const auto shown = std::ranges::find(vehicles, vehicle_id("x"), &Contributor::vehicle);
  ASSERT_NE(shown, vehicles.end());
  EXPECT_FALSE(shown->stamp.has_value());
  play(40, true);
  ASSERT_FALSE(west.flags.empty());
  EXPECT_EQ(west.flags[0].vehicle, vehicle_id("x"));
}

TEST_F(RegionTest, FramesAndVersionsRiseThroughAFailoverAndTheFlagStays) {
  catch_liar(-250);
  const Stamp before = west.stamp_of("liar").value();
  const FrameNumber frame = west.answers.back().second.frame;
  fail_over(0);
  gather(-250, 200ms);
  const Stamp after = west.stamp_of("liar").value();
  EXPECT_GT(west.answers.back().second.frame, frame);
  EXPECT_GE(after.version, before.version);
  EXPECT_EQ(after.flags, 1U);
  EXPECT_TRUE(after.down_weighted());
}

TEST_F(RegionTest, ANewLeaderSaysThatObjectsMayBeMissingUntilAllHaveReported) {
  gather(-250, 1s);
  EXPECT_FALSE(west.answers.back().second.truncated);
  fail_over(0);
  gather(-250, 100ms);
  EXPECT_TRUE(west.answers.back().second.truncated);
  gather(-250, 300ms);
  EXPECT_FALSE(west.answers.back().second.truncated);
}

class FirstReport : public RegionTest, public testing::WithParamInterface<int> {};

TEST_P(FirstReport, ANewLeaderDoesNotTradeABelievedTrackForItsTwin) {
  const auto report_of_trucks = [&](std::initializer_list<float> norths_m) {
    Report report = report_at({-265, -16});
    for (const float north_m : norths_m)
      report.objects.push_back(
          {.kind = ObjectClass::kTruck, .offset = {15, 16 + north_m}, .velocity = Vec2{}});
    return report;
  };
  gather(-250, 2s);
  send(0, "passer", report_of_trucks({0, 2}));
  wait(110ms);
  fail_over(0);
  wait(GetParam() * 1ms);
  send(0, "passer", report_of_trucks({2}));
  wait(20ms);
  EXPECT_TRUE(std::ranges::any_of(west.answers.back().second.objects, [](const SceneObject& object) {
    return object.kind == ObjectClass::kTruck && object.existence > 0.9F && object.age_s < 0.05F;
  }));
}

INSTANTIATE_TEST_SUITE_P(AfterMs, FirstReport, testing::Values(0, 450));

bool believes(const Scene& scene) {
  return !scene.degraded && std::ranges::any_of(scene.objects, [](const SceneObject& object) {
    return object.kind == ObjectClass::kTruck && object.existence > 0.9F;
  });
}

// Three cars take turns to report a truck on a bend, from the given second of its drive.
void watch_truck(Street& street, std::size_t reports, float& second) {
  constexpr float kRadiusM = 50;
  constexpr float kSpeedMps = 12;
  for (std::size_t car = 0; car < reports; ++car, second += 0.035F) {
    const float degrees = kSpeedMps * second / kRadiusM / static_cast<float>(kRadiansPerDegree) - 30;
    const Vec2 truck = Vec2{-250, -kRadiusM} + direction_of(degrees) * kRadiusM;
    const Vec2 place{-270.0F + 20 * static_cast<float>(car % 3), 15};
    Report report = street.report_at(place);
    report.objects.push_back({.kind = ObjectClass::kTruck,
                              .offset = truck - place,
                              .velocity = direction_of(degrees + 90) * kSpeedMps});
    street.send(0, std::array{"a", "b", "c"}.at(car % 3), report);
    street.wait(35ms);
  }
}

// As weights return one vehicle at a time, a twin that formed without them may have the only witness.
TEST_F(RegionTest, ALeaderThatRegainsItsMajorityDoesNotTradeABelievedTrackForItsTwin) {
  const auto passer_sees_truck = [&](float north_m) {
    Report report = report_at({-265, -16});
    report.objects.push_back({.kind = ObjectClass::kTruck, .offset = {15, 16 + north_m}, .velocity = Vec2{}});
    send(0, "passer", report);
  };
  passer_sees_truck(0);
  gather(-250, 2s);
  west.stalled = true;
  gather(-250, 400ms);
  passer_sees_truck(3);
  gather(-250, 100ms);
  west.stalled = false;
  wait(40ms);
  passer_sees_truck(2);
  west.answers.clear();
  gather(-250, 300ms);
  for (const auto& [ticket, scene] : west.answers) {
    EXPECT_TRUE(std::ranges::any_of(scene.objects, [](const SceneObject& object) {
      return object.kind == ObjectClass::kTruck && object.existence > 0.9F && object.age_s < 0.1F;
    }));
  }
}

TEST(Takeover, ABeliefIsInheritedWhateverTheNewLeadersTimeOfDay) {
  for (const Duration error : std::initializer_list<Duration>{-1h, -2s, 600ms, 1200ms, 2s, 1h}) {
    Street street;
    float second = 0;
    watch_truck(street, 60, second);
    street.wait(300ms);
    second += 0.3F;
    street.now.wall += error;
    street.fail_over(0);
    street.sites[0].answers.clear();
    watch_truck(street, 9, second);
    for (const auto& [ticket, scene] : street.sites[0].answers)
      EXPECT_TRUE(scene.degraded || believes(scene)) << error / 1ms << " ms out";
    EXPECT_FALSE(street.sites[0].answers.back().second.degraded);
  }
}

TEST(Outage, AnObjectThatIsFoundAgainLateDegradesNoScene) {
  Street street;
  float second = 0;
  watch_truck(street, 60, second);
  street.now = {street.now.mono + 1500ms, street.now.wall + 1500ms};
  second += 1.5F;
  street.fail_over(0);
  // From out of sight of the truck.
  for (const std::string_view car : {"a", "b", "c"}) street.send(0, car, street.report_at({-400, 0}));
  street.wait(100ms);
  street.sites[0].answers.clear();
  watch_truck(street, 5, second);
  for (const auto& [ticket, scene] : street.sites[0].answers) EXPECT_FALSE(scene.degraded);
  EXPECT_TRUE(believes(street.sites[0].answers.back().second));
}

// Three cars take turns to report a lane of trucks, one second apart, from the given second of their drive.
constexpr int kTrucksInLane = 4;
void watch_lane(Street& street, std::size_t reports, float& second) {
  constexpr float kSpeedMps = 14;
  for (std::size_t car = 0; car < reports; ++car, second += 0.035F) {
    const Vec2 place{-270.0F + 20 * static_cast<float>(car % 3), 25};
    Report report = street.report_at(place);
    for (int truck = 0; truck < kTrucksInLane; ++truck) {
      const Vec2 position{-300 + kSpeedMps * (second + static_cast<float>(truck)), 0};
      report.objects.push_back(
          {.kind = ObjectClass::kTruck, .offset = position - place, .velocity = Vec2{kSpeedMps, 0}});
    }
    street.send(0, std::array{"a", "b", "c"}.at(car % 3), report);
    street.wait(35ms);
  }
}

void pause_for(Duration span, Street& street, float& second) {
  street.now = {street.now.mono + span, street.now.wall + span};
  second += static_cast<float>(seconds(span));
}

void expect_lane_is_believed(Street& street, float& second) {
  auto& answers = street.sites[0].answers;
  answers.clear();
  watch_lane(street, 9, second);
  for (const auto& [ticket, scene] : answers) {
    const auto believed = std::ranges::count_if(scene.objects, [](const SceneObject& object) {
      return object.kind == ObjectClass::kTruck && object.existence > 0.9F && object.age_s < 0.15F;
    });
    EXPECT_TRUE(scene.degraded || believed == kTrucksInLane) << believed << " are believed";
  }
  EXPECT_FALSE(answers.back().second.degraded);
}

class LongOutage : public testing::TestWithParam<int> {
 protected:
  LongOutage() {
    watch_lane(street, 60, second);
    pause_for(GetParam() * 1ms, street, second);
  }

  Street street;
  float second = 0;
};

TEST_P(LongOutage, EachTruckOfALaneKeepsItsBelief) {
  street.fail_over(0);
  expect_lane_is_believed(street, second);
}

TEST_P(LongOutage, ALeaderThatWakesKeepsItsBeliefs) {
  street.wait(10ms);
  expect_lane_is_believed(street, second);
}

TEST_P(LongOutage, ALeaderThatWakesSavesItsBeliefsForItsSuccessor) {
  street.wait(10ms);
  street.fail_over(0);
  expect_lane_is_believed(street, second);
}

TEST_P(LongOutage, WhatTheFirstLeaderPublishesOutlivesItToo) {
  street.fail_over(0);
  street.sites[0].stalled = true;
  street.sites[0].answers.clear();
  watch_lane(street, 3, second);
  if (!believes(street.sites[0].answers.back().second)) {
    street.sites[0].stalled = false;
    watch_lane(street, 6, second);
  }
  ASSERT_TRUE(believes(street.sites[0].answers.back().second));
  pause_for(600ms, street, second);
  street.fail_over(0);
  expect_lane_is_believed(street, second);
}

INSTANTIATE_TEST_SUITE_P(OfMs, LongOutage, testing::Range(800, 2200, 150));

// The vehicles stay with a member that is cut off. The parameter is how much of the 2 s had no leader.
class DeafLeader : public testing::TestWithParam<int> {};

TEST_P(DeafLeader, KeepsItsBeliefsUntilTheVehiclesReachIt) {
  Street street;
  float second = 0;
  watch_lane(street, 60, second);
  const Duration leaderless = GetParam() * 1ms;
  pause_for(leaderless, street, second);
  if (leaderless > Duration{}) street.fail_over(0);
  for (Duration passed = leaderless; passed < 2s; passed += 50ms, second += 0.05F) {
    street.sites[0].region->note_rival(street.now.mono);
    street.wait(50ms);
  }
  expect_lane_is_believed(street, second);
}

INSTANTIATE_TEST_SUITE_P(AfterMs, DeafLeader, testing::Values(0, 150, 600, 900, 1400));

TEST(Takeover, ABeliefPassesToATwinThatWasSavedAtThePrior) {
  Street street;
  street.gather(-250, 2s);
  const auto see_truck_at = [&](float north_m) {
    Report report = street.report_at({-265, -16});
    report.objects.push_back({.kind = ObjectClass::kTruck, .offset = {15, 16 + north_m}, .velocity = Vec2{}});
    street.send(0, "passer", report);
  };
  see_truck_at(3);
  street.wait(150ms);
  street.now.wall += 1h;
  street.fail_over(0);
  see_truck_at(3);
  street.wait(60ms);
  see_truck_at(3);
  street.wait(20ms);
  EXPECT_TRUE(believes(street.sites[0].answers.back().second));
}

TEST(Takeover, AViewThatSeemsTooOldToVoteShowsTheInheritedTrack) {
  Street street;
  street.gather(-30, 2s);
  street.wait(600ms);
  Report report = street.report_at({20, 0});
  report.measured -= 490ms;
  report.objects.push_back({.kind = ObjectClass::kTruck, .offset = {-50, 0}, .velocity = Vec2{}});
  street.send(1, "slow clock", report);
  street.now = {street.now.mono + 30ms, street.now.wall + 30ms};
  street.fail_over(0);
  street.wait(25ms);
  street.send(0, "watcher", street.report_at({-250, 0}));
  street.wait(15ms);
  EXPECT_TRUE(believes(street.sites[0].answers.back().second));
}

TEST(Takeover, ACarOnATrucksPathDoesNotDateItsTrackAndTakeIt) {
  Street street;
  float second = 0;
  watch_truck(street, 60, second);
  const SceneObject truck = *std::ranges::find(street.sites[0].answers.back().second.objects,
                                               ObjectClass::kTruck, &SceneObject::kind);
  street.fail_over(0);
  Report report = street.report_at({-180, 25});
  report.objects.push_back({.kind = ObjectClass::kCar,
                            .offset = truck.position + truck.velocity * 2.5F - Vec2{-180, 25},
                            .velocity = truck.velocity});
  street.send(0, "passer", report);
  watch_truck(street, 1, second);
  EXPECT_TRUE(
      std::ranges::any_of(street.sites[0].answers.back().second.objects, [&](const SceneObject& object) {
        return norm(object.position - truck.position) < 3 && object.existence > 0.9F;
      }));
}

// Whether the new leader's clock has been confirmed, which it has not after a restart.
class Successor : public testing::TestWithParam<bool> {};

// The first report has only a truck that is further up the lane, and was never seen before.
TEST_P(Successor, LetsNoNewcomerInALaneTakeTheBeliefsOfThoseBehindIt) {
  Street street;
  float second = 0;
  watch_lane(street, 60, second);
  street.sites[0].time_is_sure = true;
  watch_lane(street, 6, second);
  street.sites[0].time_is_sure = GetParam();
  street.fail_over(0);
  Report report = street.report_at({-150, 25});
  report.objects.push_back({.kind = ObjectClass::kTruck,
                            .offset = Vec2{-300 + 14 * (second + kTrucksInLane + 1), 0} - Vec2{-150, 25},
                            .velocity = Vec2{14, 0}});
  street.send(0, "passer", report);
  watch_lane(street, 3, second);
  // The watchers themselves stand 25 m off the lane.
  const auto is_believed_in_place = [&](const SceneObject& object) {
    return std::abs(object.position.y - 25) > 1 && object.existence > 0.9F &&
           object.position.x < -300 + 14 * (second + kTrucksInLane);
  };
  EXPECT_EQ(std::ranges::count_if(street.sites[0].answers.back().second.objects, is_believed_in_place),
            kTrucksInLane);
}

// The first report has trucks that were never seen, one second behind, so it fits best with all moved back.
TEST_P(Successor, ShiftsNoLaneByOneVehicle) {
  for (const auto& [outage, clock_error] :
       {std::pair{1200ms, 0ms}, std::pair{0ms, GetParam() ? -120ms : -50ms}}) {
    Street street;
    Street::Site& site = street.sites[0];
    site.time_is_sure = true;
    float second = 0;
    watch_lane(street, 60, second);
    pause_for(outage, street, second);
    site.time_is_sure = GetParam();
    site.clock_error = clock_error;
    street.fail_over(0);
    Report report = street.report_at({-270, 25});
    for (const float truck : {-1.0F, 0.0F, 1.0F, 2.0F}) {
      report.objects.push_back({.kind = ObjectClass::kTruck,
                                .offset = {-30 + 14 * (second + truck), -25},
                                .velocity = Vec2{14, 0}});
    }
    street.send(0, "behind", report);
    watch_lane(street, 3, second);
    EXPECT_TRUE(std::ranges::any_of(site.answers.back().second.objects, [&](const SceneObject& object) {
      return object.existence > 0.9F && object.position.x > -300 + 14 * (second + 2.5F);
    })) << outage / 1ms;
  }
}

INSTANTIATE_TEST_SUITE_P(Confirmed, Successor, testing::Bool());

TEST(Takeover, ALeaderWhoseVehiclesShowThatItsClockWasWrongLooksFurther) {
  for (const Duration error : {-1s, 2s}) {
    Street street;
    Street::Site& site = street.sites[0];
    site.time_is_sure = true;
    float second = 0;
    watch_lane(street, 60, second);
    pause_for(error < 0s ? 1500ms : 100ms, street, second);
    site.time_is_sure = false;
    site.clock_error = error;
    street.fail_over(0);
    site.clock_error = {};
    expect_lane_is_believed(street, second);
  }
}

// The first reports that it accepts are from vehicles whose clocks are wrong by as much as its own.
TEST(Takeover, ReportsThatSeemLateShowALeaderThatItsClockMayBeWrong) {
  Street street;
  Street::Site& site = street.sites[0];
  site.time_is_sure = true;
  float second = 0;
  watch_lane(street, 60, second);
  site.time_is_sure = false;
  site.clock_error = 1500ms;
  street.fail_over(0);
  watch_lane(street, 3, second);
  street.now.wall += std::exchange(site.clock_error, {});
  expect_lane_is_believed(street, second);
}

// Its clock is right by the time that it saves them, but it carried them on by a wrong one.
TEST(Takeover, TracksThatNoVehicleHasDatedAreNoSurerForBeingSavedAgain) {
  for (const Duration error : {-1s, 2s, 420s}) {
    SCOPED_TRACE(error / 1s);
    Street street;
    Street::Site& site = street.sites[0];
    site.time_is_sure = true;
    float second = 0;
    watch_lane(street, 60, second);
    pause_for(error == 2s ? 100ms : 1500ms, street, second);
    site.time_is_sure = false;
    site.clock_error = error;
    street.fail_over(0);
    site.clock_error = {};
    site.time_is_sure = true;
    street.wait(200ms);
    second += 0.2F;
    street.fail_over(0);
    expect_lane_is_believed(street, second);
  }
}

// The next leader would have to look as far, and might not find it.
TEST(Outage, ABeliefThatIsFoundFarAlongItsPathIsSavedBeforeItIsUsed) {
  Street street;
  float second = 0;
  // Each has a road of its own, and the first may be so many seconds ahead of itself.
  const auto see_buses = [&](float ahead_s) {
    Report report = street.report_at({-400, 0});
    for (const float north_m : {-40.0F, 20.0F, 40.0F}) {
      const Vec2 offset{5 * (second + std::exchange(ahead_s, 0)), north_m};
      report.objects.push_back({.kind = ObjectClass::kBus, .offset = offset, .velocity = Vec2{5, 0}});
    }
    street.send(0, "a", report);
  };
  for (int round = 0; round < 20; ++round, second += 0.1F) {
    see_buses(0);
    street.wait(100ms);
  }
  street.fail_over(0);
  street.sites[0].stalled = true;
  see_buses(3);
  street.wait(15ms);
  const Scene& scene = street.sites[0].answers.back().second;
  ASSERT_EQ(std::ranges::count(scene.objects, ObjectClass::kBus, &SceneObject::kind), 3);
  EXPECT_TRUE(scene.degraded);
}

// Among a crowd's tracks, some always are.
TEST(Takeover, ATrackThatWasLongUnseenBeforeAQuickTakeoverDegradesNoScene) {
  Street street;
  street.sites[0].time_is_sure = true;
  float second = 0;
  watch_lane(street, 60, second);
  for (int round = 0; round < 24; ++round, second += 0.1F) {
    street.sites[0].region->note_rival(street.now.mono);
    street.send(0, "a", street.report_at({-480, 25}));
    street.wait(100ms);
  }
  street.fail_over(0);
  street.sites[0].answers.clear();
  watch_lane(street, 3, second);
  for (const auto& [ticket, scene] : street.sites[0].answers) EXPECT_TRUE(!scene.degraded && believes(scene));
}

TEST(Outage, ACarNearWhereATruckMayBeIsNotShownAsThatTruck) {
  for (const float aside_m : {8.0F, 0.0F}) {
    Street street;
    float second = 0;
    watch_truck(street, 60, second);
    const SceneObject truck = *std::ranges::find(street.sites[0].answers.back().second.objects,
                                                 ObjectClass::kTruck, &SceneObject::kind);
    pause_for(2400ms, street, second);
    street.fail_over(0);
    const Vec2 place = truck.position + truck.velocity * 2.4F + Vec2{0, aside_m};
    street.send(0, "passer", street.report_at(place));
    street.wait(15ms);
    for (const SceneObject& object : street.sites[0].answers.back().second.objects)
      EXPECT_TRUE(object.kind != ObjectClass::kTruck || norm(object.position - place) > 4) << aside_m;
  }
}

TEST(Takeover, AFirstReportFromASlowClockFindsTheInheritedTrack) {
  Street street;
  street.sites[0].time_is_sure = true;
  float second = 0;
  watch_truck(street, 60, second);
  const SceneObject truck = *std::ranges::find(street.sites[0].answers.back().second.objects,
                                               ObjectClass::kTruck, &SceneObject::kind);
  pause_for(700ms, street, second);
  street.fail_over(0);
  Report report = street.report_at({-250, 25});
  report.measured -= 490ms;
  report.objects.push_back({.kind = ObjectClass::kTruck,
                            .offset = truck.position + truck.velocity * 0.75F - Vec2{-250, 25},
                            .velocity = truck.velocity});
  street.send(0, "slow clock", report);
  street.wait(15ms);
  EXPECT_TRUE(believes(street.sites[0].answers.back().second));
}

// No votes are there yet to show that its clock is slow, but the inherited tracks are.
TEST(Takeover, AFirstReportFromASlowClockDragsNoBelievedTrackAhead) {
  Street street;
  Street::Site& site = street.sites[0];
  site.time_is_sure = true;
  float second = 0;
  watch_lane(street, 60, second);
  street.fail_over(0);
  street.now.wall -= 300ms;
  site.clock_error = 300ms;
  watch_lane(street, 1, second);
  street.now.wall += std::exchange(site.clock_error, {});
  int believed = 0;
  for (const SceneObject& object : site.answers.back().second.objects) {
    if (object.kind != ObjectClass::kTruck || object.existence < 0.9F) continue;
    EXPECT_NEAR(std::remainder(object.position.x + 300 - 14 * second, 14), 0, 1);
    ++believed;
  }
  EXPECT_EQ(believed, kTrucksInLane);
}

// A clock that is in doubt ages each report by itself, so the earlier may seem the younger.
TEST(Reordering, AnOvertakenReportDoesNotTurnItsObjectsRound) {
  Street street;
  for (const Duration age : {0ms, 100ms}) {
    Report report = street.report_at({-250, 25});
    report.measured -= age * 2;
    report.objects.push_back(
        {.kind = ObjectClass::kTruck, .offset = {age > 0ms ? -0.3F : 0, -25}, .velocity = Vec2{14, 0}});
    street.sites[0].clock_error = -age * 2;
    street.send(0, "a", report);
    street.wait(100ms);
  }
  for (const SceneObject& object : street.sites[0].answers.back().second.objects)
    EXPECT_TRUE(object.kind != ObjectClass::kTruck || object.velocity.x > 10) << object.velocity.x;
}

TEST(Takeover, ABeliefIsNotGivenToAnObjectOffItsPath) {
  Street street;
  street.gather(-250, 2s);
  street.fail_over(0);
  Report report = street.report_at({-265, -6});
  report.objects.push_back({.kind = ObjectClass::kTruck, .offset = {15, -4}, .velocity = Vec2{}});
  street.send(0, "liar", report);
  street.wait(10ms);
  EXPECT_TRUE(
      std::ranges::any_of(street.sites[0].answers.back().second.objects, [](const SceneObject& object) {
        return object.kind == ObjectClass::kTruck && object.position.y < -9 && object.existence == 0.5F;
      }));
}

TEST(Outage, ABeliefInAMovingTruckThatANewLeaderPublishesOutlivesThatLeader) {
  int published = 0;
  for (Duration outage = 500ms; outage < 8s; outage += 20ms) {
    Street street;
    Street::Site& site = street.sites[0];
    float second = 0;
    watch_truck(street, 60, second);
    site.stalled = true;
    street.wait(outage);
    second += static_cast<float>(seconds(outage));
    street.fail_over(0);
    street.wait(10ms);
    site.stalled = outage / 20ms % 2 == 0;
    watch_truck(street, 3, second);
    if (!believes(site.answers.back().second)) continue;
    ++published;
    site.stalled = true;
    street.wait(200ms);
    second += 0.2F;
    street.fail_over(0);
    site.answers.clear();
    watch_truck(street, 6, second);
    for (const auto& [ticket, scene] : site.answers)
      EXPECT_TRUE(scene.degraded || believes(scene)) << "after an outage of " << outage / 1ms << " ms";
  }
  EXPECT_GT(published, 30);
}

TEST(Outage, ABeliefThatANewLeaderPublishesOutlivesThatLeader) {
  int published = 0;
  for (Duration outage = 500ms; outage < 1500ms; outage += 50ms) {
    for (const Duration commits_for : {0ms, 10ms}) {
      Street street;
      Street::Site& site = street.sites[0];
      street.gather(-250, 2s);
      site.stalled = true;
      street.wait(outage);
      street.fail_over(0);
      street.wait(commits_for);
      site.stalled = true;
      street.gather(-250, 200ms);
      if (!believes(site.answers.back().second)) continue;
      ++published;
      street.wait(150ms);
      street.fail_over(0);
      street.gather(-250, 100ms);
      EXPECT_TRUE(believes(site.answers.back().second)) << "after an outage of " << outage / 1ms << " ms";
    }
  }
  EXPECT_GT(published, 10);
}

TEST_F(RegionTest, ALeaderWithNoMajoritySaysThatReportsMayHaveGoneElsewhere) {
  gather(-250, 1s);
  west.stalled = true;
  gather(-250, 300ms);
  west.answers.clear();
  gather(-250, 12s);
  EXPECT_TRUE(std::ranges::all_of(west.answers, [](const auto& answer) { return answer.second.truncated; }));
  west.stalled = false;
  gather(-250, 500ms);
  EXPECT_FALSE(west.answers.back().second.truncated);
}

TEST_F(RegionTest, AViewThatWasHeldUpCarriesNoWeight) {
  gather(0, 1s);
  EXPECT_TRUE(west.stamp_of("a"));
  east.mail_delay = 310ms;
  gather(0, 800ms);
  EXPECT_TRUE(contains(west.scenes.back().vehicles, vehicle_id("a"), &Contributor::vehicle));
  EXPECT_FALSE(west.stamp_of("a"));
}

TEST_F(RegionTest, ScenesOnBothSidesSayThatReportsAreBeingShed) {
  gather(0, 1s);
  for (int round = 0; round < 3; ++round) {
    west.region->count_refusal(Refusal::kOverloaded);
    gather(0, 100ms);
  }
  EXPECT_TRUE(west.answers.back().second.truncated);
  EXPECT_TRUE(east.answers.back().second.truncated);
  west.region->count_refusal(Refusal::kMalformed);
  gather(0, 400ms);
  EXPECT_FALSE(west.answers.back().second.truncated || east.answers.back().second.truncated);
}

// A car in the east reports a cyclist in the west, once. Returns how long after that the west still gave a
// scene that neither had the cyclist nor was marked.
Duration cyclist_dropped_for(
    Street& street, const std::function<void()>& once_reported = [] {}) {
  Report report = street.report_at({20, 0});
  report.objects.push_back({.kind = ObjectClass::kCyclist, .offset = {-45, 3}, .velocity = Vec2{}});
  street.send(1, "across", report);
  const WallTime accepted = street.now.wall;
  Duration dropped_for{};
  for (int step = 0; step < 12; ++step) {
    street.send(0, "watcher", street.report_at({-250, 0}));
    street.wait(20ms);
    if (step == 0) once_reported();
    const Scene& scene = street.sites[0].answers.back().second;
    if (contains(scene.objects, ObjectClass::kCyclist, &SceneObject::kind)) break;
    if (!scene.truncated) dropped_for = scene.time - accepted;
  }
  return dropped_for;
}

void drive_on_both_sides(Street& street, Duration span, bool across) {
  for (Duration driven{}; driven < span; driven += 100ms) {
    if (across) street.send(1, "across", street.report_at({20, 0}));
    street.send(0, "watcher", street.report_at({-250, 0}));
    street.wait(100ms);
  }
}

TEST(Views, ASceneThatLacksANeighboursReportFor100MsSaysSo) {
  for (const bool neighbour_was_busy : {true, false}) {
    for (const Duration delay : {120ms, 275ms, 400ms, 5000ms}) {
      for (Duration phase{}; phase < 100ms; phase += 15ms) {
        Street street;
        drive_on_both_sides(street, 5s, neighbour_was_busy);
        street.wait(phase);
        street.sites[1].mail_delay = delay;
        EXPECT_LE(cyclist_dropped_for(street), 100ms) << delay / 1ms << " ms late, at " << phase / 1ms;
      }
    }
  }
}

TEST(Views, ALinkThatIsAlwaysSlowNeverPassesForAQuickOne) {
  Street street;
  street.sites[1].mail_delay = 275ms;
  drive_on_both_sides(street, 6s, true);
  EXPECT_LE(cyclist_dropped_for(street), 100ms);
}

TEST(Views, ScenesSayWhenOneBatchIsLost) {
  Street street;
  drive_on_both_sides(street, 2s, true);
  street.sites[1].cut_off = true;
  EXPECT_LE(cyclist_dropped_for(street, [&] { street.sites[1].cut_off = false; }), 100ms);
}

TEST(Views, ScenesSayThatViewsWereDroppedForTheirAge) {
  Street street;
  drive_on_both_sides(street, 2s, true);
  street.sites[1].mail_delay = kOldestReport + 100ms;
  drive_on_both_sides(street, 100ms, true);
  street.sites[1].mail_delay = {};
  drive_on_both_sides(street, kOldestReport + 200ms, true);
  EXPECT_TRUE(street.sites[0].answers.back().second.truncated);
  drive_on_both_sides(street, 500ms, true);
  EXPECT_FALSE(street.sites[0].answers.back().second.truncated);
}

TEST(Views, ANeighbourThatStaysCutOffIsNeverForgotten) {
  Street street;
  drive_on_both_sides(street, 1s, true);
  street.sites[1].cut_off = true;
  drive_on_both_sides(street, 40s, true);
  EXPECT_LE(cyclist_dropped_for(street), 100ms);
}

TEST(Views, ALeaderThatMayHaveASuccessorAttestsNothing) {
  Street street;
  drive_on_both_sides(street, 1s, false);
  street.sites[1].stalled = true;
  drive_on_both_sides(street, 400ms, false);
  EXPECT_TRUE(street.sites[0].answers.back().second.truncated);
}

// A takeover can be over before the old leader's own scenes are degraded.
TEST(Views, ALeaderStopsAttestingBeforeItsLeaseEnds) {
  Street street;
  drive_on_both_sides(street, 1s, false);
  while (!street.sites[1].pending) street.wait(5ms);
  street.sites[1].stalled = true;
  street.wait(140ms);
  street.send(0, "watcher", street.report_at({-250, 0}));
  street.wait(5ms);
  EXPECT_TRUE(street.sites[1].region->trusted(street.now.mono));
  EXPECT_TRUE(street.sites[0].answers.back().second.truncated);
}

TEST(Views, ALeaderWhoseMemberMayAnswerAloneAttestsNothing) {
  Street street;
  drive_on_both_sides(street, 1s, false);
  for (int round = 0; round < 4; ++round) {
    street.sites[1].region->note_rival(street.now.mono);
    drive_on_both_sides(street, 100ms, false);
  }
  EXPECT_TRUE(street.sites[0].answers.back().second.truncated);
  drive_on_both_sides(street, 400ms, false);
  EXPECT_FALSE(street.sites[0].answers.back().second.truncated);
}

TEST(Views, AReportThatGrowsTooOldOnItsWayToANeighbourStillShowsThere) {
  Street street;
  drive_on_both_sides(street, 1s, false);
  Report report = street.report_at({20, 0});
  report.measured -= kOldestReport - 1ms;
  report.objects.push_back({.kind = ObjectClass::kCyclist, .offset = {-45, 3}, .velocity = Vec2{}});
  ASSERT_TRUE(std::holds_alternative<Accepted>(street.send(1, "slow clock", report)));
  street.wait(40ms);
  street.send(0, "watcher", street.report_at({-250, 0}));
  street.wait(20ms);
  EXPECT_TRUE(
      contains(street.sites[0].answers.back().second.objects, ObjectClass::kCyclist, &SceneObject::kind));
}

TEST(Views, NoSceneIsMarkedForANeighbourThatIsOnlyQuiet) {
  Street street;
  street.sites[1].mail_delay = 15ms;
  street.sites[0].mail_delay = 15ms;
  drive_on_both_sides(street, 200ms, false);
  street.sites[0].answers.clear();
  for (const Duration span : {100ms, 300ms, 1100ms, 5000ms}) {
    drive_on_both_sides(street, span, true);
    drive_on_both_sides(street, span, false);
  }
  for (const auto& [ticket, scene] : street.sites[0].answers) EXPECT_FALSE(scene.truncated);
}

TEST(Views, ARegionThatWakesWaitsAMomentForItsNeighboursWord) {
  for (const bool cut_off : {false, true}) {
    Street street;
    for (int second = 0; second < 15; ++second, street.wait(1s)) {
      for (Street::Site& site : street.sites) site.region->confirm(street.now.mono);
    }
    street.sites[1].cut_off = cut_off;
    street.send(0, "first", street.report_at({-250, 0}));
    street.wait(kWakeWithin + 5ms);
    ASSERT_EQ(street.sites[0].answers.size(), 1);
    EXPECT_EQ(street.sites[0].answers.front().second.truncated, cut_off);
  }
}

// The new leader has had no round trip to time the link by, and the two clocks are confirmed.
TEST(Views, ALinkThatIsSlowFromATakeoverOnDoesNotMakeItsViewsYounger) {
  Street street;
  for (Street::Site& site : street.sites) site.time_is_sure = true;
  street.sites[0].cut_off = true;
  street.sites[1].mail_delay = 300ms;
  street.fail_over(0);
  street.gather(40, 1s);
  for (const SceneRecord& record : street.sites[0].scenes) {
    for (const SceneObject& object : record.scene.objects) EXPECT_GE(object.age_s, 0.3F);
  }
  EXPECT_FALSE(street.sites[0].scenes.empty());
}

TEST(Views, IdleRegionsSendNothing) {
  Street street;
  drive_on_both_sides(street, 1s, true);
  street.wait(15s);
  for (Street::Site& site : street.sites) site.mail_delay = 1h;
  street.wait(5s);
  for (const Street::Site& site : street.sites) EXPECT_TRUE(site.in_flight.empty());
}

TEST_F(RegionTest, ALeaderThatWakesFromAPauseSaysThatObjectsMayBeMissing) {
  wait(200ms);
  now = {now.mono + 1s, now.wall + 1s};
  send(0, "v", report_at({-250, 0}));
  west.region->work(now);
  ASSERT_EQ(west.answers.size(), 1U);
  EXPECT_TRUE(west.answers.back().second.truncated);
}

TEST_F(RegionTest, ScenesSayWhenAVehicleCrossesOverAndItsLastViewWasLost) {
  for (int report = 0; report < 10; ++report) {
    east.cut_off = report == 9;
    send(1, "a", report_at({12, 0}));
    wait(100ms);
  }
  send(0, "a", report_at({-12, 0}));
  wait(20ms);
  EXPECT_TRUE(west.answers.back().second.truncated);
}

TEST_F(RegionTest, ScenesSayWhenANeighboursViewsAreCutOffAndNotWhenTheyEnd) {
  gather(0, 1s);
  gather(-250, 1s);
  // Only the very first is cut before the neighbour has attested anything.
  for (const auto& [ticket, scene] : west.answers)
    EXPECT_EQ(scene.truncated, ticket == west.answers.front().first) << raw(ticket);
  gather(0, 1s);
  east.cut_off = true;
  gather(0, 500ms);
  EXPECT_TRUE(west.answers.back().second.truncated);
  east.cut_off = false;
  gather(0, 500ms);
  EXPECT_FALSE(west.answers.back().second.truncated);
}

TEST_F(RegionTest, ANewLeaderSaysThatViewsMayBeMissingWhenItFirstHearsANeighbour) {
  gather(0, 1s);
  east.cut_off = true;
  fail_over(0);
  gather(0, 800ms);
  east.cut_off = false;
  gather(0, 200ms);
  EXPECT_TRUE(west.answers.back().second.truncated);
  gather(0, 300ms);
  EXPECT_FALSE(west.answers.back().second.truncated);
}

TEST_F(RegionTest, ALiarThatLosesItsLeaderEverySecondIsStillCaught) {
  gather(-250, 2s);
  for (int second = 0; second < 4; ++second) {
    gather(-250, 1s, true);
    fail_over(0);
  }
  EXPECT_EQ(west.flags.size(), 1U);
}

TEST_F(RegionTest, ALieThatBeginsWithATakeoverAndMeetsMoreIsCaughtInTime) {
  gather(-250, 2s);
  for (int takeover = 0; takeover < 4; ++takeover) {
    fail_over(0);
    gather(-250, 700ms, true);
  }
  EXPECT_EQ(west.flags.size(), 1U);
}

TEST_F(RegionTest, TheFlagFollowsTheLiarToAnotherRegionAndOutlastsParking) {
  catch_liar(-250);
  gather(250, 500ms);
  EXPECT_EQ(east.stamp_of("liar").value().flags, 1U);
  EXPECT_TRUE(west.region->holdings().all().empty());

  wait(15s);
  EXPECT_TRUE(east.region->holdings().all().empty());
  gather(-250, 500ms);
  EXPECT_EQ(west.stamp_of("liar").value().flags, 1U);
}

TEST(TwoStories, AVehicleThatReportsFromTwoPlacesStaysJudgedAndLosesItsWeight) {
  for (const float there_m : {40.0F, 400.0F}) {
    Street street;
    street.gather(-250, 2s);
    const std::uint64_t handoffs = street.sites[0].counters.handoffs;
    for (int report = 0; report < 20; ++report) {
      street.send(1, "liar", street.report_at({there_m, 0}));
      street.wait(5ms);
      street.gather(-250, 100ms);
    }
    EXPECT_EQ(street.sites[0].counters.handoffs, handoffs);
    EXPECT_TRUE(street.sites[0].stamp_of("liar").value_or(Stamp{.trust = 1}).down_weighted()) << there_m;
  }
}

TEST_F(RegionTest, AVehicleWhosePositionJumpsOnceKeepsItsTrust) {
  gather(-250, 2s);
  const Stamp before = west.stamp_of("a").value();
  gather(400, 600ms);
  EXPECT_GE(east.stamp_of("a").value().trust, before.trust);
}

// The views come from another street, so the east only seems to hold the four. Then it is cut off.
TEST_F(RegionTest, AWrongHintOfTheHolderDoesNotKeepAVehicleFromBeingJudged) {
  Street other;
  other.send(0, "watcher", other.report_at({-250, 0}));
  other.gather(30, 1s);
  other.sites[1].mail_delay = 1h;
  other.gather(30, 100ms);
  wait(1100ms);
  const RegionId from = std::get<Elsewhere>(send(0, "lost", report_at({250, 0}))).region;
  for (auto& [due, to, message] : other.sites[1].in_flight) {
    auto envelope = schema::parse<pb::Envelope>(message).value();
    // A later stamp would show that the dossier had been rolled back.
    for (pb::View& view : *envelope.mutable_views()->mutable_views())
      *view.mutable_stamp() = schema::to_message(judge::Dossier{}.stamp());
    west.region->receive(from, schema::serialize(envelope), now);
  }
  Street unhinted;
  for (Street* street : {static_cast<Street*>(this), &unhinted}) {
    street->sites[1].cut_off = true;
    street->gather(-250, 2s);
  }
  int at_home = 0;
  for (const std::string_view car : {"liar", "a", "b", "c"}) {
    if (!unhinted.sites[0].stamp_of(car)) continue;
    ++at_home;
    EXPECT_TRUE(west.stamp_of(car)) << car;
  }
  EXPECT_GT(at_home, 0);
}

std::optional<Stamp> last_stamp_sent(const Street::Site& site) {
  const auto envelope = schema::parse<pb::Envelope>(site.outbox.at(0).second).value();
  const pb::View& view = envelope.views().views(envelope.views().views_size() - 1);
  return view.has_stamp() ? std::optional(schema::from_message(view.stamp())) : std::nullopt;
}

// Trust is still rising, so at some of these moments it changes in the last round before the handoff.
TEST(Handoff, ANewHolderPassesOnNoStampOlderThanTheOneItsDossierCameWith) {
  for (Duration before = 500ms; before <= 1500ms; before += 100ms) {
    Street street;
    Street::Site& east = street.sites[1];
    street.gather(14.9F, before);
    street.gather(15.1F, 100ms);
    const auto& held = east.region->holdings().all();
    for (int step = 0; step < 40 && !held.contains(vehicle_id("liar")); ++step) street.wait(5ms);
    const std::uint64_t came_with = held.at(vehicle_id("liar")).dossier.version;

    street.send(1, "liar", street.report_at({0.1F, -6}));
    east.region->work({street.now.mono + 2 * kViewGap, street.now.wall + 2 * kViewGap});
    const std::optional<Stamp> passed_on = last_stamp_sent(east);
    ASSERT_TRUE(passed_on) << before / 1ms;
    EXPECT_GE(passed_on.value().version, came_with) << before / 1ms;
  }
}

// Its vote would stand for a second, and its flags are now another's to raise.
TEST(Handoff, ASlowSendersWeightLapsesWhereItsDossierHasLeft) {
  Street street;
  const auto report_from = [&](float east_m) {
    street.send(0, "watcher", street.report_at({-100, 0}));
    street.send(east_m < 0 ? 0 : 1, "slow", street.report_at({east_m, 0}));
  };
  for (int second = 0; second < 4; ++second, street.wait(1s)) report_from(-5);
  report_from(15);
  street.wait(100ms);
  ASSERT_TRUE(street.sites[0].stamp_of("slow"));
  while (street.sites[0].region->holdings().all().contains(vehicle_id("slow"))) street.wait(5ms);
  street.sites[1].cut_off = true;  // Only the new holder may renew it.
  street.wait(kForeignLease + kFeedGap);
  EXPECT_FALSE(street.sites[0].stamp_of("slow"));
  EXPECT_EQ(
      std::ranges::count(street.sites[0].scenes.back().vehicles, vehicle_id("slow"), &Contributor::vehicle),
      1)
      << "Its report must still stand.";
}

// After two power cuts, a leader may take its working state from a commit that never completed.
TEST_F(RegionTest, WorkingStateHasNoStampThatOnlyItsOwnCommitSyncs) {
  gather(-250, 1s);
  gather(-250, 4s, true);
  ASSERT_FALSE(west.flags.empty());
  StampBook book;
  book.restore(value_of(west.committed, kStampsKey), now.mono);
  EXPECT_EQ(book.highest(vehicle_id("liar")).value_or(Stamp{}).flags, 0);
}

TEST_F(RegionTest, WitnessesOverABoundaryConvictAndTheNeighbourLearnsOfIt) {
  catch_liar(0);
  EXPECT_EQ(west.flags.size(), 1U);
  EXPECT_TRUE(east.flags.empty());
  EXPECT_TRUE(east.stamp_of("liar").value().down_weighted());
}

TEST_F(RegionTest, AnOperatorClearsOnlyTheFlagsThatTheyHaveSeen) {
  catch_liar(-250);
  EXPECT_FALSE(clear(0).refusal.empty());
  EXPECT_EQ(west.stamp_of("liar").value().flags, 1U);

  EXPECT_EQ(clear(1).refusal, "");
  EXPECT_EQ(west.stamp_of("liar").value().flags, 0U);
  EXPECT_FALSE(west.stamp_of("liar").value().down_weighted());
  fail_over(0);
  EXPECT_EQ(west.region->archive().events().at(0).by, "ada");
}

TEST_F(RegionTest, AnIdleRegionSleepsAndItsFirstAnswerIsNotDegraded) {
  gather(-250, 1s);
  wait(16s);
  for (int second = 0; second < 5; ++second, wait(1s)) {
    for (Site& site : sites) {
      ASSERT_EQ(site.region->commit_due(), Instant::max());
      site.region->confirm(now.mono);
    }
  }
  west.answers.clear();
  send(0, "v", report_at({-250, 0}));
  wait(15ms);
  EXPECT_FALSE(west.answers.at(0).second.degraded);
}

TEST_F(RegionTest, ASleepingLeaderThatHasLostItsMajorityAnswersDegraded) {
  wait(5s);
  west.stalled = true;
  send(0, "v", report_at({-250, 0}));
  wait(50ms);
  EXPECT_TRUE(west.answers.at(0).second.degraded && west.answers.at(0).second.truncated);
}

TEST_F(RegionTest, AnIdleRegionWritesNothing) {
  gather(-250, 1s);
  wait(15s);
  EXPECT_TRUE(west.region->prepare_commit(now).empty());
}

}  // namespace
}  // namespace harborline::region
