// A new leader takes nothing for a change in a vehicle's list that was so before it came.
#include <gtest/gtest.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

// The parameter says whether the vehicle falls silent for 3 s, or else its leader changes.
class LastList : public testing::TestWithParam<bool>, protected Junction {
 protected:
  void lose_its_last_report() {
    if (!GetParam()) return fail_over();
    liar().every = 1000;
    run(3s);
    liar().every = 1;
  }
};

TEST_P(LastList, ACarThatItNeverSawHasNotJumpedToANeighbourThatOnlyItSees) {
  const Vec2 neighbour = kEmptyPlace + Vec2{0, -3.2F};
  things.push_back({ObjectClass::kCar, kEmptyPlace});
  things.push_back({ObjectClass::kCar, neighbour});
  // Each of the two is behind something for those that miss it.
  things.push_back({ObjectClass::kCar, (liar().place + kEmptyPlace) * 0.5F});
  liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
  for (const char* name : {"a", "b", "c"}) {
    drivers.at(name).tamper = [this, name, neighbour](Report& report, int) {
      const Vec2 offset = neighbour - drivers.at(name).place;
      std::erase_if(report.objects, [&](const Detection& one) { return norm(one.offset - offset) < 1; });
    };
  }
  run(8s);
  ASSERT_TRUE(flags.empty());
  lose_its_last_report();
  run(8s);
  EXPECT_TRUE(flags.empty());
}

TEST_P(LastList, APersonThatItNeverListedHasNotVanished) {
  things.push_back({ObjectClass::kPedestrian, kEmptyPlace});
  liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
  things.push_back({ObjectClass::kCar, (liar().place + kEmptyPlace) * 0.5F + Vec2{0, 2}});
  run(3s);
  lose_its_last_report();
  run(500ms);
  EXPECT_TRUE(std::ranges::none_of(liar().dossier.pairs, &judge::Pair::sudden));
}

TEST_P(LastList, OneThatItDropsMeanwhileHas) {
  things.push_back({ObjectClass::kPedestrian, kEmptyPlace});
  run(3s);
  lose_its_last_report();
  liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
  EXPECT_TRUE(time_to_catch(3100ms));
}

using LongOutage = LastList;

TEST_F(LongOutage, FreesNoHiderOfACarThatPullsAwayInIt) {
  things.push_back({ObjectClass::kCar, kEmptyPlace});
  run(3s);
  // It stands for a second of the outage, and then speeds up.
  fail_over(2s);
  things.back().place.x -= 2;
  things.back().velocity = {-3, 0};
  liar().tamper = [this](Report& report, int) { hide(report, things.back().place); };
  run(300ms);
  EXPECT_TRUE(std::ranges::any_of(liar().dossier.pairs, &judge::Pair::sudden));
}

TEST_F(LongOutage, TakesNoCarInAMovingQueueForTheOneBehindIt) {
  const Vec2 ahead = kEmptyPlace - Vec2{6, 0};
  things.push_back({ObjectClass::kCar, kEmptyPlace});
  things.push_back({ObjectClass::kCar, ahead});
  liar().tamper = [this](Report& report, int) { hide(report, things.back().place); };
  run(500ms);
  // Both pull away late in the outage. At its new speed, the unlisted one would have come from the other's
  // place.
  fail_over(2s);
  for (Thing& car : std::span(things).last(2)) car = {car.kind, car.place - Vec2{2, 0}, {-4, 0}};
  liar().dossier.pairs.clear();
  run(300ms);
  EXPECT_TRUE(std::ranges::none_of(liar().dossier.pairs, &judge::Pair::sudden));
}

TEST_F(LongOutage, FreesNoHiderInAQueueThatRunsOutOfTheJudgedRange) {
  for (int car = 0; car < 14; ++car)
    things.push_back({ObjectClass::kCar, kEmptyPlace + Vec2{6 * static_cast<float>(car), 0}});
  run(3s);
  fail_over(2s);
  liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
  run(300ms);
  EXPECT_TRUE(std::ranges::any_of(liar().dossier.pairs, &judge::Pair::sudden));
}

TEST_F(LongOutage, InWhichTwoCarsLeaveItsViewMakesNoJumpOfTheOneThatTheyUncover) {
  const Vec2 neighbour = kEmptyPlace + Vec2{0, -3.2F};
  things.push_back({ObjectClass::kCar, kEmptyPlace});
  things.push_back({ObjectClass::kCar, (liar().place + kEmptyPlace) * 0.5F});
  std::vector<Vec2> its_own{neighbour - Vec2{6, 0}, neighbour - Vec2{11, 0}};
  liar().tamper = [&](Report& report, int) {
    hide(report, kEmptyPlace);
    for (const Vec2 place : its_own) {
      report.objects.push_back(report.objects.back());
      report.objects.back().offset = place - liar().place;
    }
  };
  run(1s);
  fail_over(2400ms);
  its_own = {neighbour};
  run(300ms);
  EXPECT_TRUE(std::ranges::none_of(liar().dossier.pairs, [](const judge::Pair& pair) {
    return pair.lie == judge::Lie::kMoved && pair.sudden;
  }));
}

using TwoTakeovers = LastList;

TEST_F(TwoTakeovers, FreeNoHiderOfAPersonWhoCameBetweenThem) {
  liar().every = 10;
  run(3s);
  fail_over();
  things.push_back({ObjectClass::kPedestrian, kEmptyPlace});
  run(1500ms);
  fail_over();
  liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
  run(1500ms);
  EXPECT_TRUE(std::ranges::any_of(liar().dossier.pairs, &judge::Pair::sudden));
}

// The parameter is the number of rounds between the liar's sightings of its phantom.
class BrokenJudging : public testing::TestWithParam<int>, protected Junction {};

TEST_P(BrokenJudging, ChargesNoVehicleWithAnothersSightingsWhereItOnceHadAGhost) {
  // The liar has lost its weight before its phantom appears.
  liar().tamper = [this](Report& report, int round) {
    hide(report, kTruck);
    if (round >= 60 && round % GetParam() == 0) report.objects.push_back(phantom(kEmptyPlace));
  };
  drivers.at("a").tamper = [this](Report& report, int round) {
    if (round == 60) report.objects.push_back(phantom(kEmptyPlace, "a"));
    judging = round <= 60 || round % 3 != 1;
  };
  drivers.at("b").tamper = [this](Report&, int) { judging = true; };
  run(6s);
  ASSERT_TRUE(liar().dossier.stamp().down_weighted());
  run(10s);
  EXPECT_GT(drivers.at("a").dossier.stamp().trust, 0.75F);
}

INSTANTIATE_TEST_SUITE_P(SteadyOrFlashing, BrokenJudging, testing::Values(1, 2, 5));
INSTANTIATE_TEST_SUITE_P(OrAfterASilence, LastList, testing::Bool());

}  // namespace
}  // namespace harborline::fusion
