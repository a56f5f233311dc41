#include "raycast/world.h"

#include <gtest/gtest.h>

#include <set>

namespace harborline::raycast {
namespace {

struct Mean {
  double sum = 0;
  double count = 0;

  void add(double value) {
    sum += value;
    ++count;
  }
  double value() const { return sum / count; }
};

std::vector<double> digest(const Plan& plan) {
  World world(plan);
  TruthFrame truth;
  std::vector<RecordedReport> reports;
  std::vector<double> values;
  while (world.advance(truth, reports)) {
    for (const RecordedReport& line : reports) {
      values.push_back(unix_seconds(line.arrives));
      for (const Detection& object : line.report.objects) values.push_back(object.offset.x);
    }
  }
  return values;
}

TEST(RaycastWorld, TheSameSeedsGiveTheSameReports) {
  const Plan plan{.seed = 1, .make_seed = 2, .duration_s = 1};
  EXPECT_EQ(digest(plan), digest(plan));
  EXPECT_NE(digest(plan), digest({.seed = 1, .make_seed = 3, .duration_s = 1}));
}

TEST(RaycastWorld, ReportsAreWellFormedAndInOrderOfArrivalWhileLiesAreTold) {
  World world({3, 4, true, 10, {kScriptNames.begin(), kScriptNames.end()}, 0.3F});
  TruthFrame truth;
  std::vector<RecordedReport> reports;
  WallTime latest;
  std::set<LieKind> told;
  while (world.advance(truth, reports)) {
    for (const Lie& lie : truth.lies) told.insert(lie.kind);
    for (const RecordedReport& line : reports) {
      ASSERT_EQ(fault_in(line.report), std::nullopt);
      ASSERT_GE(line.arrives, latest);
      latest = line.arrives;
    }
  }
  EXPECT_EQ(told.size(), 5);
}

TEST(RaycastWorld, ProductionSensorsErrAsTheGradeIsDefined) {
  World world({.seed = 5, .make_seed = 6, .duration_s = 15});
  TruthFrame truth;
  std::vector<RecordedReport> reports;
  Mean vehicle_misses;
  Mean people_misses;
  Mean error_m;
  for (int frame = 0; world.advance(truth, reports); ++frame) {
    if (frame < 10) continue;  // Trackers are still confirming.
    for (const TrueObject& object : truth.objects.value_or(std::vector<TrueObject>{})) {
      for (const Sensor& sensor : world.sensors()) {
        const Track& track = sensor.track(object.id);
        if (!track.clear) continue;
        (is_person(object.kind) ? people_misses : vehicle_misses).add(track.listed() ? 0 : 1);
        if (track.listed())
          error_m.add(norm(track.place - object.position - object.velocity * sensor.phase_s()));
      }
    }
  }
  EXPECT_NEAR(vehicle_misses.value(), 0.017, 0.008);
  EXPECT_NEAR(people_misses.value(), 0.042, 0.014);
  EXPECT_NEAR(error_m.value(), 0.36, 0.06);
}

}  // namespace
}  // namespace harborline::raycast
