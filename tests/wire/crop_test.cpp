#include "wire/crop.h"

#include <gtest/gtest.h>

#include "tests/wire/samples.h"

namespace harborline::wire {
namespace {

class Crop : public testing::Test {
 protected:
  DecodedFrame receive(std::optional<Window> window, const DecodedFrame* base = nullptr) {
    SceneOrder order{.with_sigmas = true, .with_borne_out = true, .reads_rice = true, .window = window};
    if (base != nullptr) {
      order.acknowledged = {base->frame.head.segment, base->frame.head.number};
      order.acknowledged_window = base->window;
    }
    const ByteView bytes = encoder_.fill(decode<SceneOrder>(encode(order)).value_or(SceneOrder{}));
    size_ = bytes.size();
    const auto held = decode_scene(bytes, base);
    EXPECT_TRUE(held);
    return held.value_or(DecodedFrame{});
  }

  SceneEncoder encoder_{"quay-1", Plane(samples::kOrigin)};
  std::size_t size_ = 0;
};

TEST_F(Crop, AMovingVehicleGetsEveryNearObjectAsTheWholeSceneHasItAndNoFarOne) {
  const Vec2 centre{-40'000, 1638};
  samples::Street street(600, 1, centre);
  encoder_.push(street.advance(100ms));
  DecodedFrame held = receive(std::nullopt);
  const std::size_t whole_size = size_;
  for (int step = 0; step < 30; ++step) {
    const Vec2 place = centre + Vec2{1.7F, -0.4F} * static_cast<float>(step);
    encoder_.push(street.advance(100ms));
    held = receive(window_round(place, 100), &held);
    EXPECT_LT(size_, whole_size / 15);
    const DecodedFrame whole = receive(std::nullopt);
    EXPECT_EQ(encode(held.frame.head), encode(whole.frame.head));
    const Scene part = scene_of(held.frame);
    for (const SceneObject& object : scene_of(whole.frame).objects) {
      const auto shown = std::ranges::find(part.objects, object.id, &SceneObject::id);
      if (shown == part.objects.end()) {
        EXPECT_GT(norm(object.position - place), 100);
      } else {
        EXPECT_LT(norm(object.position - place), 110);
        EXPECT_EQ(encode(*shown), encode(object));
      }
    }
  }
}

TEST_F(Crop, AShipWhoseBowIsNearIsShown) {
  encoder_.push({.objects = {{.id = ObjectId{1}, .position = {0, 140}, .size = {200, 30, 20}},
                             {.id = ObjectId{2}, .position = {0, 140}, .size = {4, 2, 2}}}});
  EXPECT_EQ(receive(window_round({}, 50)).frame.ids, std::vector<std::uint32_t>{1});
}

TEST_F(Crop, AFrontTakesNoCroppedFrameForAWholeOne) {
  encoder_.push(samples::Street(50, 1).scene());
  EXPECT_FALSE(SceneEncoder().push_encoded(encoder_.fill({.window = window_round({}, 50)})));
}

TEST_F(Crop, RiceCodesMakeADeltaSmaller) {
  samples::Street street(150, 1);
  encoder_.push(street.advance(100ms));
  const DecodedFrame base = receive(std::nullopt);
  encoder_.push(street.advance(100ms));
  const Acknowledged held{{}, base.frame.head.number};
  EXPECT_LT(encoder_.fill({.acknowledged = held, .reads_rice = true}).size(),
            encoder_.encode(held).size() * 9 / 10);
}

}  // namespace
}  // namespace harborline::wire
