// A thinned list denies nothing that it may have given while the radio was out.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPlace{-250, 0};

// The parameter is the rounds for which nothing is heard.
class ThinnedOutage : public testing::TestWithParam<int>, protected Cast {
 protected:
  // Each lists what it sees once a second, at a phase of its own.
  ThinnedOutage() {
    for (int seat = 0; seat < 6; ++seat) {
      cars.push_back({std::to_string(seat), kPlace + direction_of(60 * static_cast<float>(seat)) * 16});
      cars.back().thinned = true;
      cars.back().tamper = [this, seat](std::vector<Thing>& seen) {
        if (round % 10 != seat * 3 % 10) seen.clear();
      };
    }
    play(5s);
  }

  void lose_reports() {
    wait(GetParam() * 100ms);
    round += GetParam();
  }
  bool was_refuted() const {
    return std::ranges::any_of(sites[0].scenes, [](const SceneRecord& record) {
      return object_at(record, kPlace).value_or(SceneObject{}).status == Status::kRefuted;
    });
  }
};

TEST_P(ThinnedOutage, RefutesNoCarThatCameMeanwhile) {
  cars.push_back({"whole", kPlace + Vec2{4, -9}});
  play(3s);
  // Each lists it at once, in the first of the lost reports, and so not for a second.
  const int came = round;
  for (Car& car : std::span(cars).first(6)) {
    car.tamper = [this, came](std::vector<Thing>& seen) {
      if ((round - came) % 10 != 0) seen.clear();
    };
  }
  things = {{ObjectClass::kCar, kPlace}};
  lose_reports();
  play(3s);
  EXPECT_FALSE(was_refuted());
  EXPECT_EQ(object_at(sites[0].scenes.back(), kPlace).value().status, Status::kVerified);
}

TEST_P(ThinnedOutage, StillDeniesAPhantomSoonAfterInAStreetWithNoPeople) {
  cars.push_back({"liar", kPlace + Vec2{4, -9}});
  cars.back().tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); };
  lose_reports();
  play(2s);
  const SceneObject phantom = object_at(sites[0].scenes.back(), kPlace).value();
  EXPECT_EQ(phantom.status, Status::kUnverified);
  EXPECT_GE(phantom.witnesses, 2);
  EXPECT_LT(phantom.existence, tracker::kRefutedBelow);
}

TEST_P(ThinnedOutage, StillRefutesAPhantomSoonAfter) {
  // The deniers must be seen to detect people.
  for (const float north : {-21.0F, 21.0F})
    things.push_back({ObjectClass::kPedestrian, kPlace + Vec2{3, north}});
  play(2s);
  cars.push_back({"liar", kPlace + Vec2{4, -9}});
  cars.back().tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); };
  lose_reports();
  play(2s);
  EXPECT_TRUE(was_refuted());
}

using ThinnedDropouts = ThinnedOutage;

TEST_F(ThinnedDropouts, VerifyNoPhantomThatAThirdLiarJoinsMeanwhile) {
  for (const float north : {-6.0F, 0.0F, 6.0F})
    cars.push_back({std::to_string(north), kPlace + Vec2{-9, north - 22}});
  const auto invent = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kCar, kPlace}); };
  play(6s);
  cars[6].tamper = cars[7].tamper = invent;
  play(700ms);
  for (Car& car : std::span(cars).first(6)) car.is_heard = [this, back = round + 5] { return round >= back; };
  play(100ms);
  cars[8].tamper = invent;
  play(3s);
  for (const SceneRecord& record : sites[0].scenes)
    ASSERT_NE(object_at(record, kPlace).value_or(SceneObject{}).status, Status::kVerified);
}

TEST_F(ThinnedDropouts, DelayNoCatchOfThreeColluders) {
  for (int seat = 0; seat < 6; ++seat)
    cars[seat].is_heard = [this, seat] { return (round + 5 * seat) % 30 >= 5; };
  for (const float north : {-6.0F, 0.0F, 6.0F})
    cars.push_back({std::to_string(north), kPlace + Vec2{-24, north}});
  // The deniers must be seen to detect people.
  for (const float north : {-21.0F, 21.0F})
    things.push_back({ObjectClass::kPedestrian, kPlace + Vec2{3, north}});
  play(6s);
  for (Car& liar : std::span(cars).last(3))
    liar.tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); };
  play(3s);
  EXPECT_EQ(sites[0].flags.size(), 3U);
}

INSTANTIATE_TEST_SUITE_P(Rounds, ThinnedOutage, testing::Values(1, 3, 10, 14, 18));

}  // namespace
}  // namespace harborline::region
