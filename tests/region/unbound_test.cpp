// What comes through gateways: unbound senders, listeners, and one message by two ways.
#include "model/unbound.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/contains.h"
#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{-200, 0};

class Town : public Cast {
 public:
  Reception say(const Identity& sender, Vec2 from, const std::vector<Thing>& seen) {
    Report report = report_at(from);
    for (const Thing& thing : seen)
      report.objects.push_back(
          {.kind = thing.kind, .offset = thing.place - from, .velocity = thing.velocity});
    return sites.at(from.x < 0 ? 0 : 1).region->accept(sender, report, Waiter{{}, now.mono}, now);
  }
  void surround_a_truck() {
    things = {{ObjectClass::kTruck, kPlace}};
    cars = {{"a", kPlace + Vec2{-15, -6}}, {"b", kPlace + Vec2{15, -6}}, {"c", kPlace + Vec2{-15, 6}}};
  }
  SceneObject shown_at(Vec2 place, std::size_t site = 0) const {
    return object_at(sites.at(site).scenes.back(), place).value_or(SceneObject{});
  }
};

class Unbound : public testing::Test, protected Town {};

TEST_F(Unbound, AnyNumberOfNamesShowAPhantomOnceAndVerifyNothing) {
  for (int step = 0; step < 50; ++step, wait(100ms)) {
    for (int name = 0; name < 6; ++name)
      say({unbound_id(name)}, kPlace + Vec2{8.0F * static_cast<float>(name), 6},
          {{ObjectClass::kPedestrian, kPlace}});
  }
  EXPECT_EQ(shown_at(kPlace).kind, ObjectClass::kPedestrian);
  for (const SceneRecord& record : sites[0].scenes) {
    ASSERT_EQ(record.scene.objects.size(), 7);
    EXPECT_EQ(record.scene.objects.front().id, sites[0].scenes.front().scene.objects.front().id);
    for (const SceneObject& object : record.scene.objects)
      EXPECT_TRUE(object.status == Status::kUnverified && object.witnesses == 0);
  }
  Street empty;
  empty.wait(5s);
  for (const Site& site : sites) {
    EXPECT_TRUE(site.region->holdings().all().empty());
    EXPECT_EQ(site.syncs, empty.sites[0].syncs);
  }
}

TEST(AThinnedStranger, HasItsObjectsShownOnceWheneverAVehicleStopsListingOne) {
  const std::vector<Town::Thing> people{{ObjectClass::kPedestrian, kPlace},
                                        {ObjectClass::kPedestrian, kPlace + Vec2{1.5F, 0}}};
  for (int last_step = 12; last_step < 32; ++last_step) {
    Town town;
    for (int step = 0; step < 60; ++step) {
      const bool is_listed = step <= last_step;
      town.say({vehicle_id("a")}, kPlace + Vec2{60, 0},
               {people.begin(), people.begin() + (is_listed ? 1 : 0)});
      for (const int name : {0, 1})
        town.say({unbound_id(name)}, kPlace + Vec2{-20, 9.0F * static_cast<float>(name)},
                 step % 10 == name ? people : std::vector<Town::Thing>{});
      town.wait(100ms);
      if (step < 3) continue;
      const auto& objects = town.sites[0].scenes.back().scene.objects;
      ASSERT_EQ(std::ranges::count(objects, ObjectClass::kPedestrian, &SceneObject::kind), 2)
          << "in step " << step << ", with the last listing in " << last_step;
    }
  }
}

TEST_F(Unbound, AFloodChangesNothingThatVehiclesShowAndIsLimited) {
  Town quiet;
  quiet.surround_a_truck();
  surround_a_truck();
  for (int step = 0; step < 40; ++step) {
    for (int name = 0; name < 10; ++name) {
      std::vector<Thing> lies{{ObjectClass::kCar, kPlace + Vec2{1, 1}, {9, 0}}};
      for (int index = 0; index < 200; ++index)
        lies.push_back({ObjectClass::kPedestrian,
                        kPlace + Vec2{static_cast<float>(index - 100), static_cast<float>(10 + 3 * name)}});
      say({unbound_id(10 * step + name)}, cars[name % 3].place, lies);
    }
    play(100ms);
    quiet.play(100ms);
  }
  const SceneRecord& flooded = sites[0].scenes.back();
  ASSERT_EQ(quiet.shown_at(kPlace).status, Status::kVerified);
  for (SceneObject object : quiet.sites[0].scenes.back().scene.objects) {
    object.id = shown_at(object.position).id;
    EXPECT_EQ(encode(shown_at(object.position)), encode(object));
  }
  for (const Car& car : cars) EXPECT_EQ(sites[0].stamp_of(car.name), quiet.sites[0].stamp_of(car.name));
  EXPECT_GT(flooded.scene.objects.size(), 200);
  EXPECT_LE(flooded.scene.objects.size(), 4 + 256);
  EXPECT_TRUE(std::ranges::is_sorted(flooded.scene.objects, {}, &SceneObject::id));
  EXPECT_TRUE(flooded.scene.truncated);
  EXPECT_GT(sites[0].counters.refused[raw(Refusal::kTooFrequent)], 0);
  play(1500ms);
  EXPECT_FALSE(sites[0].scenes.back().scene.truncated);
}

TEST_F(Unbound, NoneOfThemNorAWallOfTheirsExcusesAHider) {
  for (int step = 0; step < 60; ++step) {
    for (int name = 0; name < 5; ++name)
      say({unbound_id(name)}, kPlace + Vec2{7.0F * static_cast<float>(name) - 14, -14},
          {{ObjectClass::kBus, kPlace + Vec2{-9, -4}}});
    gather(kPlace.x, 100ms, step >= 30);
  }
  ASSERT_EQ(sites[0].flags.size(), 1);
  EXPECT_EQ(sites[0].flags.front().vehicle, vehicle_id("liar"));
}

TEST_F(Unbound, WhatOneListsShowsBeyondABoundaryUntilAThinnedListWouldHaveItAgain) {
  constexpr Vec2 kBeyond{70, 0};
  say({unbound_id(1)}, {-30, 0}, {{ObjectClass::kPedestrian, kBeyond}});
  wait(1s);
  EXPECT_EQ(shown_at(kBeyond, 1).kind, ObjectClass::kPedestrian);
  EXPECT_GT(shown_at(kBeyond, 1).age_s, 0.85F);
  wait(500ms);
  say({listener_id(1)}, kBeyond, {});
  wait(50ms);
  EXPECT_TRUE(sites[1].answers.at(0).second.objects.empty());
}

TEST(UnboundInATakeover, WhatOneListsOnceASecondIsInEverySceneThatIsNotMarked) {
  for (const int takeovers : {1, 2}) {
    Town town;
    for (int step = 0; step < 70; ++step, town.wait(100ms)) {
      if (step == 42 || (step == 44 && takeovers == 2)) town.fail_over(0);
      if (step % 10 == 0) town.say({unbound_id(1)}, kPlace + Vec2{9, 0}, {{ObjectClass::kTruck, kPlace}});
      town.say({listener_id(1)}, kPlace, {});
    }
    for (const auto& [ticket, scene] : town.sites[0].answers)
      EXPECT_TRUE(scene.truncated || contains(scene.objects, ObjectClass::kTruck, &SceneObject::kind));
    EXPECT_FALSE(town.sites[0].answers.back().second.truncated);
  }
}

TEST_F(Unbound, OnceTheyHaveGoneATakeoverMarksScenesNoLonger) {
  say({unbound_id(1)}, kPlace, {});
  wait(2s);
  fail_over(0);
  for (int step = 0; step < 6; ++step, wait(100ms)) say({listener_id(1)}, kPlace, {});
  EXPECT_FALSE(sites[0].answers.back().second.truncated);
}

TEST_F(Unbound, AListenerGetsWholeScenesOfAnEmptyRegionWhichThenWritesNothing) {
  wait(5s);
  ASSERT_TRUE(sites[0].region->asleep());
  const State before = sites[0].committed;
  for (int step = 0; step < 50; ++step, wait(100ms))
    say({listener_id(1)}, kPlace, {{ObjectClass::kCar, kPlace}});
  ASSERT_EQ(sites[0].answers.size(), 50);
  for (const auto& [ticket, scene] : sites[0].answers)
    EXPECT_TRUE(scene.objects.empty() && !scene.degraded && !scene.truncated);
  EXPECT_EQ(sites[0].stale_answers, 0);
  EXPECT_TRUE(sites[0].committed == before);
}

TEST_F(Unbound, OneMessageThroughTwoGatewaysCountsOnceAndCostsNoWeight) {
  const Identity bus{.vehicle = vehicle_id("bus"), .carried = true};
  for (int step = 0; step < 50; ++step, wait(100ms)) {
    say(bus, kPlace, {});
    say(bus, kPlace + Vec2{0.3F, 0}, {});
  }
  EXPECT_EQ(sites[0].counters.reports, 50);
  EXPECT_TRUE(sites[0].stamp_of("bus"));
}

// Expected to fail: journal/bugs/CN6-a-lossy-gateway-voids-a-whole-list.md.
TEST_F(Unbound, AWholeListCountsThoughAnotherGatewayHasSentAPartOfIt) {
  const auto shows_person = [](bool is_part_sent) {
    const Identity bus{.vehicle = vehicle_id("bus"), .carried = true};
    const Thing car{ObjectClass::kCar, kPlace + Vec2{15, 0}};
    const Thing person{ObjectClass::kPedestrian, kPlace + Vec2{-15, 6}};
    Town town;
    for (int step = 0; step < 20; ++step, town.wait(100ms)) {
      if (is_part_sent) town.say(bus, kPlace, {car});
      town.say(bus, kPlace, {car, person});
    }
    return town.shown_at(person.place).kind == person.kind;
  };
  ASSERT_TRUE(shows_person(false));
  const bool shown = shows_person(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(shown), "shown");
}

TEST_F(Unbound, AGatewaysWordThatItDroppedSomeMarksScenesThroughATakeover) {
  Report word = report_at(kPlace);
  word.is_cut_short = true;
  sites[0].region->accept({listener_id(2)}, word, std::nullopt, now);
  for (int step = 0; step < 25; ++step, wait(100ms)) {
    if (step == 3) fail_over(0);
    say({listener_id(1)}, kPlace, {});
    if (step != 12) continue;
    for (const auto& [ticket, scene] : sites[0].answers) EXPECT_TRUE(scene.truncated);
  }
  EXPECT_FALSE(sites[0].answers.back().second.truncated);
}

}  // namespace
}  // namespace harborline::region
