// A client that wants few scenes, or none of their objects.
#include <gtest/gtest.h>

#include "tests/client/rig.h"

namespace harborline::client {
namespace {

TEST(FewScenes, EveryRequestEchoesAFrame) {
  for (const CoreOptions& options :
       {CoreOptions{.declines_objects = true}, CoreOptions{.scene_interval = 10s}}) {
    Rig rig(20, options);
    rig.warm_up();
    rig.drive(10);
    ASSERT_EQ(rig.nodes[0].requests.size(), 10);
    for (const wire::Request& request : rig.nodes[0].requests) EXPECT_TRUE(request.acknowledged);
  }
}

TEST(FewScenes, TheLimitHoldsOnASlowRadioAndWhileItIsAdjusted) {
  for (const Duration round_trip : {10ms, 110ms, 160ms, 300ms}) {
    Rig rig(20, {.scene_interval = 500ms});
    rig.round_trip = round_trip;
    rig.warm_up();
    for (int report = 0; report < 100; ++report) {
      rig.core.set_scene_interval(500ms + report % 2 * 1ms);
      rig.drive();
    }
    EXPECT_NEAR(rig.scenes.size(), 20, 1) << round_trip / 1ms;
  }
}

TEST(FewScenes, AFrontThatPassesOnOnlyHeadsKeepsWhatItsLeaderBuildsOn) {
  samples::Street street(20, 1);
  wire::SceneEncoder leader("quay-1", Plane{samples::kOrigin});
  wire::SceneEncoder front;
  std::optional<wire::Acknowledged> base;
  for (int frame = 0; frame < 4; ++frame) {
    leader.push(street.advance(10ms));
    ASSERT_TRUE(front.push_encoded(leader.encode(base)));
    front.fill({.head_only = true});
    if (!base) base = front.latest();
  }
}

}  // namespace
}  // namespace harborline::client
