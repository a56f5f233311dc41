// A thinned list does not answer for what it gave in the reports that its node dropped.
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

TEST_P(ThinnedInOverload, NorIsOneThatNumbersItsReportsAtAnyRate) {
  cars[0].numbered = true;
  for (const int every : {1, 2, 5, 10}) {
    cars[0].every = every;
    play(3s);
    for (int turn = 0; turn < 4; ++turn) {
      things.clear();
      overload(2s);
      things = {{ObjectClass::kTruck, kTruck}};
      overload(8s);
    }
    EXPECT_TRUE(sites[0].flags.empty()) << every;
  }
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

// Nobody knows what its late reports had.
TEST_F(ThinnedInAStall, OneThatIsLateAloneHasNoWeightAndNoFlagWhetherItHidesOrNot) {
  cars[0].delay = [this] { return round % 10 == 0 ? 600ms : 0ms; };
  for (const bool hides : {false, true}) {
    hiding = hides;
    play(10s);
    EXPECT_FALSE(sites[0].stamp_of("thin"));
    EXPECT_TRUE(sites[0].flags.empty());
  }
}

class ThinnedAmongSlowClocks : public ThinnedInOverload {
 protected:
  ThinnedAmongSlowClocks() { cars[0].numbered = true; }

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

// A gateway's senders have no numbers.
TEST_F(ThinnedAmongSlowClocks, NorIsOneWithNoNumbersAndASteadyRate) {
  cars[0].numbered = false;
  EXPECT_TRUE(is_caught_hiding());
  EXPECT_TRUE(sites[0].stamp_of("thin").value().down_weighted());
}

// ThinnedTwins has the honest sender that is heard to say the same.
TEST_F(ThinnedAmongSlowClocks, OneThatSendsSomeReportsLateItselfHasNoWeightAndIsFlaggedOnceItStops) {
  cars[0].delay = [this] { return round % 5 == 3 ? 600ms : 0ms; };
  EXPECT_FALSE(is_caught_hiding());
  EXPECT_FALSE(sites[0].stamp_of("thin"));
  cars[0].delay = {};
  play(2s);
  EXPECT_FALSE(sites[0].flags.empty());
}

// Its numbers show that none of its own was lost.
TEST_F(ThinnedAmongSlowClocks, NorIsOneWhileThoseAreLateOnlyAtTimes) {
  cars[0].every = 2;
  EXPECT_TRUE(is_caught_hiding(3));
}

// A street whose thinned sender some reports never come from, or come too late from.
struct Twin : ThinnedAmongSlowClocks {
  // The honest one goes on listing the truck, in just those reports.
  Twin(bool is_honest, bool numbered) {
    const auto is_lost = [this, numbered] { return numbered ? round % 5 == 3 : round % 2 == 1; };
    cars[0].numbered = numbered;
    if (numbered) {
      cars[0].delay = [=] { return is_lost() ? 600ms : 0ms; };
    } else {
      cars[0].is_heard = [=] { return !is_lost(); };
    }
    cars[0].tamper = [=, this, thin = cars[0].tamper](std::vector<Thing>& seen) {
      const Thing truck = seen.front();
      thin(seen);
      if (is_honest && hiding && round % 10 == 3) seen.push_back(truck);
      if (is_lost()) return;
      std::ranges::transform(seen, std::back_inserter(heard[round]), &Thing::kind);
    };
    is_flagged = is_caught_hiding();
    has_weight = sites[0].stamp_of("thin").has_value();
  }
  void TestBody() override {}

  std::map<int, std::vector<ObjectClass>> heard;  // By round.
  bool is_flagged = false;
  bool has_weight = false;
};

// With numbers it is the sender above that is late itself. With none, it is that of AHiderIsNotExcused.
TEST(ThinnedTwins, AHiderWithGapsHasNoWeightAndNoFlagSinceAnHonestSenderIsHeardToSayTheSame) {
  for (const bool numbered : {true, false}) {
    const Twin hider(false, numbered);
    const Twin honest(true, numbered);
    ASSERT_EQ(hider.heard, honest.heard);
    EXPECT_FALSE(honest.is_flagged || hider.is_flagged);
    EXPECT_FALSE(honest.has_weight || hider.has_weight);
  }
}

INSTANTIATE_TEST_SUITE_P(Dropping, ThinnedInOverload, testing::Values(30, 50, 70, 85));

}  // namespace
}  // namespace harborline::region
