#include "broadcast/watch.h"

#include <gtest/gtest.h>

#include <functional>
#include <optional>

namespace harborline::broadcast {
namespace {

// When a gateway with `own` roads takes over, if the publisher has `theirs` at each time. With none it is
// silent.
std::optional<Duration> takes_over(std::size_t own, const std::function<std::size_t(Duration)>& theirs) {
  const Instant start{1h};
  Watch watch;
  watch.restart(start);
  for (Duration time{}; time < 10s; time += Watch::kBeat) {
    if (theirs(time) > 0) watch.hear(theirs(time), start + time);
    if (watch.should_take_over(own, start + time)) return time;
  }
  return std::nullopt;
}

TEST(AGatewayThatStandsBy, LeavesAnEqualAlone) {
  EXPECT_FALSE(takes_over(9, [](Duration) { return 9; }));
}

TEST(AGatewayThatStandsBy, TakesOverFromASilentOneOnlyIfItHasScenes) {
  const auto until_2s = [](Duration time) { return time <= 2s ? 9 : 0; };
  EXPECT_EQ(takes_over(9, until_2s), 2250ms);
  EXPECT_FALSE(takes_over(0, until_2s));
}

TEST(AGatewayThatStandsBy, TakesOverFromOneThatLacksRoadsForLong) {
  EXPECT_FALSE(takes_over(9, [](Duration time) { return time > 2s && time < 2500ms ? 7 : 9; }));
  EXPECT_EQ(takes_over(9, [](Duration time) { return time > 2s ? 7 : 9; }), 3050ms);
}

}  // namespace
}  // namespace harborline::broadcast
