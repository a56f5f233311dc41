#include <gmock/gmock.h>

#include <random>

#include "base/error.h"
#include "calibrate/boosting.h"
#include "calibrate/limits.h"
#include "calibrate/summary.h"
#include "sim/world.h"

namespace harborline::calibrate {
namespace {

using trust::Lie;

float limit_s(const trust::MakeModel& model, Lie lie, Family family) {
  return model.limits_s[raw(lie)][raw(family)];
}

// In a drive, ghosts of cars reach a length of t seconds (2 / t)^4 times, so 11.2 s once in a thousand.
float fitted_ghost_limit_s(std::size_t liars) {
  std::mt19937 random(1);
  MakeRecord record{.driven_s = 400 * 600};
  for (std::uint64_t vehicle = 0; vehicle < 400; ++vehicle) {
    const double honest_s = 2 / std::pow(std::exponential_distribution<>()(random), 0.25);
    record.drives[{VehicleId{vehicle}, 0}][raw(Lie::kPhantom)][raw(Family::kCar)] =
        vehicle < liars ? 500 : static_cast<float>(honest_s);
  }
  trust::MakeModel model = trust::built_in_model();
  fit_limits(record, model);
  EXPECT_EQ(model.limits_s[raw(Lie::kHidden)], trust::built_in_model().limits_s[raw(Lie::kHidden)]);
  return limit_s(model, Lie::kPhantom, Family::kCar);
}

TEST(Limits, FollowAKnownTail) { EXPECT_NEAR(fitted_ghost_limit_s(0), 11.2, 3); }

TEST(Limits, AreLittleMovedByAFewLiars) { EXPECT_LT(fitted_ghost_limit_s(8), 1.4 * fitted_ghost_limit_s(0)); }

TEST(Boosting, LearnsWhichViewsAreBlind) {
  std::vector<Sample> samples(20000);
  for (std::size_t index = 0; index < samples.size(); ++index) {
    samples[index].view[sight::kFlat] = static_cast<float>(index % 2);
    samples[index].blind = index % 2 == 0 ? index % 4 == 0 : index % 200 == 1;
  }
  const sight::Forest forest = boost({}, samples, {.trees = 40, .rate = 0.5F, .least_blind = 1});
  EXPECT_NEAR(odds_of_seeing_nats(forest, samples[0].view), 0, 0.05);
  EXPECT_NEAR(odds_of_seeing_nats(forest, samples[1].view), std::log(99), 0.05);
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

TEST(Calibration, IsCautiousWithAPoorMakeAndStaysQuickOnAGoodOneAmongLiars) {
  const Calibration calibration = of_mixed_town(30);
  const trust::MakeModel& good = calibration.model.of(make_id("good"));
  const trust::MakeModel& poor = calibration.model.of(make_id("poor"));
  EXPECT_LT(limit_s(good, Lie::kPhantom, Family::kPedestrian), 3);
  EXPECT_LT(limit_s(good, Lie::kHidden, Family::kLarge), 3);
  EXPECT_GT(limit_s(poor, Lie::kPhantom, Family::kPedestrian), 4);
  EXPECT_GT(poor.least[trust::kMissOpenSmall], 2 * good.least[trust::kMissOpenSmall]);
  EXPECT_THAT(summary_of(calibration), testing::ContainsRegex("poor: [0-9]+ minutes.*phantom +[0-9.]+ s"));
  EXPECT_THAT(toothless_makes(calibration.model), testing::IsEmpty());
}

TEST(Calibration, NamesAMakeWhoseModelCatchesNothing) {
  trust::MakeModel make = trust::built_in_model();
  make.name = "blind";
  for (auto& limits_s : make.limits_s) limits_s.fill(60);
  trust::SensorModel model;
  model.put(make);
  EXPECT_THAT(toothless_makes(model), testing::ElementsAre("blind"));
}

TEST(Calibration, RefusesTooShortARecording) { EXPECT_THROW(of_mixed_town(2), Error); }

}  // namespace
}  // namespace harborline::calibrate
