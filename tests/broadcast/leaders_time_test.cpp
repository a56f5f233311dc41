#include "broadcast/leaders_time.h"

#include <gtest/gtest.h>

namespace harborline::broadcast {
namespace {

TEST(LeadersTime, SetsAGatewayBackOnlyWhileMostOfAtLeastTwoNodesAgree) {
  LeadersTime time;
  Now now{Instant{1h}, from_unix_seconds(1799150000)};
  const auto lead_with = [&](std::initializer_list<Duration> clocks) {
    now = {now.mono + 2s, now.wall + 2s};
    std::uint16_t node = 0;
    for (const Duration clock : clocks) time.hear(NodeId{node++}, now.wall + clock, now.mono, now);
    time.decide(now.mono);
    return time.lead();
  };
  EXPECT_EQ(lead_with({-1s}), 0s);
  EXPECT_EQ(lead_with({-1s, -2s}), 0s);
  EXPECT_EQ(lead_with({-1s, -1s, 0s}), 0s);
  EXPECT_EQ(lead_with({1s, 1s, 1s}), 0s);
  EXPECT_EQ(lead_with({-1s, -1s}), 1s);
  EXPECT_EQ(lead_with({0s, 0s}), 0s);
}

}  // namespace
}  // namespace harborline::broadcast
