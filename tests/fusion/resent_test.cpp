#include <gtest/gtest.h>

#include "base/contains.h"
#include "junction.h"

namespace harborline::fusion {
namespace {

TEST(ThinnedList, AReportThatComesAgainWithAnEarlierAgeEndsNoStandingSighting) {
  Junction junction;
  const Identity sender{.vehicle = VehicleId{7}, .group = GroupId{7}, .thinned = true};
  Report report{.position = junction.city.plane().to_lat_lon({})};
  report.objects.push_back({.kind = ObjectClass::kCar, .offset = {20, 0}, .velocity = Vec2{}});
  judge::Dossier dossier;
  for (int round = 0; round < 10; ++round, junction.now += 100ms, report.objects.clear()) {
    report.measured = from_unix_seconds(1'800'000'000) + round * 100ms;
    if (round == 1) junction.engine->fuse_unjudged({sender, report, {}, junction.now}, junction.now);
    const Instant measured = junction.now - (round == 1 ? 1ms : 0ms);
    junction.engine->judge({sender, report, {}, measured}, dossier.stamp(), dossier, junction.now);
    junction.engine->end_round(junction.now);
    EXPECT_TRUE(junction.object_at({20, 0})) << round;
  }
}

// The truck has swerved since anyone saw it, and a backlog brings a report of half a second ago.
TEST(ALateReport, BringsALostTrackBackOnlyOnTheCourseThatItGives) {
  Junction junction;
  junction.things.front().velocity = {11, 0};
  junction.run(1s);
  for (auto& [name, driver] : junction.drivers) driver.in_touch = false;
  junction.run(1200ms);
  const Vec2 velocity{9, -6};
  const Vec2 place = junction.things.front().place - Vec2{5.5F, 2.5F};
  const Driver& driver = junction.drivers.at("a");
  Report report{.position = junction.city.plane().to_lat_lon(driver.place)};
  report.objects = {{.kind = ObjectClass::kTruck, .offset = place - driver.place, .velocity = velocity}};
  junction.engine->show({driver.identity, report, driver.place, junction.now - 500ms}, junction.now);
  const std::vector<SceneObject> objects = junction.objects_near(place + velocity * 0.5F, 10);
  EXPECT_TRUE(contains(objects, ObjectClass::kTruck, &SceneObject::kind));
  for (const SceneObject& object : objects) {
    if (object.kind != ObjectClass::kTruck) continue;
    EXPECT_LT(norm(object.position - place - velocity * 0.5F), 1);
  }
}

}  // namespace
}  // namespace harborline::fusion
