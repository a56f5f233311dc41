#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "base/error.h"
#include "check/sorted_log.h"
#include "check/verdict.h"
#include "tests/check/clean_run.h"

namespace harborline::check {
namespace {

using testing::ElementsAre;

// One shard has the truth and the first half of the feed, and the other the rest. They split the vehicles.
Summary merged_halves(CleanRun run) {
  run.reports.clear();
  CleanRun other = run;
  other.truth.clear();
  const auto late = [](const SceneRecord& record) { return record.scene.time > CleanRun::time_at(45); };
  const auto of_a = [](const DeliveryRecord& delivery) { return delivery.vehicle == vehicle_id("a"); };
  std::erase_if(run.scenes, late);
  std::erase_if(run.deliveries, of_a);
  std::erase_if(other.scenes, std::not_fn(late));
  std::erase_if(other.deliveries, std::not_fn(of_a));
  other.flags.clear();
  Summary merged = other.summary();
  merged.merge(run.summary());
  return merged;
}

TEST(Shards, TogetherGiveTheWholeRunsFigures) {
  const CleanRun run;
  const Json whole = verdict_json(run.summary());
  const Json merged = verdict_json(merged_halves(run));
  for (const char* part : {"passed", "latency", "seconds", "scenes"})
    EXPECT_EQ(merged[part], whole[part]) << part;
  EXPECT_EQ(merged["detection"]["lies"]["hider"]["times_s"], whole["detection"]["lies"]["hider"]["times_s"]);
  EXPECT_EQ(merged["detection"]["honest_hours"], whole["detection"]["honest_hours"]);
}

TEST(Shards, AFlagLostBetweenThemIsABreach) {
  CleanRun run;
  for (int step = 45; step < CleanRun::kSteps; ++step)
    run.stamp(step, CleanRun::kLiar) = Stamp{100, 0.875F, 0};
  EXPECT_THAT(names_of_breaches(merged_halves(run)), ElementsAre("flags_fell", "old_weight"));
}

TEST(Shards, ScenesThatDifferBetweenThemAreABreach) {
  CleanRun run;
  run.delivery(20, 0).digest = 999;
  EXPECT_THAT(names_of_breaches(merged_halves(run)), ElementsAre("one_number_two_scenes"));
}

TEST(Shards, StampsThatDifferBetweenThemAreABreach) {
  CleanRun run;
  run.stamp(45, 0) = Stamp{45, 0.95F, 0};
  EXPECT_THAT(names_of_breaches(merged_halves(run)), ElementsAre("one_version_two_stamps"));
}

TEST(Shards, ASummarySurvivesItsFileAndADamagedOneIsRefused) {
  const std::string path = testing::TempDir() + std::to_string(getpid()) + ".summary";
  const Summary summary = CleanRun().summary();
  write_summary(path, summary);
  EXPECT_EQ(verdict_json(read_summary(path)), verdict_json(summary));
  std::fstream(path).seekp(20).put('x');
  EXPECT_THROW(read_summary(path), Error);
  std::filesystem::remove(path);
}

TEST(SortedLog, PutsMoreRecordsThanItsMemoryHoldsInOrder) {
  const std::vector<Record> ordered = CleanRun().log();
  std::vector<Record> shuffled = ordered;
  std::ranges::shuffle(shuffled, std::mt19937(1));
  SortedLog log(4096);
  for (const Record& record : shuffled) log.add(record);
  for (const Record& expected : ordered) EXPECT_EQ(time_of(log.next().value_or(Record{})), time_of(expected));
  EXPECT_FALSE(log.next());
}

TEST(SortedLog, KeepsAScenesCausesItsGroundAndWhatIsBorneOut) {
  SceneRecord record;
  record.vehicles = {{.withheld = Cause::kProbation}, {.stamp = Stamp{}}, {.withheld = Cause::kBlinded}};
  record.scene.objects = {{}, {.borne_out = {.size = true}}};
  record.scene.ground.emplace().set(3, 4, 2);
  SortedLog log;
  log.add(record);
  const auto kept = std::get<SceneRecord>(log.next().value_or(Record{}));
  EXPECT_EQ(withheld_in(kept.vehicles), withheld_in(record.vehicles));
  EXPECT_EQ(kept.scene.ground, record.scene.ground);
  EXPECT_EQ(kept.scene.objects.at(1).borne_out, record.scene.objects.at(1).borne_out);
}

}  // namespace
}  // namespace harborline::check
