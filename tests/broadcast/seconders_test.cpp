#include "broadcast/seconders.h"

#include <gtest/gtest.h>

namespace harborline::broadcast {
namespace {

TEST(Seconders, BearOutOnlyATimeOfDayThatAgreesWithTheirOwn) {
  const Now heard{Instant{1h}, from_unix_seconds(1'800'000'000)};
  const auto stamp = [&](Duration later, Duration error) {
    return Now{heard.mono + later, heard.wall + later + error};
  };
  Seconders seconders;
  for (const std::size_t member : {0, 1}) seconders.hear(member, heard.wall - 20ms, heard);
  EXPECT_FALSE(seconders.bear_out(heard));
  seconders.hear(2, heard.wall - 20ms, heard);
  EXPECT_TRUE(seconders.bear_out(stamp(1s, 0s)));
  EXPECT_FALSE(seconders.bear_out(stamp(2s, 0s)));
  for (const Duration error : {-3000ms, -700ms, 700ms, 3000ms})
    EXPECT_FALSE(seconders.bear_out(stamp(100ms, error))) << error / 1ms;
}

}  // namespace
}  // namespace harborline::broadcast
