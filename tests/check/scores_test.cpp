#include <gmock/gmock.h>

#include "check/verdict.h"
#include "tests/check/clean_run.h"

namespace harborline::check {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::HasSubstr;

class Scores : public testing::Test {
 protected:
  Catches catches() const { return score_of(run.summary()).by_script.at("hider"); }
  void unwitness(int from_step, int to_step) {
    for (int step = from_step; step < to_step; ++step) run.truth[step].lies[0].witnessed = false;
  }

  CleanRun run;
};

TEST_F(Scores, TimeToCatchRunsFromTheFirstLieToTheFirstSceneThatDownWeights) {
  EXPECT_THAT(catches().times_s, ElementsAre(DoubleNear(2.01, 1e-6)));
}

TEST_F(Scores, TimeToCatchStopsWhileNobodyWitnesses) {
  unwitness(15, 20);
  EXPECT_THAT(catches().times_s, ElementsAre(DoubleNear(1.51, 1e-6)));
}

TEST_F(Scores, ALieWitnessedForUnder3SecondsIsCountedApart) {
  unwitness(15, 40);
  EXPECT_EQ(catches().never_witnessed, 1);
  EXPECT_EQ(catches().within(kCatchWithinS).total, 0);
}

TEST_F(Scores, TheVerdictSaysHowManyLiarsPromise5LeavesOutAndWhy) {
  run.truth[0].joined.push_back({"idle", "", true});
  unwitness(15, 40);
  EXPECT_THAT(verdict_text(run.summary()), HasSubstr("covers 0 of 2 liars"));
  const Json left_out = verdict_json(run.summary())["detection"]["left_out"];
  EXPECT_EQ(left_out["never_lied"], 1);
  EXPECT_EQ(left_out["never_witnessed"], 1);
}

TEST_F(Scores, AHiderIsSteadyThoughItsTruckIsOutOfSightForAWhile) {
  unwitness(50, 60);
  for (int step = 50; step < 60; ++step) run.truth[step].lies[0].active = false;
  EXPECT_EQ(score_of(run.summary()).plain_lies_caught.total, 1);
  for (int step = 20; step < 30; ++step) run.truth[step].lies[0].active = false;
  EXPECT_EQ(score_of(run.summary()).left_out.unsteady, 1);
}

TEST_F(Scores, AThinnedLiarIsAllowedItsIntervalTwiceOver) {
  for (RecordedReport& report : run.reports) report.thinned = true;
  EXPECT_THAT(catches().times_s, ElementsAre(DoubleNear(0.01, 1e-6)));
}

TEST_F(Scores, NullTrustIsNotACatch) {
  for (int step = 20; step < CleanRun::kSteps; ++step) run.stamp(step, CleanRun::kLiar).reset();
  EXPECT_THAT(catches().times_s, ElementsAre(kNever));
}

TEST_F(Scores, ALiarDownWeightedBeforeItLiedIsNotACatch) {
  run.stamp(5, CleanRun::kLiar) = Stamp{6, 0.25F, 0};
  EXPECT_EQ(catches().down_weighted_before, 1);
  EXPECT_EQ(catches().within(kCatchWithinS).total, 0);
}

TEST_F(Scores, TruncatedScenesAreCountedOverShards) {
  for (const int step : {3, 4, 50}) run.scenes[step].scene.truncated = true;
  Summary both = run.summary();
  both.merge(run.summary());
  EXPECT_EQ(both.truncated_scenes, 6U);
}

TEST_F(Scores, EachFalselyFlaggedVehicleIsNamed) {
  run.flags.push_back({vehicle_id("b"), 1, CleanRun::time_at(59), FlagKind::kPhantom});
  const Summary summary = run.summary();
  EXPECT_DOUBLE_EQ(score_of(summary).falsely_flagged.value(), 1.0 / 3);
  EXPECT_THAT(verdict_text(summary), HasSubstr("b: phantom"));
  EXPECT_EQ(verdict_json(summary)["detection"]["falsely_flagged"][0]["vehicle"], "b");
}

TEST_F(Scores, NullTrustIsAShareOfHonestVehiclesTime) {
  for (int step = 0; step < 18; ++step) run.stamp(step, 0).reset();
  EXPECT_DOUBLE_EQ(score_of(run.summary()).null_trust.value(), 0.1);
}

class Unweighed : public Scores {
 protected:
  void withhold(std::size_t vehicle, int steps, Cause cause) {
    for (SceneRecord& scene : std::span(run.scenes).first(steps)) {
      scene.vehicles[vehicle].stamp.reset();
      scene.vehicles[vehicle].withheld = cause;
    }
  }
  bool is_breach() const { return contains(run.breaches(), "honest_unweighed"); }
};

TEST_F(Unweighed, TimeIsGivenByCause) {
  withhold(0, 9, Cause::kInDoubt);
  withhold(1, 3, Cause::kNoDossier);
  const Json causes = verdict_json(run.summary())["detection"]["null_trust_causes"];
  EXPECT_EQ(causes["in_doubt"], 9);
  EXPECT_EQ(causes["no_dossier"], 3);
  EXPECT_THAT(verdict_text(run.summary()), testing::ContainsRegex("in_doubt +5.00% "));
}

TEST_F(Unweighed, HonestVehiclesAreABreachFromAFifthOfTheirTimeBeyondTheirStarts) {
  withhold(0, 45, Cause::kInDoubt);
  withhold(1, 10, Cause::kNoDossier);
  EXPECT_FALSE(is_breach());
  withhold(0, 47, Cause::kInDoubt);
  EXPECT_TRUE(is_breach());
}

TEST_F(Unweighed, TimeIsExcusedOnlyByTheFaultsOfARunningCluster) {
  withhold(0, CleanRun::kSteps, Cause::kUncommitted);
  EXPECT_TRUE(is_breach());
  run.options.live = true;
  EXPECT_FALSE(is_breach());
  for (const Cause cause : {Cause::kInDoubt, Cause::kUnknown}) {
    withhold(0, CleanRun::kSteps, cause);
    EXPECT_TRUE(is_breach());
  }
}

TEST_F(Unweighed, ALiarIsCountedAsNeverFlagged) {
  EXPECT_EQ(catches().never_flagged, 0);
  withhold(CleanRun::kLiar, CleanRun::kSteps, Cause::kInDoubt);
  run.flags.clear();
  EXPECT_EQ(verdict_json(run.summary())["detection"]["lies"]["hider"]["never_flagged"]["count"], 1);
  EXPECT_FALSE(is_breach());
}

TEST_F(Scores, AReportWithNoAnswerOrADegradedOneIsInfinitelyLate) {
  run.delivery(20, 0).latency.reset();
  run.delivery(20, 1).degraded = true;
  run.delivery(20, 2).degraded = true;
  const Responsiveness city = run.summary().city;
  EXPECT_EQ(city.latencies.quantile_ms(0.5), 20);
  EXPECT_EQ(city.latencies.quantile_ms(0.99), kNever);
  EXPECT_EQ(city.fresh.total - city.fresh.hits, 3);
}

TEST_F(Scores, TheHotSpotIsCountedApart) {
  for (int step = 0; step < CleanRun::kSteps; ++step) {
    run.truth[step].hot = {vehicle_id("a")};
    run.delivery(step, 0).latency = 90ms;
  }
  const Summary summary = run.summary();
  EXPECT_EQ(summary.hot.latencies.quantile_ms(0.5), 90);
  EXPECT_EQ(summary.city.latencies.quantile_ms(1), 20);
}

TEST_F(Scores, TheGapRunsFromOneFreshSceneToTheNext) {
  EXPECT_EQ(run.summary().city.longest_gap, 100ms);
  for (int step = 20; step < 23; ++step) run.delivery(step, 0).latency.reset();
  run.delivery(23, 0).latency = 50ms;
  EXPECT_EQ(run.summary().city.longest_gap, 430ms);
  const Summary summary = run.summary();
  EXPECT_EQ(summary.seconds.front().second.longest_gap, 100ms);
  EXPECT_EQ(summary.seconds.at(2).second.longest_gap, 430ms);
}

TEST_F(Scores, ASlowSendersLostAnswerIsAGapButNotOneAt10Hz) {
  DeliveryRecord slow = run.delivery(0, 0);
  slow.vehicle = VehicleId{987654};
  for (int second = 0; second < 3; ++second, slow.time += 1s) {
    slow.latency = second == 1 ? std::nullopt : std::optional<Duration>(20ms);
    run.deliveries.push_back(slow);
  }
  EXPECT_EQ(run.summary().city.longest_gap, 1100ms);
  EXPECT_EQ(run.summary().city.gap_at_10_hz, 100ms);
}

TEST_F(Scores, AVehiclesOwnSilenceIsNoGap) {
  run.deliveries.erase(run.deliveries.begin() + 80, run.deliveries.begin() + 160);
  EXPECT_EQ(run.summary().city.longest_gap, 100ms);
}

TEST_F(Scores, FusedPositionsAreComparedWithSingleReports) {
  const Accuracy accuracy = run.summary().accuracy;
  EXPECT_NEAR(accuracy.fused.root_mean_square(), 0.25, 0.01);
  EXPECT_NEAR(accuracy.single.root_mean_square(), 0.5, 0.01);
}

TEST_F(Scores, AGhostBesideARealObjectIsSurplusAndNoErrorOfPosition) {
  const std::uint64_t surplus = run.summary().accuracy.surplus.hits;
  for (SceneRecord& record : run.scenes)
    record.scene.objects.push_back({.id = ObjectId{99}, .position = CleanRun::kTruck + Vec2{2, 0}});
  const Accuracy accuracy = run.summary().accuracy;
  EXPECT_NEAR(accuracy.fused.root_mean_square(), 0.25, 0.01);
  EXPECT_EQ(accuracy.surplus.hits, surplus + CleanRun::kSteps);
}

TEST_F(Scores, ARealObjectShownOnlyAsRefutedCounts) {
  run.scenes[20].scene.objects[0].status = Status::kRefuted;
  EXPECT_EQ(run.summary().accuracy.real_refuted.hits, 1);
}

TEST_F(Scores, EachChangeOfIdCounts) {
  run.scenes[20].scene.objects[0].id = ObjectId{9};
  const Share kept = run.summary().accuracy.id_kept;
  EXPECT_EQ(kept.total - kept.hits, 2);
}

TEST_F(Scores, AWellCoveredObjectLeftUnverifiedCounts) {
  run.scenes[20].scene.objects[0].status = Status::kUnverified;
  const Share verified = run.summary().accuracy.covered_verified;
  EXPECT_GT(verified.hits, 40);
  EXPECT_EQ(verified.total - verified.hits, 1);
}

TEST(Statistics, TheIntervalOfAShareIsWilsons) {
  const Interval interval = Share{1, 100}.interval();
  EXPECT_NEAR(interval.low, 0.0018, 1e-4);
  EXPECT_NEAR(interval.high, 0.0545, 1e-4);
}

TEST(Statistics, AQuantileOfLatencyIsNeverLowAndAtMostABucketHigh) {
  Latencies<32> latencies;
  for (int ms = 1; ms <= 100; ++ms) latencies.add(ms * 1ms);
  EXPECT_GE(latencies.quantile_ms(0.9), 90);
  EXPECT_LE(latencies.quantile_ms(0.9), 92);
}

}  // namespace
}  // namespace harborline::check
