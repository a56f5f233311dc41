// A run convicts only once it is too long for a lapse or a ghost, and too sure for a blocked view.
#include <gmock/gmock.h>

#include "tests/trust/junction.h"
#include "trust/charges.h"
#include "trust/miss_runs.h"

namespace harborline::trust {
namespace {

MissRun missed_for(float span_s, bool abrupt, Miss miss, Vec2 velocity = {}) {
  MissRun run{.abrupt = abrupt};
  miss.step_s = 0.1F;
  miss.pace = 1;
  miss.limit_s = 2;
  miss.witnessed = true;
  miss.offset = {20, 0};
  for (; run.age_s < span_s; miss.offset += velocity * miss.step_s) run.lengthen(miss);
  return run;
}

TEST(MissRun, IsSureAtOnceIfTheObjectVanishedFromAGoodView) {
  EXPECT_EQ(missed_for(0.1F, true, {.quality = 0.9F}).sureness(), 1);
  EXPECT_EQ(missed_for(0.1F, true, {.quality = 0.6F}).sureness(), 0);
}

TEST(MissRun, NeverGrowsSureOrReachesItsLimitWhileAGoodViewStandsStill) {
  const MissRun run = missed_for(60, false, {.quality = 0.9F, .can_be_swept = true});
  EXPECT_EQ(run.sureness(), 0);
  EXPECT_LT(run.lasted_s, 2);
}

TEST(MissRun, GrowsSureAsAGoodViewChangesButNotAPoorOne) {
  EXPECT_EQ(missed_for(2, false, {.quality = 0.9F, .can_be_swept = true}, {0, 6}).sureness(), 1);
  EXPECT_EQ(missed_for(60, false, {.quality = 0.6F, .can_be_swept = true}, {0, 6}).sureness(), 0);
}

TEST(MissRuns, DiscloseTheOpenMissesThatTheyHoldBack) {
  const SensorModel model;
  Eyesight eyesight(model);
  const fusion::Glimpse open{.family = fusion::Family::kCar, .exposure = {1, 1, 1}};
  const auto misses = [&] { return eyesight.open_misses()[raw(open.family)][0].total; };
  MissRuns runs;
  runs.go_on(open, ObjectId{1}, {}, {}, {}, 0).teach(open, eyesight);
  ASSERT_EQ(misses(), 0);
  runs.disclose(eyesight);
  EXPECT_EQ(misses(), 1);
}

TEST(Charges, ATakeoverChargesNothingMoreForARunWhoseLimitHasGrown) {
  const SensorModel model;
  Pair pair{.kind = FlagKind::kPhantom, .against = 10, .run_s = 1.8F, .inherited = true};
  const Weighed stretched{.verdict = Verdict::kDisagrees, .kind = FlagKind::kPhantom, .limit_s = 9};
  EXPECT_EQ(lengthen_run({.lasted_s = 1.9F, .sureness = 1}, stretched, 0.1F, Conditions(model), pair), 0);
}

TEST(Charges, ATakeoverDoesNotLetEarlierRunsPayForThisOne) {
  const SensorModel model;
  Pair pair{.kind = FlagKind::kHidden, .against = 8, .run_s = 0.2F, .inherited = true};
  const Weighed timely{.verdict = Verdict::kDisagrees, .kind = FlagKind::kHidden, .limit_s = 2};
  EXPECT_GT(lengthen_run({.lasted_s = 0.3F, .sureness = 1}, timely, 0.1F, Conditions(model), pair), 0.5F);
}

class RunsTest : public testing::Test, protected Junction {
 protected:
  void SetUp() override { run(1s); }

  void add_known(ObjectClass kind, Vec2 place) {
    things.push_back({kind, place});
    run(1s);
  }
  auto inventing(const char* name) {
    return [this, name](Report& report, int) { report.objects.push_back(phantom(kEmptyPlace, name)); };
  }
  bool caught_in_time() { return time_to_catch(3s).has_value(); }
};

TEST_F(RunsTest, APedestrianWhoVanishesFromTheOpenIsCaught) {
  add_known(ObjectClass::kPedestrian, kEmptyPlace);
  liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
  EXPECT_TRUE(caught_in_time());
}

TEST_F(RunsTest, TwoLongLapsesOfOneCarDoNotAddUp) {
  add_known(ObjectClass::kCar, kEmptyPlace);
  for (int lapse = 0; lapse < 2; ++lapse) {
    liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
    run(1700ms);
    liar().tamper = nullptr;
    run(200ms);
  }
  EXPECT_THAT(flags, testing::IsEmpty());
}

TEST_F(RunsTest, ACarThatEveryVehicleKeepsLosingMayBeLostForLonger) {
  add_known(ObjectClass::kCar, kEmptyPlace);
  int turn = 0;
  for (auto& [name, driver] : drivers) {
    driver.tamper = [offset = kEmptyPlace - driver.place, mine = 3 * turn++](Report& report, int round) {
      if (round % 12 == mine)
        std::erase_if(report.objects, [&](const Detection& one) { return one.offset == offset; });
    };
  }
  run(20s);
  liar().tamper = [this](Report& report, int) { hide(report, kEmptyPlace); };
  EXPECT_EQ(time_to_catch(4s), std::nullopt);
}

TEST_F(RunsTest, AnObjectOfNoClassOrSizeThatVanishesFromTheOpenIsCaught) {
  const auto strip = [](Report& report, int) {
    for (Detection& object : report.objects) object = {.offset = object.offset};
  };
  for (auto& [name, driver] : drivers) driver.tamper = strip;
  add_known(ObjectClass::kCar, kEmptyPlace);
  liar().tamper = [&](Report& report, int round) {
    hide(report, kEmptyPlace);
    strip(report, round);
  };
  EXPECT_NE(time_to_catch(7s), std::nullopt);
}

TEST_F(RunsTest, ARunThatIsNotYetSureOutlivesEachOfItsLeaders) {
  std::erase_if(things, [](const Thing& thing) { return thing.kind == ObjectClass::kCar; });
  run(2s);
  liar().tamper = [this](Report& report, int) { hide(report, kTruck); };
  for (int leader = 0; leader < 5; ++leader) {
    fail_over();
    run(600ms);
  }
  EXPECT_EQ(flags.size(), 1);
}

TEST_F(RunsTest, APhantomThatPausesHalfTheTimeIsCaught) {
  liar().tamper = [this](Report& report, int round) {
    if (round % 20 >= 10) report.objects.push_back(phantom(kEmptyPlace));
  };
  EXPECT_TRUE(caught_in_time());
}

TEST_F(RunsTest, AGhostThatOthersShareForAMomentIsNotChargedTwice) {
  liar().tamper = inventing("liar");
  run(1200ms);
  for (const char* name : {"a", "b"}) drivers.at(name).tamper = inventing(name);
  run(100ms);
  for (const char* name : {"a", "b"}) drivers.at(name).tamper = nullptr;
  run(800ms);
  EXPECT_THAT(flags, testing::IsEmpty());
  EXPECT_NE(time_to_catch(30s), std::nullopt);
}

TEST_F(RunsTest, AStandingCarMovedIntoItsOwnLineOfSightIsCaught) {
  constexpr Vec2 kBehind{-28, -7};
  add_known(ObjectClass::kCar, kBehind);
  liar().tamper = [&](Report& report, int) { at(report, kBehind).offset.x += 5; };
  EXPECT_TRUE(caught_in_time());
}

TEST_F(RunsTest, ACarInventedOnItsOwnSensorDoesNotExcuseAHider) {
  liar().tamper = [this](Report& report, int) {
    hide(report, kTruck);
    report.objects.push_back({.kind = ObjectClass::kCar, .offset = {-0.5F, 0}});
  };
  EXPECT_TRUE(caught_in_time());
}

}  // namespace
}  // namespace harborline::trust
