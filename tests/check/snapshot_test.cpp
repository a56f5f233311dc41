#include "check/snapshot.h"

#include <gtest/gtest.h>

#include <random>

#include "model/truth.h"

namespace harborline::check {
namespace {

TEST(Snapshot, FindsWhatASearchOfEveryObjectFinds) {
  std::mt19937 random(1);
  const auto within = [&](float most) {
    std::uniform_real_distribution<float> draw(-most, most);
    return Vec2{draw(random), draw(random)};
  };
  for (const int count : {0, 1, 40, 3000}) {
    std::vector<TrueObject> objects(count);
    for (TrueObject& object : objects) object = {.position = within(200), .velocity = within(20)};
    const Snapshot<TrueObject> snapshot(objects, {});
    for (int query = 0; query < 500; ++query) {
      const Vec2 place = within(220);
      const WallTime time{100ms * (query % 7 - 3)};
      const float gate_m = query % 5 == 0 ? 30 : 4;
      const auto apart = [&](const TrueObject& object) {
        return norm(snapshot.position_of(object, time) - place);
      };
      const auto best = std::ranges::min_element(snapshot.objects(), {}, apart);
      EXPECT_EQ(snapshot.nearest(place, time, gate_m),
                count > 0 && apart(*best) <= gate_m ? &*best : nullptr);
    }
  }
}

}  // namespace
}  // namespace harborline::check
