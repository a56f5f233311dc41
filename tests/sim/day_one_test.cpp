// Senders with no sensors, placed sensors, and liars that don't wait.
#include <gmock/gmock.h>

#include "tests/base/error_of.h"
#include "tests/sim/playback.h"

namespace harborline::sim {
namespace {

std::map<std::string, std::vector<RecordedReport>> by_sender(const std::vector<Step>& steps) {
  std::map<std::string, std::vector<RecordedReport>> reports;
  for (const Step& step : steps) {
    for (const RecordedReport& recorded : step.reports) reports[recorded.vehicle].push_back(recorded);
  }
  return reports;
}

TEST(Announcers, SendOnlyThemselvesAtOneToTenHertzAndLeaveTheRestAsItWas) {
  Scenario scenario = village(10);
  const auto before = by_sender(play(scenario));
  scenario.announcers = {.vehicle_share = 1, .people_share = 0.5F};
  std::map<ObjectClass, int> kinds;
  std::size_t most = 0;
  for (const auto& [name, reports] : by_sender(play(scenario))) {
    const Report& last = reports.back().report;
    if (before.contains(name)) {
      EXPECT_EQ(last.position, before.at(name).back().report.position);
      continue;
    }
    ++kinds[last.kind];
    most = std::max(most, reports.size());
    EXPECT_GE(reports.size(), 9);
    EXPECT_TRUE(last.range_m == 0 && last.objects.empty() && !fault_in(last));
  }
  EXPECT_GT(most, 25);
  EXPECT_GT(kinds[ObjectClass::kPedestrian], 20);
  EXPECT_EQ(kinds[ObjectClass::kCar] + kinds[ObjectClass::kTruck] + kinds[ObjectClass::kBus] +
                kinds[ObjectClass::kMotorcycle],
            scenario.traffic.unconnected);
}

TEST(Announcers, ShardsShareThemOut) {
  Scenario scenario = village(2);
  scenario.announcers.people_share = 1;
  EXPECT_EQ(by_sender(play(scenario, {.shard = {0, 2}})).size() +
                by_sender(play(scenario, {.shard = {1, 2}})).size(),
            by_sender(play(scenario)).size());
}

TEST(Announcers, AGhostIsALiarAtAPlaceWhereNothingIs) {
  Scenario scenario = village(10);
  scenario.announcers = {.vehicle_error_m = 0, .ghosts = 1};
  const std::vector<Step> steps = play(scenario);
  const auto first = std::ranges::find_if(steps, [](const Step& step) { return !step.truth.lies.empty(); });
  ASSERT_NE(first, steps.end());
  const Lie& lie = first->truth.lies.front();
  EXPECT_EQ(lie.script, "ghost-car");
  const Report said = by_sender(steps).at("v800000").front().report;
  EXPECT_LT(norm(city_of(scenario).plane().to_plane(said.position) - lie.place), 0.1);
  EXPECT_EQ(said.kind, ObjectClass::kCar);
  EXPECT_EQ(lie.liar, vehicle_id("v800000"));
}

TEST(Roadside, StandsAtItsSiteAndOnEachJunctionsCorners) {
  const auto file =
      write_file("sites.toml",
                 "duration_s = 1\n[traffic]\nconnected = 0\n[roadside]\n"
                 "at_each_junction = 2\nsites = [{lat = 53.5401, lon = 9.9812, height_m = 9}]\n");
  const auto reports = by_sender(play(load_scenario(file)));
  ASSERT_EQ(reports.size(), 3);
  const RecordedReport& sited = reports.rbegin()->second.front();
  EXPECT_EQ(sited.station, Station::kRoadside);
  EXPECT_NEAR(sited.report.position.lon, 9.9812, 1e-6);
  EXPECT_EQ(sited.report.size.height, 9);
  EXPECT_THAT(error_of([&] { load_scenario(file, {"roadside.sites = [{lat = 53}]"}); }),
              testing::HasSubstr("lon"));
}

TEST(Liars, OneThatDoesNotWaitLiesWithNobodyToSeeIt) {
  Scenario scenario = village(10);
  scenario.traffic.connected = 1;
  for (const bool waits : {true, false}) {
    scenario.liars = {{.lie = LieKind::kPhantom, .target = ObjectClass::kPedestrian, .waits = waits}};
    EXPECT_EQ(play(scenario).back().truth.lies.empty(), waits);
  }
}

}  // namespace
}  // namespace harborline::sim
