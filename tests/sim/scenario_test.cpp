#include <gmock/gmock.h>

#include "tests/base/error_of.h"
#include "tests/sim/playback.h"

namespace harborline::sim {
namespace {

using testing::HasSubstr;

std::string refusal_of(std::string_view text) {
  return error_of([&] { load_scenario(write_file("bad.toml", text)); });
}

TEST(Scenario, EveryShippedOneLoads) {
  int count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(shipped(""))) {
    if (!entry.is_regular_file() || entry.path().filename() == "sumo.toml") continue;
    EXPECT_NO_THROW(load_scenario(entry.path())) << entry.path();
    ++count;
  }
  EXPECT_GT(count, 40);
}

TEST(Scenario, InThePilotWithShortRegionsAVehicleCrossesABoundaryAboutEvery20Seconds) {
  World world(load_scenario(shipped("harborline-20s.toml"), {"duration_s = 60", "liars = []"}),
              {.shard = {0, 29}, .true_objects = false});
  const City& city = world.city();
  std::map<std::string, RegionId> regions;
  double driven_s = 0;
  int crossings = 0;
  for (Step step; world.advance(step);) {
    for (const RecordedReport& recorded : step.reports) {
      RegionId& region = regions.try_emplace(recorded.vehicle, kNoRegion).first->second;
      const auto segment = city.serving_segment(city.plane().to_plane(recorded.report.position), region);
      const RegionId last = std::exchange(region, city.segment(segment.value()).region);
      crossings += last != kNoRegion && last != region ? 1 : 0;
      driven_s += 0.1;
    }
  }
  EXPECT_NEAR(driven_s / crossings, 20, 2) << city.region_count() << " regions";
}

TEST(Scenario, IsReadOnTopOfItsBaseAndUnderItsOverrides) {
  write_file("base.toml", "[city]\nrows = 3\ncolumns = 3\nlanes = 3\n[[liars]]\nlie = 'phantom'\n");
  const auto file = write_file("child.toml", "base = 'base.toml'\n[city]\nrows = 2\ncolumns = 2\n");
  const Scenario scenario = load_scenario(file, {"city.columns = 1"});
  EXPECT_EQ(scenario.grid.lanes, 3);
  EXPECT_EQ(scenario.grid.rows, 2);
  EXPECT_EQ(scenario.grid.columns, 1);
  ASSERT_EQ(scenario.liars.size(), 1);
  EXPECT_EQ(scenario.liars[0].name, "phantom-pedestrian");
  EXPECT_TRUE(load_scenario(file, {"liars = []"}).liars.empty());
}

TEST(Scenario, ReadsAFileAsWindowsSavesItInAnyLetterCase) {
  const Scenario scenario = load_scenario(
      write_file("windows.toml", "\xEF\xBB\xBFSeed = 7\r\n\r\n[[Liars]]\r\nLie = \"Moved\"\r\n"));
  EXPECT_EQ(scenario.seed, 7);
  ASSERT_EQ(scenario.liars.size(), 1);
  EXPECT_EQ(scenario.liars[0].lie, LieKind::kMoved);
}

TEST(Scenario, RefusalsNameTheFileLineAndCause) {
  EXPECT_THAT(refusal_of("\n[traffic]\nconected = 5\n"), HasSubstr("bad.toml:3: unknown key \"conected\""));
  EXPECT_THAT(refusal_of("[traffic]\nconnected = 2.5\n"), HasSubstr("bad.toml:2: connected must be a whole"));
  EXPECT_THAT(refusal_of("duration_s = nan\n"), HasSubstr("bad.toml:1: duration_s must be a number"));
  EXPECT_THAT(refusal_of("[[liars]]\nlie = 'fib'\n"), HasSubstr("bad.toml:2: lie must be one of hidden,"));
  EXPECT_THAT(refusal_of(""), HasSubstr("bad.toml: the scenario is empty"));
  EXPECT_THAT(refusal_of("seed = 1\nSEED = 2\n"), HasSubstr("seed is given twice"));
  EXPECT_THAT(refusal_of("seed = 1\n[city\n"), HasSubstr("bad.toml:2:"));
  EXPECT_THAT(refusal_of("base = 'bad.toml'\n"), HasSubstr("leads back to this file"));
  EXPECT_THAT(refusal_of("[hot_spot]\nconnected = 500\n"), HasSubstr("more vehicles than the traffic"));
}

}  // namespace
}  // namespace harborline::sim
