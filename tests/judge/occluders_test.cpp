// The shadows of boxes that are in doubt.
#include "sight/occluders.h"

#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

// Of the box that a car in doubt casts besides its likeliest. Zero if there is no doubt.
float height_in_doubt(bool witnesses_give_it, bool the_vehicle_does, float lost_behind_cars = 0) {
  const Figure car{.position = {8, 0}, .axis = {0, 1}, .size = {4.5F, 1.8F, 1.5F}, .kind = ObjectClass::kCar};
  Look look{.listing = Listing::kListed, .others = {.seen = 3, .sized = 3}, .reference = car, .claim = car};
  look.reference.has_height = witnesses_give_it;
  look.claim.has_height = the_vehicle_does;
  const Identity sender;
  const Report report;
  Rates learnt{};
  learnt[kMissBehindLower] = lost_behind_cars;
  const auto box =
      largest_box({sender, report, {}, {1, 0}, kReportS, {}, {&look, 1}}, look, van_height_m(learnt));
  return box ? box->size.height : 0;
}

TEST(Height, ThatNobodyGivesMayBeAVans) { EXPECT_GT(height_in_doubt(false, false), 1.8F); }

TEST(Height, ThatNobodyGivesIsALowVansOnlyIfTheMakeSeldomLosesObjectsBehindCars) {
  EXPECT_FLOAT_EQ(height_in_doubt(false, false, 0.003F), 1.7F);
  EXPECT_FLOAT_EQ(height_in_doubt(false, false, 0.03F), 1.9F);
}

TEST(Height, ThatOnlyTheVehicleLeavesOutIsNoExcuse) { EXPECT_EQ(height_in_doubt(true, false), 0); }

TEST(Height, ThatTheVehicleGivesEndsTheDoubt) { EXPECT_EQ(height_in_doubt(false, true), 0); }

// Whether a vehicle is blamed for an object behind a like one that it lists, on which the others vote thus.
bool is_blamed_behind(Ballot others, ObjectClass kind = ObjectClass::kTruck) {
  Look screen = agreed(kind, {0, 10}, 102);
  screen.others = others;
  screen.since_witnessed_s = 100;
  Bench bench;
  bench.play(10, {hidden(agreed(kind, {0, 20}, 100)), screen});
  return std::ranges::count(bench.dossier.open_flags, FlagKind::kHidden, &OpenFlag::kind) > 0;
}

TEST(ListedBox, KeepsItsShadowOnAnEvenSplit) { EXPECT_FALSE(is_blamed_behind({1, 1, 1, 2, 0.9F, 1.8F, 16})); }

TEST(ListedBox, KeepsItsShadowAgainstDoubtfulVotesUnlessItIsTallAndNobodyElseSeesIt) {
  const Ballot doubtful{.missed = 3, .missed_weight = 2.7F, .miss_nats = 7};
  EXPECT_FALSE(is_blamed_behind(doubtful, ObjectClass::kCar));
  EXPECT_FALSE(is_blamed_behind({1, 1, 1, 3, 0.9F, 2.7F, 7}));
  EXPECT_TRUE(is_blamed_behind(doubtful));
}

TEST(ListedBox, LosesItsShadowToSureVotesEvenWithAnAccomplice) {
  EXPECT_TRUE(is_blamed_behind({.missed = 2, .missed_weight = 1.8F, .miss_nats = 12}, ObjectClass::kCar));
  EXPECT_TRUE(is_blamed_behind({1, 1, 1, 3, 0.9F, 2.7F, 18}));
}

TEST(LonePerson, HidesATruckOnlyIfTheMakeIsKnownToLoseThingsBehindPeople) {
  const auto is_blamed = [](float lost_behind_people, ObjectClass kind) {
    Look person = agreed(ObjectClass::kPedestrian, {0, 2.5F}, 102);
    person.others = {};
    person.since_witnessed_s = 100;
    Bench bench;
    bench.dossier.make_rates[kMissBehindPeople] = lost_behind_people;
    bench.play(3, {person, hidden(agreed(kind, {0, 20}, 100))});
    return !bench.dossier.open_flags.empty();
  };
  EXPECT_TRUE(is_blamed(0, ObjectClass::kTruck));
  EXPECT_FALSE(is_blamed(0.5F, ObjectClass::kTruck));
  EXPECT_FALSE(is_blamed(0, ObjectClass::kCar));
}

// People whom nobody else sees stand just ahead, each so far to the side.
bool is_blamed_for_a_truck_behind(std::initializer_list<float> asides_m) {
  std::vector<Look> looks;
  for (const float aside_m : asides_m) {
    Look& person = looks.emplace_back(agreed(ObjectClass::kPedestrian, {aside_m, 3.2F}, 102 + looks.size()));
    person.others = {};
    person.since_witnessed_s = 100;
    person.claim.size = person.reference.size = {0.6F, 0.6F, 1.8F};
  }
  looks.emplace_back(hidden(agreed(ObjectClass::kTruck, {0, 35}, 100))).reference.axis = {0, 1};
  Bench bench;
  bench.play(4, looks);
  return !bench.dossier.open_flags.empty();
}

TEST(LonePerson, StillHidesATruckThatSheWhollyCovers) { EXPECT_FALSE(is_blamed_for_a_truck_behind({0})); }

TEST(LonePerson, OrThatSheCoversTogetherWithAnother) {
  EXPECT_FALSE(is_blamed_for_a_truck_behind({-0.3F, 0.3F}));
  EXPECT_TRUE(is_blamed_for_a_truck_behind({0.3F}));
}

TEST(OwnBody, IsNotMissedWhereWitnessesHaveASecondTrackOfIt) {
  for (const float aside_m : {0.0F, 3.5F}) {
    Look body = agreed(ObjectClass::kTruck, {}, 102);
    body.listing = Listing::kOwnBody;
    body.reference.size = body.claim.size = {16, 2.5F, 3.3F};
    Look other = hidden(agreed(ObjectClass::kTruck, {4, aside_m}, 100));
    other.reference.size = body.reference.size;
    Bench bench;
    bench.play(10, {body, other});
    EXPECT_EQ(bench.dossier.open_flags.empty(), aside_m == 0) << aside_m;
  }
}

}  // namespace
}  // namespace harborline::judge
