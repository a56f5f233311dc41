#include "calibrate/calibrate.h"

#include <gmock/gmock.h>

#include <random>

#include "base/error.h"
#include "sim/world.h"

namespace harborline::calibrate {
namespace {

using testing::DoubleNear;
using testing::Optional;

// Of 200 vehicles with 500 runs each, one run in all is expected beyond e^4.265 = 71 reports.
std::vector<RunCounts> log_normal_fleet() {
  std::mt19937 random(1);
  std::lognormal_distribution<double> length(0, 1);
  std::vector<RunCounts> fleet(200);
  for (RunCounts& runs : fleet) {
    for (int run = 0; run < 500; ++run) ++runs[std::max(static_cast<int>(std::lround(length(random))), 1)];
  }
  return fleet;
}

TEST(RareLength, ExtrapolatesAKnownTail) {
  EXPECT_THAT(rare_length(log_normal_fleet(), 1), Optional(DoubleNear(71, 18)));
}

TEST(RareLength, IsNotMovedByAFewLiars) {
  std::vector<RunCounts> fleet = log_normal_fleet();
  for (std::size_t liar = 0; liar < 6; ++liar) fleet[liar][300] = 50;
  EXPECT_THAT(rare_length(fleet, 1), Optional(DoubleNear(71, 18)));
}

TEST(RareLength, SaysNothingFromAFewRuns) {
  EXPECT_EQ(rare_length({{{1, 5}, {9, 1}}, {{2, 3}}}, 0.01), std::nullopt);
  EXPECT_EQ(rare_length({}, 0.01), std::nullopt);
}

trust::SensorModel fitted(float grade, double duration_s) {
  sim::World world({.duration_s = duration_s,
                    .grid = {.spacing_m = 520, .segment_m = 130, .lanes = 3},
                    .traffic = {.connected = 70, .unconnected = 25},
                    .sensors = {.best_grade = grade, .worst_grade = grade},
                    .liars = {{.count = 2, .lie = LieKind::kPhantom, .target = ObjectClass::kPedestrian}}});
  Calibration calibration(world.city());
  for (sim::Step step; world.advance(step);) {
    for (RecordedReport& report : step.reports) calibration.feed(std::move(report));
  }
  return calibration.finish();
}

TEST(Calibration, KeepsTimelyLimitsForProductionSensorsWithLiarsAmongThem) {
  EXPECT_LE(fitted(0, 25).of(fusion::Family::kPedestrian).ghost_limit_s, trust::kTimelyLimitS);
}

TEST(Calibration, GrowsCautiousForResearchSensors) {
  const trust::FamilyModel pedestrians = fitted(1, 25).of(fusion::Family::kPedestrian);
  EXPECT_GT(pedestrians.ghost_limit_s, 4);
  EXPECT_GT(pedestrians.miss_rate[1], 0.15);
}

TEST(Calibration, RefusesTooShortARecording) { EXPECT_THROW(fitted(0, 2), Error); }

}  // namespace
}  // namespace harborline::calibrate
