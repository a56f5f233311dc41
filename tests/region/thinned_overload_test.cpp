// A thinned list does not answer for what it gave in the reports that its node dropped.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kTruck{-100, 0};

// The parameter is how many reports in a hundred are dropped.
class ThinnedInOverload : public testing::TestWithParam<unsigned>, protected Cast {
 protected:
  ThinnedInOverload() {
    cars = {{"thin", {-115, -6}}, {"a", {-85, -6}}, {"b", {-115, 9}}, {"c", {-85, 9}}};
    things = {{ObjectClass::kTruck, kTruck}};
    cars[0].thinned = true;
    cars[0].tamper = [this](std::vector<Thing>& seen) {
      if (hiding) seen.erase(seen.begin());
      if (round % 10 != 0) seen.clear();
    };
    play(4s);
  }

  void overload(Duration span) {
    cars[0].is_shed = [this] { return random_() % 100 < GetParam(); };
    play(span);
    cars[0].is_shed = {};
  }

  bool hiding = false;

 private:
  std::minstd_rand random_;
};

TEST_P(ThinnedInOverload, AnHonestOneKeepsItsTrust) {
  const float before = sites[0].stamp_of("thin").value().trust;
  overload(60s);
  play(1s);
  EXPECT_TRUE(sites[0].flags.empty());
  EXPECT_GE(sites[0].stamp_of("thin").value().trust, before);
}

TEST_P(ThinnedInOverload, NorIsItBlamedForATruckThatComesMeanwhile) {
  for (int turn = 0; turn < 10; ++turn) {
    things.clear();
    overload(2s);
    things = {{ObjectClass::kTruck, kTruck}};
    overload(6s);
  }
  EXPECT_TRUE(sites[0].flags.empty());
}

TEST_P(ThinnedInOverload, AHidersRunWaitsForItToEnd) {
  hiding = true;
  play(2s);
  overload(3s);
  play(2700ms);
  EXPECT_TRUE(sites[0].stamp_of("thin").value().down_weighted());
}

using ThinnedInAStall = ThinnedInOverload;

TEST_F(ThinnedInAStall, IsNotBlamedForListingsThatCameTooLate) {
  for (int second = 0; second < 30; ++second) {
    play_held_up(800ms);
    play(200ms);
  }
  EXPECT_TRUE(sites[0].flags.empty());
}

TEST_F(ThinnedInAStall, ButOneThatIsLateAloneIs) {
  cars[0].delay = [this] { return round % 10 == 0 ? 600ms : 0ms; };
  play(10s);
  EXPECT_FALSE(sites[0].flags.empty());
}

class ThinnedAmongSlowClocks : public ThinnedInOverload {
 protected:
  // Their reports are too late in one round of so many.
  bool is_caught_hiding(int late_every = 1) {
    for (const char* name : {"x", "y", "z"}) {
      cars.push_back({name, {-400, 5 * static_cast<float>(cars.size())}});
      cars.back().delay = [this, late_every] { return round % late_every == 0 ? 600ms : 0ms; };
    }
    play(2s);
    hiding = true;
    play(4s);
    return !sites[0].flags.empty();
  }
};

TEST_F(ThinnedAmongSlowClocks, AHiderIsNotExcused) {
  cars[0].every = 2;
  EXPECT_TRUE(is_caught_hiding());
  EXPECT_TRUE(sites[0].stamp_of("thin").value().down_weighted());
}

TEST_F(ThinnedAmongSlowClocks, NorIsOneThatSendsSomeReportsLateItself) {
  cars[0].delay = [this] { return round % 5 == 3 ? 600ms : 0ms; };
  EXPECT_TRUE(is_caught_hiding());
}

// Expected to fail: KJ4 in the known issues.
TEST_F(ThinnedAmongSlowClocks, NorIsOneWhileThoseAreLateOnlyAtTimes) {
  cars[0].every = 2;
  const bool caught = is_caught_hiding(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
}

INSTANTIATE_TEST_SUITE_P(Dropping, ThinnedInOverload, testing::Values(30, 50, 70, 85));

}  // namespace
}  // namespace harborline::region
