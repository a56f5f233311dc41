#include <gtest/gtest.h>

#include "junction.h"

namespace harborline::fusion {
namespace {

TEST(ThinnedList, AReportThatComesAgainWithAnEarlierAgeEndsNoStandingSighting) {
  Junction junction;
  const Identity sender{.vehicle = VehicleId{7}, .group = GroupId{7}, .thinned = true};
  Report report{.position = junction.city.plane().to_lat_lon({})};
  report.objects.push_back({.kind = ObjectClass::kCar, .offset = {20, 0}, .velocity = Vec2{}});
  trust::Dossier dossier;
  for (int round = 0; round < 10; ++round, junction.now += 100ms, report.objects.clear()) {
    report.measured = from_unix_seconds(1'800'000'000) + round * 100ms;
    if (round == 1) junction.engine->fuse_unjudged({sender, report, {}, junction.now}, junction.now);
    const Instant measured = junction.now - (round == 1 ? 1ms : 0ms);
    junction.engine->judge({sender, report, {}, measured}, dossier.stamp(), dossier, junction.now);
    junction.engine->end_round(junction.now);
    EXPECT_TRUE(junction.object_at({20, 0})) << round;
  }
}

}  // namespace
}  // namespace harborline::fusion
