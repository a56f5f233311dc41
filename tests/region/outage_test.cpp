// What a track keeps across an outage in which nobody saw it.
#include <gtest/gtest.h>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{-250, 0};

// Four cars stand round a truck, which leaves during the outage.
class Vanished : public testing::Test {
 protected:
  void start() {
    street.sites[0].time_is_sure = true;
    street.gather(kPlace.x, 4s);
    before = truck();
  }
  void go_down_for(Duration span) {
    street.now = {street.now.mono + span, street.now.wall + span};
    street.sites[0].time_is_sure = false;
    street.fail_over(0);
  }
  void report(Duration span, bool inventing) {
    const std::array<std::pair<std::string_view, Vec2>, 4> cars{
        {{"liar", {-15, -6}}, {"a", {15, -6}}, {"b", {-15, 6}}, {"c", {15, 6}}}};
    for (const Instant end = street.now.mono + span; street.now.mono < end;) {
      for (const auto& [name, offset] : cars) {
        Report report = street.report_at(kPlace + offset);
        const auto list = [&, own = offset](ObjectClass kind, Vec2 place) {
          report.objects.push_back(
              {.kind = kind, .offset = place - own, .velocity = Vec2{}, .heading_deg = 90});
        };
        for (const auto& [other, place] : cars) {
          if (other != name) list(ObjectClass::kCar, place);
        }
        if (inventing && name == "liar") list(ObjectClass::kTruck, {});
        street.send(0, name, report);
        street.wait(25ms);
      }
    }
  }
  SceneObject truck() const {
    const auto& objects = street.sites[0].answers.back().second.objects;
    const auto found = std::ranges::find(objects, ObjectClass::kTruck, &SceneObject::kind);
    return found != objects.end() ? *found : SceneObject{};
  }

  Street street;
  SceneObject before;
};

TEST_F(Vanished, AfterALongOutageAPhantomInheritsNeitherItsIdNorItsBelief) {
  start();
  ASSERT_GT(before.existence, 0.9F);
  go_down_for(6s);
  report(100ms, true);
  EXPECT_EQ(truck().kind, ObjectClass::kTruck);
  EXPECT_NE(truck().id, before.id);
  EXPECT_LT(truck().existence, 0.6F);
}

TEST_F(Vanished, NeitherTheNodesClockNorOneVehiclesMakesAShortOutageLong) {
  for (const bool node_is_wrong : {true, false}) {
    start();
    street.sites[0].clock_error = node_is_wrong ? 1h : 0h;
    go_down_for(300ms);
    Report first = street.report_at({-400, 0});
    first.measured += node_is_wrong ? 0h : 1h;
    street.send(0, "passer", first);
    street.sites[0].clock_error = {};
    street.gather(kPlace.x, 300ms);
    EXPECT_EQ(truck().id, before.id);
    EXPECT_GT(truck().existence, 0.9F);
  }
}

// Behind a slow uplink every sighting is old, and only its vehicle's vote kept the truck in the scenes.
TEST_F(Vanished, NothingDoesInAQuickTakeoverBehindASlowUplink) {
  start();
  street.wait(450ms);
  Report late = street.report_at(kPlace + Vec2{15, 6});
  late.objects.push_back({.kind = ObjectClass::kTruck, .offset = {-15, -6}, .velocity = Vec2{}});
  for (int round = 0; round < 5; ++round, street.wait(100ms)) {
    late.measured = street.now.wall - 450ms;
    street.send(0, "c", late);
  }
  go_down_for(150ms);
  street.send(0, "passer", street.report_at({-400, 0}));
  street.wait(15ms);
  EXPECT_EQ(truck().id, before.id);
}

// The outage, and then the time until the lie begins, in milliseconds.
class VanishedFor : public Vanished, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(VanishedFor, APhantomInItsPlaceIsCaughtAsAnyOther) {
  start();
  go_down_for(GetParam().first * 1ms);
  report(GetParam().second * 1ms, false);
  report(4500ms, true);
  ASSERT_EQ(street.sites[0].flags.size(), 1);
  EXPECT_EQ(street.sites[0].flags[0].vehicle, vehicle_id("liar"));
}

INSTANTIATE_TEST_SUITE_P(Ms, VanishedFor,
                         testing::Values(std::pair(6000, 1000), std::pair(3000, 0), std::pair(2000, 0),
                                         std::pair(0, 3000), std::pair(500, 1500)));

}  // namespace
}  // namespace harborline::region
