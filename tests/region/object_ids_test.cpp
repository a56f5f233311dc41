// An object's id is given once, whoever leads.
#include <gtest/gtest.h>

#include <set>

#include "model/incarnation.h"
#include "tests/region/cast.h"

namespace harborline::region {
namespace {

class ObjectIds : public testing::Test, protected Cast {
 protected:
  ObjectIds() { cars = {{"west", {-200, 0}}}; }

  // Each new leader shows a new car, and dies before its first round is committed.
  void expect_new_ids_from(int leaders, std::uint32_t epochs_apart = 1) {
    sites[0].stalled = true;
    std::set<ObjectId> ids;
    for (int leader = 0; leader < leaders; ++leader) {
      sites[0].epoch += epochs_apart - 1;
      fail_over(0);
      const Vec2 place{-230 + 15 * static_cast<float>(leader), 10};
      things = {{ObjectClass::kCar, place}};
      play(100ms);
      const auto shown = object_at({sites[0].answers.back().second}, place);
      EXPECT_TRUE(ids.insert(shown.value().id).second) << leader;
    }
  }
};

TEST_F(ObjectIds, AreNotGivenAgainAfterTakeoversThatCommitNoRound) {
  play(2s);
  expect_new_ids_from(4);
}

TEST_F(ObjectIds, NorIfNoRoundWasEverCommitted) { expect_new_ids_from(4); }

TEST_F(ObjectIds, NorAfterAVouch) {
  play(2s);
  sites[0].epoch += 1000;
  expect_new_ids_from(4);
}

// It counts on from its neighbour's ids, which a takeover there has made jump by as much as its heir will
// skip.
TEST_F(ObjectIds, NorIfItsNeighbourHasJustChangedLeader) {
  cars = {{"west", {-20, 0}}, {"east", {20, 0}}};
  std::set<ObjectId> ids;
  const auto show_new_cars = [&](float east_m) {
    for (float north_m = 10; north_m < 35; north_m += 4) {
      things.push_back({ObjectClass::kCar, {east_m, north_m}});
      play(100ms);
      const auto shown = object_at({sites[0].answers.back().second}, things.back().place);
      EXPECT_TRUE(ids.insert(shown.value().id).second) << east_m << " " << north_m;
    }
  };
  play(2s);
  fail_over(1);
  play(500ms);
  sites[0].stalled = true;
  things = {{ObjectClass::kCar, {40, 10}}};
  play(200ms);
  show_new_cars(-45);
  things.clear();
  fail_over(0);
  show_new_cars(-35);
}

TEST_F(ObjectIds, NorByALaterIncarnationThatHasNoneOfTheTracks) {
  expect_new_ids_from(4, raw(first_epoch_of(1)));
}

}  // namespace
}  // namespace harborline::region
