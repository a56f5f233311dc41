#include "fusion/rumours.h"

#include <gtest/gtest.h>

#include "junction.h"

namespace harborline::fusion {
namespace {

class UnboundSenders : public testing::Test {
 protected:
  void list(std::uint64_t sender, Vec2 place, Vec2 velocity) {
    tracker::View view{
        .sender = {VehicleId{sender}},
        .measured = now,
        .claims = {
            {.position = place, .velocity = velocity, .kind = ObjectClass::kCar, .has_velocity = true}}};
    EXPECT_TRUE(rumours_.hear(view, area_, tracks_, now));
  }
  std::vector<SceneObject> scene() {
    std::vector<SceneObject> objects;
    EXPECT_TRUE(rumours_.add_to(objects, area_, tracks_, now));
    return objects;
  }

  Instant now{1h};

 private:
  Junction junction_;
  const Area& area_ = junction_.city.tracked_area(RegionId{0});
  tracker::Tracks tracks_{RegionId{0}, 1};
  Rumours rumours_;
};

TEST_F(UnboundSenders, ABrakingCarThatTwoListIsShownOnceAndInItsPlace) {
  for (int step = 0; step < 80; ++step, now += 50ms) {
    const float second = static_cast<float>(step) / 20;
    const float braked_s = std::clamp(second - 1, 0.0F, 2.0F);
    const Vec2 place{14 * (std::min(second, 1.0F) + braked_s) - 3.5F * square(braked_s), 0};
    list(1 + step % 2, place, {14 - 7 * braked_s, 0});
    const std::vector<SceneObject> objects = scene();
    ASSERT_EQ(objects.size(), 1) << second;
    ASSERT_LT(norm(objects[0].position - place), 0.1) << second;
  }
}

TEST_F(UnboundSenders, OneThatCameFirstCannotTakeAnothersObjectAway) {
  list(1, {}, {});
  list(2, {}, {});
  list(1, {}, {140, 0});
  for (int step = 0; step < 20; ++step, now += 50ms) {
    EXPECT_TRUE(std::ranges::any_of(scene(), [](const SceneObject& one) { return norm(one.position) < 2.5; }))
        << step;
  }
}

TEST_F(UnboundSenders, AMovingCarStaysUntilASlowSendersNextList) {
  for (int step = 0; step < 40; ++step, now += 100ms) {
    if (step % 10 == 0) list(1, {1.4F * static_cast<float>(step), 0}, {14, 0});
    EXPECT_EQ(scene().size(), 1) << step;
  }
}

TEST_F(UnboundSenders, TwoThatAgreeAgainAreShownOnce) {
  list(1, {}, {});
  for (const float east_m : {4.0F, 3.0F, 2.0F, 1.5F, 1.0F}) list(2, {east_m, 0}, {});
  EXPECT_EQ(scene().size(), 1);
}

}  // namespace
}  // namespace harborline::fusion
