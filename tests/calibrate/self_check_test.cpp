#include "calibrate/self_check.h"

#include <gmock/gmock.h>

#include "base/contains.h"
#include "calibrate/accusations.h"
#include "calibrate/driving_time.h"
#include "calibrate/planted_lies.h"
#include "sim/world.h"

namespace harborline::calibrate {
namespace {

using testing::HasSubstr;

constexpr double kHourS = 3600;
constexpr PromisedCatches kAllCaught{{{100, 100}, {200, 198}, {50, 45}}};

sim::Scenario town_for(double duration_s) {
  return {.duration_s = duration_s,
          .grid = {.spacing_m = 520, .segment_m = 130, .lanes = 3},
          .traffic = {.connected = 70, .unconnected = 25}};
}

Source traffic_of(const sim::Scenario& scenario) {
  return [scenario](const auto& take) {
    sim::World world(scenario);
    for (sim::Step step; world.advance(step);) std::ranges::for_each(step.reports, take);
  };
}

std::optional<MakeId> all_as_one(const RecordedReport& /*report*/) { return kDefaultMake; }

judge::SensorModel with_every_limit(float limit_s) {
  judge::MakeModel make = judge::built_in_model();
  for (auto& limits_s : make.limits_s) limits_s.fill(limit_s);
  judge::SensorModel model;
  model.put(make);
  return model;
}

TEST(Findings, HoldOnlyWithEnoughDrivingAndSayHowMuchMoreItTakes) {
  EXPECT_EQ((Findings{{40 * kHourS, 1}, kAllCaught}.verdict()), Findings::kHolds);
  const Findings brief{{4 * kHourS, 0}, kAllCaught};
  EXPECT_EQ(brief.verdict(), Findings::kNotShown);
  EXPECT_THAT(text_of(brief), HasSubstr("about 21 more hours"));
  EXPECT_EQ((Findings{{25 * kHourS, 0}, kAllCaught}.verdict()), Findings::kHolds);
  EXPECT_THAT(text_of({}), HasSubstr("not yet shown"));
}

TEST(Findings, PassAMakeThatBreaksThePromiseAtMostOnceInTwenty) {
  for (int hours = 1; hours <= 300; ++hours) {
    const double mean = -std::log(1 - 0.0201) * 6 * hours;
    double passed = 0;
    double chance = std::exp(-mean);
    for (int count = 0; count < 100; chance *= mean / ++count)
      passed += Findings{{hours * kHourS, count}, kAllCaught}.verdict() == Findings::kHolds ? chance : 0;
    EXPECT_LE(passed, 0.05) << hours;
  }
}

TEST(Findings, FailOnTooManyAccusedOrOnAnyOneLieButNotOnOneStrayFlag) {
  EXPECT_THAT(text_of({{32 * kHourS, 9}, kAllCaught}), HasSubstr("FAILS for this make: too many"));
  EXPECT_THAT(text_of({{32 * kHourS, 0}, {{{50, 50}, {50, 2}, {50, 45}}}}),
              HasSubstr("FAILS for this make: a phantom pedestrian"));
  EXPECT_EQ((Findings{{4 * kHourS, 1}, kAllCaught}.verdict()), Findings::kNotShown);
  EXPECT_THAT(text_of({{32 * kHourS, 0}, {{{3, 3}, {50, 50}, {50, 45}}}}),
              HasSubstr("too few chances to plant a hidden truck"));
}

TEST(Findings, HoldOnlyIfAsManyLiarsAreCaughtInTimeAsCheckDemands) {
  const auto verdict = [](Catches trucks, Catches phantoms) {
    return Findings{{40 * kHourS, 0}, {trucks, phantoms, {50, 45}}}.verdict();
  };
  EXPECT_EQ(verdict({1000, 990}, {1000, 990}), Findings::kHolds);
  EXPECT_EQ(verdict({1000, 989}, {1000, 990}), Findings::kNotShown);
  EXPECT_EQ(verdict({1000, 810}, {1000, 1000}), Findings::kFails);
  EXPECT_EQ(verdict({1000, 1000}, {1000, 960}), Findings::kFails);
  EXPECT_EQ(verdict({20, 20}, {1000, 1000}), Findings::kNotShown);
}

TEST(Findings, AMakeIsSafeAsAWitnessThoughSomeOfItsLiarsAreLate) {
  const Findings late{{40 * kHourS, 1}, {{{200, 140}, {200, 180}, {50, 45}}}};
  EXPECT_EQ(late.safety(), Findings::kHolds);
  EXPECT_EQ(late.timeliness(), Findings::kFails);
  EXPECT_THAT(text_of(late), HasSubstr("Safe as a witness: yes.\nIts lies are caught in time: NO.\n"));
  EXPECT_THAT(text_of({{4 * kHourS, 0}, late.catches}),
              HasSubstr("Safe as a witness: not yet shown, since it needs about 21 more hours"));
}

TEST(Findings, AMakeIsNotSafeIfItIsOftenAccusedOrSparedByCatchingNobody) {
  EXPECT_EQ((Findings{{32 * kHourS, 9}, kAllCaught}.safety()), Findings::kFails);
  const Findings toothless{{40 * kHourS, 0}, {{{200, 4}, {200, 12}, {50, 49}}}};
  EXPECT_EQ(toothless.safety(), Findings::kFails);
  EXPECT_THAT(text_of(toothless), HasSubstr("few of its liars are caught"));
  EXPECT_EQ((Findings{{40 * kHourS, 0}, {}}.safety()), Findings::kNotShown);
}

TEST(Findings, DoNotHoldOnlyBecauseTheAccusedWereTakenForLiars) {
  EXPECT_EQ((Findings{{30 * kHourS, 0, {"a"}}, kAllCaught}.verdict()), Findings::kHolds);
  EXPECT_THAT(text_of({{30 * kHourS, 0, {"a", "b", "c", "d", "e"}}, kAllCaught}),
              HasSubstr("not yet shown for this make: too many are accused if"));
}

TEST(DrivingTime, CountsAWaitAtALightAndNoParking) {
  const auto counted_s = [](int stop_s, Station station) {
    DrivingTime driving;
    Duration sum{};
    for (int second = 0; second <= 20 + stop_s; ++second) {
      const int moving_s = second - std::clamp(second - 10, 0, stop_s);
      sum += driving.add({.arrives = WallTime{1h + second * 1s}, .station = station},
                         {12.0F * static_cast<float>(moving_s), 0}, second == 0 ? 0s : 1s);
    }
    return seconds(sum);
  };
  EXPECT_EQ(counted_s(60, Station::kVehicle), 80);
  EXPECT_EQ(counted_s(600, Station::kVehicle), 19);
  EXPECT_EQ(counted_s(600, Station::kRoadside), 620);
}

TEST(Accusations, CountNoTimeParkedUnseeingAloneOrOffTheMap) {
  const sim::Scenario scenario = town_for(4);
  const sim::World town(scenario);
  const auto driven_s = [&](const std::function<void(RecordedReport&)>& alter) {
    const Source altered = [&](const auto& take) {
      traffic_of(scenario)([&](RecordedReport recorded) {
        alter(recorded);
        take(std::move(recorded));
      });
    };
    return count_accusations(town.city(), {}, altered, all_as_one, nullptr).at(kDefaultMake).driven_s;
  };
  EXPECT_GT(driven_s([](RecordedReport&) {}), 70);
  EXPECT_EQ(driven_s([](RecordedReport& one) { one.report.position.lat += 0.3; }), 0);
  EXPECT_EQ(driven_s([](RecordedReport& one) { one.group = "one owner"; }), 0);
  EXPECT_EQ(driven_s([](RecordedReport& one) {
              one.report.range_m = 0;
              one.report.objects.clear();
            }),
            0);
  std::map<std::string, Report> firsts;
  EXPECT_EQ(driven_s([&](RecordedReport& one) {
              Report& first = firsts.try_emplace(one.vehicle, one.report).first->second;
              first.measured = one.report.measured;
              first.speed_mps = 0;
              for (Detection& object : first.objects) object.velocity = Vec2{};
              one.report = first;
            }),
            0);
}

TEST(Accusations, AreWithinTheBudgetOnlyInEnoughDrivingToShowIt) {
  EXPECT_TRUE((Accusations{12 * kHourS, 1}.is_within_budget()));
  EXPECT_FALSE((Accusations{12 * kHourS, 2}.is_within_budget()));
  EXPECT_FALSE((Accusations{2 * kHourS, 0}.is_within_budget()));
}

TEST(Accusations, CountAHarshModelsVictimsAndSetRealLiarsAside) {
  sim::Scenario scenario = town_for(20);
  const sim::World town(scenario);
  const auto count = [&](const judge::SensorModel& model) {
    return count_accusations(town.city(), model, traffic_of(scenario), all_as_one, nullptr).at(kDefaultMake);
  };
  EXPECT_GT(count(with_every_limit(0.3F)).count, 10);
  scenario.liars = {{.count = 2, .lie = LieKind::kPhantom, .target = ObjectClass::kPedestrian}};
  const Accusations among_liars = count({.hold_all_flags = true});
  EXPECT_THAT(among_liars.set_aside, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(among_liars.count, 0);

  // In so busy a town, nearly all driving is witnessed.
  std::map<std::string, DrivingTime> vehicles;
  Duration driven{};
  traffic_of(scenario)([&](const RecordedReport& one) {
    if (!contains(among_liars.set_aside, one.vehicle))
      driven += vehicles[one.vehicle].add(one, town.city().plane().to_plane(one.report.position), 100ms);
  });
  EXPECT_NEAR(among_liars.driven_s, seconds(driven), 40);
}

TEST(PlantedLies, AreCaughtByASoundModelAndNotByASlowOne) {
  const sim::Scenario scenario = town_for(35);
  const sim::World town(scenario);
  const auto plant = [&](const judge::SensorModel& model) {
    return plant_lies(town.city(), model, traffic_of(scenario), nullptr).at(kDefaultMake);
  };
  for (const auto [told, in_time] : plant({})) {
    EXPECT_GE(told, 3);
    EXPECT_GE(in_time, 0.7 * told);
  }
  for (const auto [told, in_time] : plant(with_every_limit(8))) {
    EXPECT_GE(told, 3);
    EXPECT_LE(in_time, 0.1 * told);
  }
}

TEST(SelfCheck, APoorMakeKeepsItsFloorForTrucksAndDoesNotPass) {
  sim::Scenario scenario = town_for(32);
  scenario.sensors = {.make = "poor", .best_grade = 1, .worst_grade = 1};
  const sim::World town(scenario);
  const auto [calibration, findings] = calibrate_and_check(town.city(), traffic_of(scenario));
  const judge::MakeModel& poor = calibration.model.of(make_id("poor"));
  EXPECT_GT(poor.limits_s[raw(judge::Lie::kHidden)][raw(Family::kLarge)], 5);
  EXPECT_FALSE(poor.has_passed);
  EXPECT_GT(findings.at(make_id("poor")).accusations.driven_s, 60 * 30);
  const auto [told, in_time] = findings.at(make_id("poor")).catches.back();
  EXPECT_LT(2 * in_time, told);

  judge::MakeModel spared = judge::built_in_model();
  suit_to_rates(poor.usual, spared, true);
  EXPECT_LT(spared.limits_s[raw(judge::Lie::kHidden)][raw(Family::kLarge)], 3);
  EXPECT_GT(spared.limits_s[raw(judge::Lie::kPhantom)][raw(Family::kPedestrian)], 5);
}

}  // namespace
}  // namespace harborline::calibrate
