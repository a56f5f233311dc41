// A new map reaches two leaders at different times, and no scene that passes as whole lacks an object.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPerson{-200, 40};
constexpr SegmentId kNewRoad{2};

class NewMap : public testing::Test, protected Cast {
 protected:
  NewMap() {
    cars = {{"west", {-200, 0}}, {"east", {10, 80}}};
    things = {{ObjectClass::kPedestrian, kPerson}};
  }

  // The eastern region gains a road whose scenes take in the person, whom only a western vehicle sees.
  void publish_to(std::size_t site) { add_road(site, {"link", {{20, 80}, {-200, 80}}, region_of(1)}); }
  // Of the new road's scenes that were not marked, how many had the person and how many did not.
  std::pair<int, int> whole_scenes() const {
    std::pair<int, int> counts;
    for (const SceneRecord& record : sites[1].scenes) {
      if (record.scene.segment == kNewRoad && !record.scene.truncated)
        ++(object_at(record, kPerson) ? counts.first : counts.second);
    }
    return counts;
  }
};

TEST_F(NewMap, ScenesAreMarkedUntilTheNeighbourHasItToo) {
  play(2s);
  publish_to(1);
  play(2s);
  publish_to(0);
  play(1s);
  EXPECT_GT(whole_scenes().first, 0);
  EXPECT_EQ(whole_scenes().second, 0);
}

TEST_F(NewMap, AndUntilItsSlowSendersHaveListedEverythingAgain) {
  cars[0].every = 10;
  play(3100ms);
  publish_to(0);
  publish_to(1);
  play(3s);
  EXPECT_GT(whole_scenes().first, 0);
  EXPECT_EQ(whole_scenes().second, 0);
}

TEST_F(NewMap, OneThatACutKeepsFromANeighbourLetsNoMinorityThereVerifyAPhantom) {
  constexpr Vec2 kPlace{400, 12};
  cars = {{"a", {385, 0}}, {"b", {400, -6}}, {"c", {415, 0}}};
  things.clear();
  const Segment link{"link", {{0, 30}, {420, 30}}, region_of(0)};
  for (const std::size_t site : {0, 1}) announce_road(site, link);
  play(3s);
  cut();
  add_road(0, link);
  // Any number of the west's vehicles may now stand on that road, and deny it.
  things = {{ObjectClass::kPedestrian, kPlace}};
  play(2s);
  const bool verified = object_at(sites[1].scenes.back(), kPlace).value().status == Status::kVerified;
  EXPECT_FALSE(verified);
}

}  // namespace
}  // namespace harborline::region
