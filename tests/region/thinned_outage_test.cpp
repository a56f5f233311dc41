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
  things = {{ObjectClass::kCar, kPlace}};
  lose_reports();
  play(3s);
  EXPECT_FALSE(was_refuted());
  EXPECT_EQ(object_at(sites[0].scenes.back(), kPlace).value().status, Status::kVerified);
}

TEST_P(ThinnedOutage, StillRefutesAPhantomSoonAfter) {
  cars.push_back({"liar", kPlace + Vec2{4, -9}});
  cars.back().tamper = [](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, kPlace}); };
  lose_reports();
  play(2s);
  EXPECT_TRUE(was_refuted());
}

INSTANTIATE_TEST_SUITE_P(Rounds, ThinnedOutage, testing::Values(10, 14, 18));

}  // namespace
}  // namespace harborline::region
