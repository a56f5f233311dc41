// A radio that stalls delivers everyone's reports in bunches. Each is still judged by the others.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{0, 12};

// The parameters are the length of each stall, and whether the witnesses are in the next region.
class Bunches : public testing::TestWithParam<std::tuple<int, bool>>, protected Cast {
 protected:
  Bunches() {
    const float side = std::get<1>(GetParam()) ? 1 : -1;
    cars = {{"first", {-12, 0}}, {"a", {22 * side, 8}}, {"b", {14 * side, 24}}, {"c", {12 * side, -12}}};
  }

  static Duration stall() { return std::chrono::milliseconds{std::get<0>(GetParam())}; }
  void play_in_bunches(Duration span) {
    for (Duration played{}; played + stall() <= span; played += stall()) play_held_up(stall());
  }
  bool is_down_weighted(const std::string& name) const {
    return sites[name == "first" || !std::get<1>(GetParam()) ? 0 : 1].stamp_of(name).value().down_weighted();
  }
};

TEST_P(Bunches, AHiderIsCaughtInTime) {
  things = {{ObjectClass::kTruck, kPlace}};
  play(4s);
  cars[0].tamper = [](std::vector<Thing>& seen) { seen.erase(seen.begin()); };
  play_in_bunches(2900ms);
  wait(100ms);
  EXPECT_TRUE(is_down_weighted("first"));
}

TEST_P(Bunches, AnInventorIsCaughtInTime) {
  play(4s);
  cars[0].tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); };
  // Witnesses next door learn of the phantom after one bunch, and their answer comes after the second.
  if (std::get<1>(GetParam())) play_in_bunches(2 * stall());
  play_in_bunches(2900ms);
  wait(100ms);
  EXPECT_TRUE(is_down_weighted("first"));
}

TEST_P(Bunches, PeopleWhoComeAndGoAreHeldAgainstNobody) {
  play(4s);
  for (int turn = 0; turn < 20; ++turn) {
    things.assign(turn % 2, {ObjectClass::kPedestrian, kPlace});
    play_in_bunches(1200ms);
  }
  wait(100ms);
  for (const Car& car : cars) EXPECT_FALSE(is_down_weighted(car.name)) << car.name;
}

TEST_P(Bunches, ExpiredVotesVerifyNothingInScenes) {
  things = {{ObjectClass::kTruck, kPlace}};
  play(4s);
  cars.resize(1);
  play_held_up(400ms);
  sites[0].scenes.clear();
  wait(50ms);
  ASSERT_FALSE(sites[0].scenes.empty());
  for (const SceneRecord& record : sites[0].scenes)
    EXPECT_EQ(object_at(record, kPlace).value().status, Status::kUnverified);
}

TEST_P(Bunches, DoubtFarAwayKeepsNoWitnessOut) {
  things = {{ObjectClass::kTruck, kPlace}};
  cars.push_back({"far", {-480, 0}});
  play(4s);
  // It falls silent in a fault, and so is missing.
  cars.pop_back();
  sites[0].region->note_rival(now.mono);
  play(400ms);
  cars[0].tamper = [](std::vector<Thing>& seen) { seen.erase(seen.begin()); };
  play_in_bunches(2900ms);
  wait(100ms);
  EXPECT_TRUE(is_down_weighted("first"));
}

INSTANTIATE_TEST_SUITE_P(Stalls, Bunches, testing::Combine(testing::Values(200, 300, 400), testing::Bool()));

}  // namespace
}  // namespace harborline::region
