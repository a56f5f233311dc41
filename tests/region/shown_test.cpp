// Every object of an accepted report is in a scene, whatever follows the report.
#include <gtest/gtest.h>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

class ShownTest : public testing::Test, protected Street {
 protected:
  ShownTest() { gather(-250, 500ms); }

  Report report_of(Vec2 standpoint, Vec2 place, Vec2 velocity = {}) const {
    Report report = report_at(standpoint);
    report.objects = {{.kind = ObjectClass::kCar, .offset = place - standpoint, .velocity = velocity}};
    return report;
  }
  // Whether the west's next scenes have an object within 4 m of where one was at that time.
  bool west_shows(Vec2 place, WallTime measured) {
    sites[0].scenes.clear();
    wait(150ms);
    return std::ranges::any_of(sites[0].scenes, [&](const SceneRecord& record) {
      const auto since_s = static_cast<float>(seconds(record.scene.time - measured));
      return std::ranges::any_of(record.scene.objects, [&](const SceneObject& object) {
        return norm(object.position - object.velocity * since_s - place) < 4;
      });
    });
  }
};

TEST_F(ShownTest, AnObjectShowsThoughItsVehiclesNextReportOvertakesItAtAHandoff) {
  const Vec2 object{-30, 5};
  Report late = report_of({12, 0}, object);
  late.measured -= 100ms;
  send(1, "x", late);
  send(0, "x", report_at({-12, 0}));
  EXPECT_TRUE(west_shows(object, late.measured));
}

TEST_F(ShownTest, APhantomThatFirstShowedForAnOvertakenReportIsStillRefuted) {
  const Vec2 phantom{-40, 14};
  gather(-40, 1s);
  Report late = report_of({12, 0}, phantom);
  late.measured -= 100ms;
  send(1, "x", late);
  send(0, "x", report_at({-12, 0}));
  wait(100ms);
  for (int report = 0; report < 15; ++report) {
    // It sees its nearest deniers, so there is no wall between them.
    Report lie = report_of({-12, 0}, phantom);
    for (const float north : {-6.0F, 6.0F})
      lie.objects.push_back(report_of({-12, 0}, {-25, north}).objects[0]);
    send(0, "x", lie);
    gather(-40, 100ms);
  }
  EXPECT_TRUE(std::ranges::any_of(sites[0].scenes.back().scene.objects, [&](const SceneObject& object) {
    return norm(object.position - phantom) < 1 && object.status == Status::kRefuted;
  }));
}

TEST_F(ShownTest, ANewLeaderShowsAReportFromAClockThatHasJustBeenSetRight) {
  const Vec2 standpoint{-100, 0};
  const Vec2 object{-80, 5};
  for (int report = 0; report < 3; ++report) {
    Report ahead = report_at(standpoint);
    ahead.measured += 500ms;
    send(0, "x", ahead);
    wait(120ms);
  }
  fail_over(0);
  const Report right = report_of(standpoint, object);
  send(0, "x", right);
  EXPECT_TRUE(west_shows(object, right.measured));
}

TEST_F(ShownTest, AnObjectShowsThoughTheNextReportGivesItsTrackToAnother) {
  const Vec2 standpoint{-100, 0};
  const Vec2 object{-80, 5};
  Report late = report_of(standpoint, object, {25, 0});
  late.measured -= 100ms;
  send(0, "x", late);
  send(0, "x", report_of(standpoint, object + Vec2{4.4F, 0}));
  EXPECT_TRUE(west_shows(object, late.measured));
}

TEST_F(ShownTest, ANeighbourShowsAnObjectWhereItWasReportedThoughAlignmentAndItsOwnTrackPutItElsewhere) {
  // The east finds that "x" misjudges its heading. Only the west hears the three who are near the truck.
  const Vec2 standpoint{60, 0};
  const Vec2 truck{-110, 0};
  const auto report_all = [&](Vec2 from, std::span<const Vec2> places, float out_by_rad = 0) {
    Report report = report_at(from);
    for (const Vec2 place : places) {
      const Vec2 offset = place - from;
      report.objects.push_back({.kind = ObjectClass::kTruck,
                                .offset = offset + Vec2{offset.y, -offset.x} * out_by_rad,
                                .velocity = Vec2{}});
    }
    return report;
  };
  constexpr float kOutByRad = 0.02F;
  std::vector<Vec2> parked{{10, 15}, {20, -15}, {60, 40}, {100, -15}, {110, 15}};
  for (int round = 0; round < 40; ++round) {
    for (const auto& [name, place] : {std::pair{"e1", Vec2{45, 8}}, {"e2", {75, 8}}, {"e3", {60, -8}}})
      send(1, name, report_all(place, parked));
    for (const auto& [name, place] : {std::pair{"w1", Vec2{-125, 8}}, {"w2", {-125, -8}}, {"w3", {-135, 0}}})
      send(0, name, report_all(place, std::array{truck - Vec2{0, 1.2F}}));
    if (round >= 10) send(1, "x", report_all(standpoint, parked, kOutByRad));
    wait(100ms);
  }
  parked.push_back(truck);
  const Report report = report_all(standpoint, parked, kOutByRad);
  send(1, "x", report);
  EXPECT_TRUE(west_shows(standpoint + report.objects.back().offset, now.wall));
}

}  // namespace
}  // namespace harborline::region
