// A new object is verified only once those who could outvote its witnesses have had their say.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{-15, 9};

// Three cars report at 10 Hz in the west, and five more stand `east_m` from the boundary.
struct Crossing : Cast {
  Crossing(float east_m, int every, Duration link, int lead_in_rounds) {
    for (Site& site : sites) site.mail_delay = link;
    cars = {{"a", {-50, 20}}, {"b", {-50, -6}}, {"c", {-52, 6}}};
    for (const float north : {-18.0F, -6.0F, 6.0F, 18.0F, 30.0F})
      cars.push_back({std::to_string(north), {east_m, north}, 45, every});
    wait(lead_in_rounds * 10ms);
    play(4s + lead_in_rounds * 100ms);
  }
  void lie(bool lying) {
    for (Car& liar : std::span(cars).first(3)) {
      liar.tamper = [lying](std::vector<Thing>& seen) {
        if (lying) seen.push_back({ObjectClass::kPedestrian, kPlace});
      };
    }
  }
  bool was_verified() const {
    return std::ranges::any_of(sites[0].scenes, [](const SceneRecord& record) {
      return object_at(record, kPlace).value_or(SceneObject{}).status == Status::kVerified;
    });
  }
};

// The parameters are where the five stand, the rounds between their reports, and the link's delay each way.
class Hearing : public testing::TestWithParam<std::tuple<int, int, int>> {
 protected:
  static int every() { return std::get<1>(GetParam()); }
  static Duration link() { return std::get<2>(GetParam()) * 1ms; }
  static Crossing crossing(int phase) {
    return {static_cast<float>(std::get<0>(GetParam())), every(), link(), phase};
  }
};

TEST_P(Hearing, ThreeLiarsVerifyNoPhantomBeforeItsDeniersReport) {
  for (int phase = 0; phase < 10; ++phase) {
    Crossing street = crossing(phase);
    street.lie(true);
    street.play(3s);
    EXPECT_FALSE(street.was_verified()) << phase;
  }
}

TEST_P(Hearing, NorOneThatTheyShowedOnceAndTakeUpAgain) {
  for (int phase = 0; phase < 10; ++phase) {
    Crossing street = crossing(phase);
    street.lie(true);
    street.play(100ms);
    street.lie(false);
    street.play(1100ms);
    street.lie(true);
    street.play(2s);
    EXPECT_FALSE(street.was_verified()) << phase;
  }
}

TEST_P(Hearing, ARealObjectIsVerifiedOnceTheyHaveReported) {
  for (int phase = 0; phase < 10; ++phase) {
    Crossing street = crossing(phase);
    street.things = {{ObjectClass::kPedestrian, kPlace}};
    street.play(every() * 100ms + link() + 200ms);
    EXPECT_TRUE(street.was_verified()) << phase;
  }
}

INSTANTIATE_TEST_SUITE_P(Deniers, Hearing,
                         testing::Values(std::tuple(-3, 1, 0), std::tuple(-3, 5, 0), std::tuple(-3, 10, 0),
                                         std::tuple(3, 1, 0), std::tuple(3, 10, 0), std::tuple(3, 1, 40),
                                         std::tuple(3, 1, 60), std::tuple(3, 1, 70), std::tuple(3, 1, 80),
                                         std::tuple(3, 10, 70)));

TEST(HearingTest, SlowVehiclesThatAreTooFewOrTooFarDelayNothing) {
  for (const bool few : {true, false}) {
    Crossing street(few ? -3 : -120, 10, 0ms, 1);
    if (few) street.cars.resize(5);
    street.play(2s);
    street.things = {{ObjectClass::kPedestrian, kPlace}};
    street.play(300ms);
    EXPECT_TRUE(street.was_verified()) << few;
  }
}

// Expected to fail: journal/bug-DC2-a-takeover-ends-a-hearing.md.
TEST(HearingTest, ATakeoverEndsNoHearing) {
  bool verified = false;
  for (int phase = 0; phase < 10; ++phase) {
    Crossing street(-3, 10, 0ms, phase);
    street.lie(true);
    street.play(100ms);
    street.fail_over(0);
    street.play(2s);
    verified |= street.was_verified();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(verified), "verified");
}

// Expected to fail: journal/bug-DC3-restarts-let-a-minority-flag-honest-witnesses.md.
TEST(HearingTest, TakeoversLetNoMinorityDiscreditTheDeniers) {
  const auto discredits = [](bool takeovers) {
    Crossing street(-3, 5, 0ms, 0);
    for (int turn = 0; turn < 600; ++turn) {
      street.lie(turn % 33 < 18);
      if (takeovers && turn % 41 == 20) street.fail_over(0);
      street.play(100ms);
    }
    return std::ranges::any_of(std::span(street.cars).subspan(3), [&](const Cast::Car& car) {
      return street.sites[0].stamp_of(car.name).value_or(Stamp{}).down_weighted();
    });
  };
  ASSERT_FALSE(discredits(false));
  const bool discredited = discredits(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(discredited), "discredited");
}

}  // namespace
}  // namespace harborline::region
