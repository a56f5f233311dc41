// A planned handover marks no scene of the next region.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

class Handover : public testing::Test, protected Cast {
 protected:
  Handover() {
    cars = {{"west", {-20, 0}}, {"east", {20, 0}}};
    play(2s);
  }

  // The east's last batch comes that much later than its successor's first, if at all.
  bool marks_the_west(std::optional<Duration> overtaken_by) {
    sites[0].scenes.clear();
    sites[1].region->stop_leading(true, now);
    const auto last = std::exchange(sites[1].outbox, {});
    fail_over(1);
    wait(overtaken_by.value_or(0ms));
    for (const auto& [to, message] : last) {
      if (overtaken_by) sites[0].region->receive(region_of(1), message, now);
    }
    play(1s);
    return std::ranges::any_of(sites[0].scenes,
                               [](const SceneRecord& record) { return record.scene.truncated; });
  }
};

TEST_F(Handover, TheLastBatchMayBeOvertaken) { EXPECT_FALSE(marks_the_west(15ms)); }

TEST_F(Handover, ItMayNotBeLost) { EXPECT_TRUE(marks_the_west(std::nullopt)); }

// It may have been answering reports for over 100 ms by then.
TEST_F(Handover, ASuccessorThatIsSlowToMakeALinkMarksScenesBriefly) {
  sites[0].scenes.clear();
  sites[1].region->stop_leading(true, now);
  wait(5ms);
  fail_over(1);
  sites[1].mail_delay = 120ms;
  wait(5ms);
  sites[1].mail_delay = {};
  play(1s);
  const bool is_marked =
      std::ranges::any_of(sites[0].scenes, [](const SceneRecord& record) { return record.scene.truncated; });
  EXPECT_TRUE(is_marked);
  EXPECT_FALSE(sites[0].scenes[sites[0].scenes.size() / 2].scene.truncated);
}

TEST_F(Handover, AVehicleThatHasGoneOutOfViewIsNotTakenForSlow) {
  cars.push_back({"passer", {-30, 0}});
  play(100ms);
  cars.pop_back();
  play(300ms);
  EXPECT_FALSE(marks_the_west(0ms));
}

}  // namespace
}  // namespace harborline::region
