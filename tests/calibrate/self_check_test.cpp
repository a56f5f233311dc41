#include "calibrate/self_check.h"

#include <gmock/gmock.h>

#include "calibrate/accusations.h"
#include "calibrate/planted_lies.h"
#include "sim/world.h"

namespace harborline::calibrate {
namespace {

using testing::HasSubstr;

constexpr double kHourS = 3600;
constexpr PromisedCatches kAllCaught{{{50, 50}, {50, 48}, {50, 45}}};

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

trust::SensorModel with_every_limit(float limit_s) {
  trust::MakeModel make = trust::built_in_model();
  for (auto& limits_s : make.limits_s) limits_s.fill(limit_s);
  trust::SensorModel model;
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

TEST(Accusations, AreWithinTheBudgetOnlyInEnoughDrivingToShowIt) {
  EXPECT_TRUE((Accusations{12 * kHourS, 1}.is_within_budget()));
  EXPECT_FALSE((Accusations{12 * kHourS, 2}.is_within_budget()));
  EXPECT_FALSE((Accusations{2 * kHourS, 0}.is_within_budget()));
}

TEST(Accusations, CountAHarshModelsVictimsAndSetRealLiarsAside) {
  sim::Scenario scenario = town_for(20);
  const sim::World town(scenario);
  const auto count = [&](const trust::SensorModel& model) {
    return count_accusations(town.city(), model, traffic_of(scenario), all_as_one, nullptr).at(kDefaultMake);
  };
  EXPECT_GT(count(with_every_limit(0.3F)).count, 10);
  scenario.liars = {{.count = 2, .lie = LieKind::kPhantom, .target = ObjectClass::kPedestrian}};
  const Accusations among_liars = count({.hold_all_flags = true});
  EXPECT_THAT(among_liars.set_aside, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(among_liars.count, 0);
  EXPECT_NEAR(among_liars.driven_s, 69 * 20, 40);
}

TEST(PlantedLies, AreCaughtByASoundModelAndNotByASlowOne) {
  const sim::Scenario scenario = town_for(35);
  const sim::World town(scenario);
  const auto plant = [&](const trust::SensorModel& model) {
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
  const trust::MakeModel& poor = calibration.model.of(make_id("poor"));
  EXPECT_GT(poor.limits_s[raw(trust::Lie::kHidden)][raw(Family::kLarge)], 5);
  EXPECT_FALSE(poor.has_passed);
  EXPECT_GT(findings.at(make_id("poor")).accusations.driven_s, 60 * 30);
  const auto [told, in_time] = findings.at(make_id("poor")).catches.back();
  EXPECT_LT(2 * in_time, told);

  trust::MakeModel spared = trust::built_in_model();
  suit_to_rates(poor.usual, spared, true);
  EXPECT_LT(spared.limits_s[raw(trust::Lie::kHidden)][raw(Family::kLarge)], 3);
  EXPECT_GT(spared.limits_s[raw(trust::Lie::kPhantom)][raw(Family::kPedestrian)], 5);
}

}  // namespace
}  // namespace harborline::calibrate
