#include <map>

#include "tests/sim/playback.h"

namespace harborline::sim {
namespace {

Scenario mixed_fleet(double duration_s, std::vector<WeatherSpec> weather = {}) {
  Scenario scenario = load_scenario(shipped("mixed-fleet.toml"), {"radio = {loss_share = 0, delay_s = 0}"});
  scenario.duration_s = duration_s;
  scenario.weather = std::move(weather);
  return scenario;
}

std::map<std::string, float> farthest_by_make(const Step& step) {
  std::map<std::string, float> farthest_m;
  for (const RecordedReport& recorded : step.reports) {
    for (const Detection& object : recorded.report.objects)
      farthest_m[recorded.make] = std::max(farthest_m[recorded.make], norm(object.offset));
  }
  return farthest_m;
}

TEST(Weather, FogComesAndGoesAndSparesRadarsAndHalfOfTheOthersOwnToIt) {
  const std::vector<Step> steps = play(mixed_fleet(
      5, {{.kind = WeatherKind::kFog, .start_s = 1, .duration_s = 3, .onset_s = 0.5F, .reach_m = 20}}));
  EXPECT_GT(farthest_by_make(steps[5])["lidar"], 60);
  EXPECT_LT(farthest_by_make(steps[25])["lidar"], 45);
  EXPECT_GT(farthest_by_make(steps[25])["radar"], 60);
  EXPECT_GT(farthest_by_make(steps[48])["lidar"], 60);
  double lidars = 0;
  double lowered = 0;
  for (const RecordedReport& recorded : steps[25].reports) {
    lidars += recorded.make == "lidar" ? 1 : 0;
    lowered += recorded.make == "lidar" && recorded.report.range_m < 25 ? 1 : 0;
  }
  EXPECT_NEAR(lowered / lidars, 0.5, 0.2);
}

TEST(Weather, NobodyIsAWitnessOfWhatFogHides) {
  const auto clear_views = [](std::vector<WeatherSpec> weather) {
    Scenario scenario = village(1);
    scenario.weather = std::move(weather);
    const std::vector<Step> steps = play(scenario);
    std::uint32_t views = 0;
    for (const TrueObject& object : steps.back().truth.objects.value()) views += object.seen_clearly_by;
    return views;
  };
  EXPECT_LT(3 * clear_views({{.kind = WeatherKind::kFog, .onset_s = 0.1F, .reach_m = 12}}), clear_views({}));
}

TEST(Weather, AMixedFleetHasItsSharesOfThinnedAndSlowSendersAndItsRadarsGiveNoBoxes) {
  std::map<std::string, int> reports;
  std::map<std::string, bool> thinned;
  for (const Step& step : play(mixed_fleet(2))) {
    for (const RecordedReport& recorded : step.reports) {
      ++reports[recorded.vehicle];
      thinned[recorded.vehicle] = recorded.thinned;
      for (const Detection& object : recorded.report.objects)
        ASSERT_EQ(object.size.length == 0, recorded.make == "radar");
    }
  }
  ASSERT_EQ(reports.size(), 137);
  EXPECT_NEAR(std::ranges::count_if(thinned, [](const auto& entry) { return entry.second; }), 55, 15);
  EXPECT_NEAR(std::ranges::count_if(reports, [](const auto& entry) { return entry.second <= 10; }), 34, 13);
}

}  // namespace
}  // namespace harborline::sim
