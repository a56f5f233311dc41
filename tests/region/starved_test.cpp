// Doubt that comes and goes, as among starved nodes, costs a catch no more than it must.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{-40, 9};

class Starved : public testing::Test, protected Cast {
 protected:
  Starved() { cars = {{"liar", {-28, 0}}, {"a", {-55, 0}}, {"b", {-52, 22}}}; }

  static void invent(std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); }
  static void hide(std::vector<Thing>& seen) {
    std::erase_if(seen, [](const Thing& thing) { return thing.kind == ObjectClass::kTruck; });
  }
  // Two seconds are heard, in a cut. The liar is the first after each stall, when no witness has a vote.
  void play_in_bursts() {
    cut();
    for (int burst = 0; burst < 4; ++burst) {
      wait(600ms);
      play(500ms);
    }
    cut(false);
  }
  bool is_caught() const { return sites[0].stamp_of("liar").value_or(Stamp{.trust = 1}).down_weighted(); }
};

TEST_F(Starved, AHidersTimeInDoubtOutlastsStalls) {
  things = {{ObjectClass::kTruck, kPlace}};
  play(4s);
  cars[0].tamper = hide;
  play_in_bursts();
  EXPECT_FALSE(is_caught());
  play(1s);
  EXPECT_TRUE(is_caught());
}

TEST_F(Starved, SoDoesAnInventors) {
  play(4s);
  cars[0].tamper = invent;
  play_in_bursts();
  EXPECT_FALSE(is_caught());
  play(1s);
  EXPECT_TRUE(is_caught());
}

TEST_F(Starved, ListingTheObjectInDoubtStillTakesThatTimeBack) {
  cars.push_back({"cut off", {10, 9}});  // With nobody there, the first lie would be flagged.
  things = {{ObjectClass::kTruck, kPlace}};
  play(4s);
  cars[0].tamper = hide;
  play_in_bursts();
  cars[0].tamper = {};
  play_in_bursts();
  cars[0].tamper = hide;
  play(1s);
  const std::optional<Stamp> stamp = sites[0].stamp_of("liar");
  ASSERT_TRUE(stamp) << "it has its weight";
  EXPECT_FALSE(stamp.value().down_weighted());
}

TEST_F(Starved, OneThatLackedItsDossierAndNowVotesFromNextDoorIsNotMissing) {
  cars.push_back({"mover", {14, -30}});
  play(4s);
  cut();
  cars.back().place.x = -14;
  play(600ms);
  cars.back().place.x = 14;
  play(200ms);
  cut(false);
  cars[0].tamper = invent;
  for (int turn = 0; turn < 30; ++turn, play(100ms)) sites[0].region->note_rival(now.mono);
  EXPECT_TRUE(is_caught());
}

TEST_F(Starved, ALieIsCaughtInThreeSecondsIfTheNeighbourIsBackByThen) {
  cars.push_back({"idler", {300, 0}});
  play(4s);
  sites[1].stalled = true;
  play(400ms);
  cars[0].tamper = invent;
  play(2500ms);
  sites[1].stalled = false;
  play(500ms);
  EXPECT_TRUE(is_caught());
}

}  // namespace
}  // namespace harborline::region
