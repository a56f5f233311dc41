// Ids and beliefs carry over a takeover, whatever the time of day says, and over a region's edge.
#include <gmock/gmock.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

constexpr std::size_t kMovers = 4;

// A lane of like cars, each where the one ahead was a second ago.
class Takeover : public testing::TestWithParam<std::tuple<Duration, Duration>>, protected Junction {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < kMovers; ++index)
      things.push_back({ObjectClass::kCar, {-35 - 14 * static_cast<float>(index), -16}, {14, 0}});
    run(2s);
  }

  // With no commit since, the beliefs can only be the last leader's.
  void expect_to_find(const std::vector<SceneObject>& before) {
    for (auto& [name, driver] : drivers) send(name, driver);
    for (std::size_t index = 0; index < things.size(); ++index) {
      const std::vector<SceneObject> found = objects_near(things[index].place, 2);
      ASSERT_EQ(found.size(), 1) << index;
      EXPECT_EQ(found[0].id, before[index].id) << index;
      EXPECT_EQ(found[0].existence, before[index].existence) << index;
    }
  }
  std::vector<SceneObject> shown() {
    std::vector<SceneObject> objects;
    objects.reserve(things.size());
    for (const Thing& thing : things) objects.push_back(objects_near(thing.place, 1).at(0));
    return objects;
  }
};

TEST_P(Takeover, EachObjectKeepsItsIdAndBelief) {
  const auto [outage, clock_error] = GetParam();
  const std::vector<SceneObject> before = shown();
  fail_over(outage, outage + clock_error);
  expect_to_find(before);
}

TEST_P(Takeover, SoDoesOneThatSwervedMeanwhile) {
  const auto [outage, clock_error] = GetParam();
  const std::vector<SceneObject> before = shown();
  things.back().velocity.y = -2.5F;
  fail_over(outage, outage + clock_error);
  expect_to_find(before);
}

INSTANTIATE_TEST_SUITE_P(, Takeover,
                         testing::Combine(testing::Values(200ms, 1s, 1900ms),
                                          testing::Values(0s, 500ms, 1s, 2s, -1s, 1h, -1h)));

// No time brings both to their tracks, as when the vehicles that see them have different clocks.
TEST_P(Takeover, SoDoesOneThatIsFartherAlongItsPathThanTheRest) {
  const auto [outage, clock_error] = GetParam();
  const std::vector<SceneObject> before = shown();
  things.back().place.x -= 7;
  fail_over(outage, outage + clock_error);
  for (auto& [name, driver] : drivers) send(name, driver);
  EXPECT_EQ(objects_near(things.back().place, 2).at(0).existence, before.back().existence);
}

// Moving every track back by two cars would fit those that have joined, as well as it misfits the leading
// ones.
TEST(LongQueue, ItsLeadingCarsKeepTheirBeliefsWhenMoreJoinItInAnOutage) {
  Junction junction;
  const auto add_cars = [&](float from_m, float to_m) {
    for (float east = to_m; east >= from_m; east -= 6) {
      for (const float north : {-24.0F, 30.0F})
        junction.things.insert(junction.things.begin(), {ObjectClass::kCar, {east, north}, {8, 0}});
    }
  };
  add_cars(-60, 24);
  junction.run(1500ms);
  const SceneObject before = junction.objects_near({36, -24}, 1).at(0);
  ASSERT_GT(before.existence, 0.8F);
  add_cars(-60, -54);
  junction.fail_over(1750ms, 1750ms);
  junction.send("a", junction.drivers.at("a"));
  EXPECT_EQ(junction.objects_near({50, -24}, 1).at(0).existence, before.existence);
}

TEST(SavedTracks, AreSmallAndDamagedOnesChangeNothing) {
  Junction junction;
  junction.run(1s);
  Bytes saved;
  junction.engine->prepare_commit(junction.now, &saved);
  const std::size_t objects = junction.scene().size();
  EXPECT_LT(saved.size(), 18 * objects);
  saved.pop_back();
  EXPECT_FALSE(junction.engine->restore(saved, {}, junction.now));
  EXPECT_EQ(junction.scene().size(), objects);
}

class Edge : public testing::Test {
 protected:
  static constexpr Vec2 kWalker{600, 3};

  // The region's own vehicle reports the walker, and the other region may get the view.
  void report(std::size_t region, bool shared = true) {
    const Vec2 place{region == 0 ? 570.0F : 630.0F, 0};
    const Report sent{.position = city_.plane().to_lat_lon(place),
                      .objects = {{.kind = ObjectClass::kPedestrian, .offset = kWalker - place}}};
    const Identity sender{VehicleId{region + 1}, GroupId{region + 1}};
    engines_[region].fuse_unjudged({sender, sent, place, now_}, now_);
    Bytes view;
    ASSERT_TRUE(
        engines_[region].write_last_view(city_.tracked_area(static_cast<RegionId>(1 - region)), view));
    if (shared) engines_[1 - region].fuse_view(sender.vehicle, sender.group, view, now_, std::nullopt, now_);
    now_ += 100ms;
    for (Engine& engine : engines_) engine.end_round(now_);
  }
  std::vector<ObjectId> walkers_in(std::size_t region) {
    std::vector<SceneObject> objects;
    engines_[region].cut(static_cast<SegmentId>(region), now_, false, objects);
    std::vector<ObjectId> ids;
    for (const SceneObject& object : objects) {
      if (object.kind == ObjectClass::kPedestrian) ids.push_back(object.id);
    }
    return ids;
  }

 private:
  City city_{CityPlan{.origin = {53.54, 9.98},
                      .region_count = 2,
                      .segments = {{.name = "west", .line = {{0, 0}, {600, 0}}, .region = RegionId{0}},
                                   {.name = "east", .line = {{600, 0}, {1200, 0}}, .region = RegionId{1}}}}};
  judge::SensorModel model_;
  std::array<Engine, 2> engines_{Engine(city_, RegionId{0}, model_), Engine(city_, RegionId{1}, model_)};
  Instant now_{1h};
};

TEST_F(Edge, AnObjectHasTheIdThatTheNeighbourGaveIt) {
  report(1);
  EXPECT_THAT(walkers_in(0), testing::AllOf(testing::SizeIs(1), walkers_in(1)));
}

TEST_F(Edge, RegionsThatEachGaveAnIdAgreeOnOneAfterAViewEachWay) {
  report(0, false);
  report(1, false);
  ASSERT_NE(walkers_in(0), walkers_in(1));
  report(0);
  report(1);
  EXPECT_THAT(walkers_in(0), testing::AllOf(testing::SizeIs(1), walkers_in(1)));
}

TEST_F(Edge, ARegionWhoseOwnVehiclesHaveLostAnObjectTakesTheIdOfOneThatSeesIt) {
  report(0, false);
  for (int turn = 0; turn < 10; ++turn) report(1);
  EXPECT_THAT(walkers_in(0), testing::AllOf(testing::SizeIs(1), walkers_in(1)));
}

}  // namespace
}  // namespace harborline::fusion
