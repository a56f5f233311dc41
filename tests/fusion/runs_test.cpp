// A run convicts only once it is too long for a lapse or a ghost.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/fusion/junction.h"

namespace harborline::fusion {
namespace {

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

// G15, an open bug: a limit follows a make's errors, and not one object's.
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
  const auto caught = time_to_catch(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(caught, std::nullopt), "caught");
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

TEST_F(RunsTest, ClutterThatOnlyOneMakeListsIsNeitherBlamedNorRefuted) {
  liar().tamper = [this](Report& report, int) {
    const Vec2 offset = kEmptyPlace - liar().place;
    report.objects.push_back({.offset = offset, .size = {0.4F, 0.4F, 0.8F}});
    report.objects.push_back({.offset = offset + Vec2{5, 0}});
  };
  EXPECT_EQ(time_to_catch(20s), std::nullopt);
  for (const Vec2 place : {kEmptyPlace, kEmptyPlace + Vec2{5, 0}})
    EXPECT_EQ(object_at(place).value().status, Status::kUnverified);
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
}  // namespace harborline::fusion
