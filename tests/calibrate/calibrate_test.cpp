#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "base/error.h"
#include "calibrate/boosting.h"
#include "calibrate/limits.h"
#include "calibrate/summary.h"
#include "sim/world.h"

namespace harborline::calibrate {
namespace {

using judge::Lie;

constexpr sight::ByFamily<float> kGoodViews{8, 8, 8, 8};

float limit_s(const judge::MakeModel& model, Lie lie, Family family) {
  return model.limits_s[raw(lie)][raw(family)];
}

struct Fleet {
  std::size_t vehicles = 400;
  float driven_s = 600;
  std::size_t liars = 0;
  double ghost_s = 2;  // In ten minutes, ghosts of people reach a length of t seconds (ghost_s / t)^4 times.
};

judge::MakeModel fitted_to(const Fleet& fleet) {
  judge::MakeModel model = judge::built_in_model();
  std::mt19937 random(1);
  std::vector<Reached> reached(fleet.vehicles, {.driven_s = fleet.driven_s});
  for (std::size_t vehicle = 0; vehicle < fleet.vehicles; ++vehicle) {
    const double honest_s =
        fleet.ghost_s / std::pow(std::exponential_distribution<>(fleet.driven_s / 600)(random), 0.25);
    const double longest_s =
        vehicle < fleet.liars ? std::max(honest_s, 15.0 + 5.0 * (vehicle % 4)) : honest_s;
    std::uint8_t& steps = reached[vehicle].limit[raw(Lie::kPhantom)][raw(Family::kPedestrian)];
    while (steps < kSteps && limit_at(steps, limit_s(model, Lie::kPhantom, Family::kPedestrian)) <= longest_s)
      ++steps;
  }
  fit_thresholds(reached, model);
  return model;
}

float ghost_limit_s(const Fleet& fleet) {
  return limit_s(fitted_to(fleet), Lie::kPhantom, Family::kPedestrian);
}

// The budget of 0.005 is met at 7.5 s.
TEST(Limits, FollowAKnownTail) { EXPECT_NEAR(ghost_limit_s({}), 7.5, 1.5); }

TEST(Limits, AreLittleMovedByAFewLiars) { EXPECT_LT(ghost_limit_s({.liars = 8}), 1.4 * ghost_limit_s({})); }

TEST(Limits, StayBuiltInForACleanMakeThoughAFifthOfAShortRecordingLies) {
  EXPECT_EQ(fitted_to({.vehicles = 60, .driven_s = 40, .liars = 12, .ghost_s = 0.1}).limits_s,
            judge::built_in_model().limits_s);
}

TEST(Limits, StayBuiltInThoughThreeInNinetyLieForJustLongerThanThem) {
  const auto fitted_s = [](std::initializer_list<std::uint8_t> worst_steps) {
    std::vector<Reached> fleet(90, {.driven_s = 100});
    auto vehicle = fleet.begin();
    for (const std::uint8_t steps : worst_steps)
      vehicle++->limit[raw(Lie::kMoved)][raw(Family::kCar)] = steps;
    judge::MakeModel model = judge::built_in_model();
    fit_thresholds(fleet, model);
    return limit_s(model, Lie::kMoved, Family::kCar);
  };
  const float built_in_s = limit_s(judge::built_in_model(), Lie::kMoved, Family::kCar);
  EXPECT_EQ(fitted_s({4, 7, 7, 8}), built_in_s);
  EXPECT_EQ(fitted_s({4, 6, 9, 14}), built_in_s);
  EXPECT_GT(fitted_s({4, 4, 5, 5, 6, 6, 7, 7, 7, 8}), 1.5 * built_in_s);
}

TEST(Limits, StayNearTheBuiltInOnesWhenRunsAreFew) {
  EXPECT_LT(ghost_limit_s({.vehicles = 5, .driven_s = 120, .liars = 1, .ghost_s = 0.1}),
            1.3 * limit_s(judge::built_in_model(), Lie::kPhantom, Family::kPedestrian));
}

TEST(Limits, AskForABetterViewWhereOnlyDoubtfulViewsFail) {
  std::vector<Reached> fleet(200, {.driven_s = 600});
  // Each further step halves the vehicles that get through it.
  for (std::size_t vehicle = 0; vehicle < fleet.size(); ++vehicle)
    fleet[vehicle].bar[raw(Family::kLarge)].fill(
        static_cast<std::uint8_t>(std::countr_zero(vehicle + 1) + 2));
  const judge::MakeModel& built_in = judge::built_in_model();
  judge::MakeModel model = built_in;
  fit_thresholds(fleet, model);
  EXPECT_GT(model.bar_nats[raw(Family::kLarge)], built_in.bar_nats[raw(Family::kLarge)] + 1);
  EXPECT_EQ(model.limits_s, built_in.limits_s);
}

TEST(Limits, AskForALongerRunWhereOpenViewsFailToo) {
  std::vector<Reached> fleet(200, {.driven_s = 600});
  for (std::size_t vehicle = 0; vehicle < fleet.size(); ++vehicle)
    fleet[vehicle].limit[raw(Lie::kHidden)][raw(Family::kLarge)] =
        static_cast<std::uint8_t>(std::countr_zero(vehicle + 1) + 2);
  judge::MakeModel model = judge::built_in_model();
  fit_thresholds(fleet, model);
  EXPECT_GT(limit_s(model, Lie::kHidden, Family::kLarge),
            limit_s(judge::built_in_model(), Lie::kHidden, Family::kLarge));
}

TEST(Summary, TimesAHiderByHowGoodTheOpenViewsAre) {
  const judge::MakeModel& model = judge::built_in_model();
  const auto time_s = [&](float open_nats) {
    return time_to_catch_s(model, {0, 0, 0, open_nats}, Lie::kHidden, Family::kLarge);
  };
  EXPECT_NEAR(time_s(10), limit_s(model, Lie::kHidden, Family::kLarge) + 0.1, 0.11);
  // G15, an open bug: a run in plain view convicts at its limit, however middling its odds.
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(time_s(5.2F), time_s(10) + 0.2), "time_s");
  EXPECT_TRUE(std::isinf(time_s(3)));
}

TEST(Summary, WaitsForSlowWitnessesToDenyAPhantom) {
  judge::MakeModel model = judge::built_in_model();
  model.limits_s[raw(Lie::kPhantom)][raw(Family::kPedestrian)] = 2.4F;
  EXPECT_GT(time_to_catch_s(model, kGoodViews, Lie::kPhantom, Family::kPedestrian, {1, 1}), 3);
}

TEST(Boosting, LearnsWhichViewsAreBlind) {
  std::vector<Sample> samples(20000);
  for (std::size_t index = 0; index < samples.size(); ++index) {
    samples[index].view[sight::kFlat] = static_cast<float>(index % 2);
    samples[index].blind = index % 2 == 0 ? index % 4 == 0 : index % 200 == 1;
  }
  const sight::Forest forest = boost_views({}, samples, {.trees = 40, .rate = 0.5F, .least_rare = 1});
  EXPECT_NEAR(sight::odds_nats(forest, samples[0].view), 0, 0.05);
  EXPECT_NEAR(sight::odds_nats(forest, samples[1].view), std::log(99), 0.05);
}

// Every third vehicle is of a research-grade make.
Calibration of_mixed_town(double duration_s) {
  const sim::Scenario scenario{
      .duration_s = duration_s,
      .grid = {.spacing_m = 520, .segment_m = 130, .lanes = 3},
      .traffic = {.connected = 90, .unconnected = 25},
      .sensors = {.make = "good"},
      .makes = {{.make = "poor", .share = 0.35F, .best_grade = 1, .worst_grade = 1}},
      .liars = {{.count = 2, .lie = LieKind::kPhantom, .target = ObjectClass::kPedestrian}}};
  const sim::World town(scenario);
  return calibrate(town.city(), [&](const auto& take) {
    sim::World world(scenario);
    for (sim::Step step; world.advance(step);) std::ranges::for_each(step.reports, take);
  });
}

TEST(Calibration, TimesASlowMakeAtItsOwnRateAndCountsAllItsDriving) {
  const sim::Scenario scenario{.duration_s = 60,
                               .grid = {.spacing_m = 520, .segment_m = 130, .lanes = 3},
                               .traffic = {.connected = 90, .unconnected = 25},
                               .sensors = {.rate_hz = 0.5F}};
  const sim::World town(scenario);
  const Calibration calibration = calibrate(town.city(), [&](const auto& take) {
    sim::World world(scenario);
    for (sim::Step step; world.advance(step);) std::ranges::for_each(step.reports, take);
  });
  EXPECT_GT(calibration.driven_s.begin()->second, 0.6 * 90 * 60);
  EXPECT_THAT(summary_of(calibration), testing::HasSubstr("At 0.5 Hz"));
  EXPECT_THAT(summary_of(calibration), testing::ContainsRegex("warning: .*too seldom.*a moved car"));
}

TEST(Pace, IsThatOfASlowFifthButNotOfOneStragglerOrOfLostReports) {
  MakeRecord record;
  for (std::uint64_t vehicle = 0; vehicle < 20; ++vehicle)
    record.paces[VehicleId{vehicle}] = {{{10, 10}, 500}, {{50, 50}, 20}};
  record.paces[VehicleId{0}] = {{{200, 50}, 30}};
  EXPECT_FLOAT_EQ(slow_pace_of(record).interval_s, 0.1F);
  for (std::uint64_t vehicle = 1; vehicle < 4; ++vehicle)
    record.paces[VehicleId{vehicle}] = {{{200, 50}, 30}};
  EXPECT_FLOAT_EQ(slow_pace_of(record).interval_s, 2);
  EXPECT_FLOAT_EQ(slow_pace_of(record).step_s, 0.5F);
}

TEST(Calibration, IsCautiousWithAPoorMakeAndStaysQuickOnAGoodOneAmongLiars) {
  const Calibration calibration = of_mixed_town(30);
  const judge::MakeModel& good = calibration.model.of(make_id("good"));
  const judge::MakeModel& poor = calibration.model.of(make_id("poor"));
  EXPECT_LT(limit_s(good, Lie::kPhantom, Family::kPedestrian), 3);
  EXPECT_LT(limit_s(good, Lie::kHidden, Family::kLarge), 3);
  EXPECT_GT(limit_s(poor, Lie::kPhantom, Family::kPedestrian), 4);
  EXPECT_GT(poor.least[sight::kMissOpenSmall], 2 * good.least[sight::kMissOpenSmall]);
  EXPECT_THAT(summary_of(calibration), testing::ContainsRegex("poor: [0-9]+ minutes.*phantom +[0-9.]+ s"));
  EXPECT_THAT(summary_of(calibration), testing::ContainsRegex("warning: poor .*a phantom pedestrian"));
  EXPECT_THAT(summary_of(calibration), testing::Not(testing::HasSubstr("warning: good")));
  EXPECT_THAT(toothless_makes(calibration), testing::IsEmpty());
}

TEST(Calibration, NamesAMakeWhoseModelCatchesNothing) {
  judge::MakeModel make = judge::built_in_model();
  make.name = "blind";
  for (auto& limits_s : make.limits_s) limits_s.fill(60);
  Calibration calibration{.open_nats = {{make_id("blind"), kGoodViews}}};
  calibration.model.put(make);
  EXPECT_THAT(toothless_makes(calibration), testing::ElementsAre("blind"));
}

TEST(Calibration, RefusesTooShortARecording) { EXPECT_THROW(of_mixed_town(2), Error); }

}  // namespace
}  // namespace harborline::calibrate
