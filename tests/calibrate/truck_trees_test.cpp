#include <gtest/gtest.h>

#include "calibrate/self_check.h"
#include "sim/world.h"

namespace harborline::calibrate {
namespace {

sim::Scenario town_for(std::uint64_t seed, double duration_s, float truck_share) {
  sim::Scenario scenario{.duration_s = duration_s,
                         .grid = {.spacing_m = 520, .segment_m = 130, .lanes = 3},
                         .traffic = {.connected = 70, .unconnected = 25}};
  scenario.seed = seed;
  scenario.traffic.truck_share = truck_share;
  return scenario;
}

Source traffic_of(const sim::Scenario& scenario) {
  return [scenario](const auto& take) {
    sim::World world(scenario);
    for (sim::Step step; world.advance(step);) std::ranges::for_each(step.reports, take);
  };
}

sight::Forest truck_trees_for(const sim::Scenario& scenario) {
  return calibrate(sim::World(scenario).city(), traffic_of(scenario)).model.makes.at(0).second.truck_forest;
}

// The bar that is kept, if a vehicle is accused at any bar below its worst run's odds.
std::pair<float, int> lowered(float bar_nats, double hours, const std::vector<float>& worst_nats) {
  const BarTrial trial = [&](const std::map<MakeId, float>& bars_nats) {
    const auto count =
        std::ranges::count_if(worst_nats, [&](float nats) { return nats > bars_nats.at(kDefaultMake); });
    return std::map<MakeId, Accusations>{{kDefaultMake, {hours * 3600, static_cast<int>(count)}}};
  };
  judge::MakeModel make = judge::built_in_model();
  make.truck_forest.resize(1);
  make.bar_nats.back() = bar_nats;
  judge::SensorModel model;
  model.put(make);
  auto accusations = trial({{kDefaultMake, bar_nats}});
  lower_truck_bars(model, accusations, trial);
  return {model.of(kDefaultMake).bar_nats.back(), accusations[kDefaultMake].count};
}

TEST(TruckBar, ComesDownOnlyAsFarAsHeldOutTrafficBears) {
  EXPECT_EQ(lowered(4.5F, 32, {}), std::pair(3.0F, 0));
  EXPECT_EQ(lowered(4.5F, 32, {4.2F, 3.2F}), std::pair(3.5F, 1));
  EXPECT_EQ(lowered(4.5F, 32, {9, 9, 3.7F}), std::pair(4.0F, 2));
}

TEST(TruckBar, StaysIfItIsLowOrTheMakeIsOverBudgetOrHasDrivenLittle) {
  EXPECT_EQ(lowered(2.5F, 32, {}), std::pair(2.5F, 0));
  EXPECT_EQ(lowered(4.5F, 32, {9, 9, 9, 9}), std::pair(4.5F, 4));
  EXPECT_EQ(lowered(4.5F, 4, {}), std::pair(4.5F, 0));
}

TEST(TruckBar, IsNotFittedLowOnTheTrafficThatTaughtTheTrees) {
  const auto fitted_nats = [](std::size_t trees) {
    judge::MakeModel model = judge::built_in_model();
    model.truck_forest.resize(trees);
    fit_thresholds(std::vector<Reached>(200, {.driven_s = 600}), model);
    return model.bar_nats.back();
  };
  EXPECT_LT(fitted_nats(0), 3);
  EXPECT_EQ(fitted_nats(1), 3);
}

TEST(TruckTrees, AreNotFittedToAFewViews) { EXPECT_TRUE(truck_trees_for(town_for(1, 12, 0.1F)).empty()); }

TEST(TruckTrees, ForetellMissesInOtherTrafficBetterThanTheBuiltInOnes) {
  const sight::Forest trees = truck_trees_for(town_for(1, 70, 0.3F));
  ASSERT_FALSE(trees.empty());
  const sim::Scenario other = town_for(2, 20, 0.3F);
  double own_loss = 0;
  double built_in_loss = 0;
  for (const auto& [make, record] : record_makes(sim::World(other).city(), {}, traffic_of(other), nullptr)) {
    for (const Sample& sample : record.samples) {
      if (sample.close.empty()) continue;
      const auto loss = [&](float nats) {
        return sample.weight * std::log1p(std::exp(sample.blind ? nats : -nats));
      };
      own_loss += loss(sight::odds_nats(trees, sample.close));
      built_in_loss += loss(sight::odds_nats(judge::built_in_model().forest, sample.view));
    }
  }
  EXPECT_LT(own_loss, 0.8 * built_in_loss);
}

}  // namespace
}  // namespace harborline::calibrate
