// A new leader whose clock nothing has confirmed can't tell a slow link from a wrong time of day.
#include <gtest/gtest.h>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

class SlowFirstViews : public testing::Test, protected Street {
 protected:
  // A western vehicle watches a truck drive east. Returns how far out the eastern scenes that pass for fresh
  // put it, if any has it.
  std::optional<float> worst_error_m(Duration link_delay) {
    constexpr float kSpeedMps = 8;
    sites[0].time_is_sure = true;
    sites[0].mail_delay = sites[1].mail_delay = link_delay;
    const auto truck_at = [began = now.wall](WallTime time) {
      return Vec2{kSpeedMps * static_cast<float>(seconds(time - began)) - 10, 0};
    };
    for (int round = 0; round < 40; ++round, wait(100ms)) {
      if (round == 25) {
        fail_over(1);
        sites[1].scenes.clear();
      }
      Report report = report_at({-20, 0});
      report.objects.push_back({.kind = ObjectClass::kTruck,
                                .offset = truck_at(now.wall) + Vec2{20, 0},
                                .velocity = Vec2{kSpeedMps, 0}});
      send(0, "west", report);
    }
    std::optional<float> worst_m;
    for (const SceneRecord& record : sites[1].scenes) {
      for (const SceneObject& object : record.scene.objects) {
        if (!record.stale && object.kind == ObjectClass::kTruck)
          worst_m = std::max(worst_m.value_or(0), norm(object.position - truck_at(record.scene.time)));
      }
    }
    return worst_m;
  }
};

TEST_F(SlowFirstViews, MisplaceNothingInAFreshScene) { EXPECT_LT(worst_error_m(830ms).value_or(0), 1); }

TEST_F(SlowFirstViews, QuickOnesMarkNoSceneStale) {
  EXPECT_LT(worst_error_m(30ms).value_or(INFINITY), 1);
  EXPECT_TRUE(
      std::ranges::none_of(std::span(sites[1].scenes).last(sites[1].scenes.size() - 2), &SceneRecord::stale));
}

}  // namespace
}  // namespace harborline::region
