#include <gmock/gmock.h>

#include "sim/thinner.h"
#include "tests/sim/playback.h"

namespace harborline::sim {
namespace {

std::vector<RecordedReport> reports_of(const Scenario& scenario) {
  std::vector<RecordedReport> reports;
  for (const Step& step : play(scenario)) std::ranges::copy(step.reports, std::back_inserter(reports));
  return reports;
}

// The tenths of a second in which a thinner lists the object.
std::vector<int> listings(ObjectClass kind, const auto& velocity_at) {
  Thinner thinner;
  std::vector<int> listed;
  Vec2 place{10, 0};
  for (int step = 0; step <= 12; ++step) {
    Report report{.measured = WallTime{} + step * kTruthStep,
                  .objects = {{7, kind, place, velocity_at(step)}}};
    thinner.thin({}, report);
    if (!report.objects.empty()) listed.push_back(step);
    place += velocity_at(step) * 0.1F;
  }
  return listed;
}

TEST(Thinner, ListsAnObjectOnlyWhenTheRulesDemand) {
  using testing::ElementsAre;
  const auto still = [](int) { return Vec2{}; };
  EXPECT_THAT(listings(ObjectClass::kCar, still), ElementsAre(0, 10));
  EXPECT_THAT(listings(ObjectClass::kPedestrian, still), ElementsAre(0, 5, 10));
  EXPECT_THAT(listings(ObjectClass::kCar, [](int) { return Vec2{12, 0}; }), ElementsAre(0, 4, 8, 12));
  EXPECT_THAT(listings(ObjectClass::kCar,
                       [](int step) {
                         return Vec2{step < 3 ? 2.0F : 2.6F, 0};
                       }),
              ElementsAre(0, 3));
  EXPECT_THAT(listings(ObjectClass::kCar, [](int step) { return direction_of(step < 6 ? 0 : 5) * 2; }),
              ElementsAre(0, 6));
}

TEST(Makes, EachVehicleKeepsOneAndSendsAsItSays) {
  Scenario scenario = village(3);
  scenario.sensors.make = "first";
  scenario.makes = {{.make = "slow", .share = 0.3F, .rate_hz = 2},
                    {.make = "thin", .share = 0.3F, .thinned = true}};
  std::map<std::string, std::map<std::string, int>> sent;  // By make and vehicle.
  std::map<std::string, double> objects;
  std::map<std::string, double> reports;
  for (const RecordedReport& recorded : reports_of(scenario)) {
    ++sent[recorded.make][recorded.vehicle];
    objects[recorded.make] += static_cast<double>(recorded.report.objects.size());
    ++reports[recorded.make];
    EXPECT_EQ(recorded.thinned, recorded.make == "thin");
  }
  ASSERT_EQ(sent.size(), 3);
  EXPECT_EQ(sent["first"].size() + sent["slow"].size() + sent["thin"].size(), scenario.traffic.connected);
  for (const auto& [vehicle, count] : sent["slow"]) EXPECT_NEAR(count, 6, 1) << vehicle;
  EXPECT_LT(objects["thin"] / reports["thin"], 0.7 * objects["first"] / reports["first"]);
}

TEST(Roadside, SensorsStandStillSeeAndAreNoObjects) {
  Scenario scenario = village(1);
  const std::size_t objects = play(scenario).back().truth.objects->size();
  scenario.roadside.count = 3;
  EXPECT_EQ(play(scenario).back().truth.objects->size(), objects);
  std::map<std::string, LatLon> places;
  std::size_t listed = 0;
  for (const RecordedReport& sent : reports_of(scenario)) {
    if (sent.station != Station::kRoadside) continue;
    const Report& report = sent.report;
    EXPECT_EQ(places.try_emplace(sent.vehicle, report.position).first->second, report.position);
    EXPECT_EQ(report.size.height, 6);
    listed += report.objects.size();
  }
  EXPECT_EQ(places.size(), 3);
  EXPECT_GT(listed, 100);
}

TEST(Liars, AFalseVelocityChangesNothingElse) {
  Scenario scenario = village(10);
  scenario.liars = {
      {.name = "fast", .count = 5, .lie = LieKind::kVelocity, .target = ObjectClass::kCar, .start_s = 0}};
  const std::vector<RecordedReport> lying = reports_of(scenario);
  scenario.liars[0].speed_mps = 0;
  const std::vector<RecordedReport> truthful = reports_of(scenario);
  ASSERT_EQ(lying.size(), truthful.size());
  int false_velocities = 0;
  for (std::size_t index = 0; index < lying.size(); ++index) {
    const std::vector<Detection>& objects = lying[index].report.objects;
    for (std::size_t object = 0; object < objects.size(); ++object) {
      const Detection& truth = truthful[index].report.objects.at(object);
      EXPECT_EQ(objects[object].offset, truth.offset);
      const float off_mps = norm(*objects[object].velocity - *truth.velocity);
      if (off_mps == 0) continue;
      EXPECT_NEAR(off_mps, 8, 0.01);
      ++false_velocities;
    }
  }
  EXPECT_GT(false_velocities, 30);
}

TEST(Liars, OneThatRepeatsItselfLiesBrieflyAndThenWaits) {
  Scenario scenario = village(40);
  scenario.traffic.connected = 60;
  scenario.liars = {{.lie = LieKind::kPhantom,
                     .target = ObjectClass::kPedestrian,
                     .start_s = 0,
                     .duration_s = 2,
                     .every_s = 10}};
  std::vector<int> starts;
  int last = -2;
  int index = 0;
  for (const Step& step : play(scenario)) {
    if (!step.truth.lies.empty()) {
      if (std::exchange(last, index) != index - 1) starts.push_back(index);
      EXPECT_LT(index - starts.back(), 20);
    }
    ++index;
  }
  ASSERT_GE(starts.size(), 2);
  for (std::size_t lie = 1; lie < starts.size(); ++lie) EXPECT_GE(starts[lie] - starts[lie - 1], 100);
}

}  // namespace
}  // namespace harborline::sim
