#include "host/fleet_clock.h"

#include <gtest/gtest.h>

namespace harborline::host {
namespace {

class FleetClockTest : public testing::Test {
 protected:
  // Each entry is one group's clock error. Reports take 20 ms to arrive.
  void run(Duration span, const std::vector<Duration>& errors) {
    for (const Instant end = mono + span; mono < end; mono += 50ms) {
      const Now now = read();
      for (std::size_t group = 0; group < errors.size(); ++group) {
        clock.observe(GroupId{group}, truth() - 20ms + errors[group], now);
      }
    }
  }

  WallTime truth() const { return from_unix_seconds(1799150000) + mono.time_since_epoch(); }
  Now read() { return clock.correct({mono, truth() + node_error}); }

  FleetClock clock;
  Instant mono{1h};
  Duration node_error{};
  const std::vector<Duration> honest{0ms, 0ms, 0ms, 0ms};
};

TEST_F(FleetClockTest, ARightClockIsLeftAlone) {
  run(2s, {0ms, 10ms, -30ms, 18s});
  EXPECT_EQ(clock.offset(), 0ms);
}

TEST_F(FleetClockTest, ANodeThatIsAnHourOutFollowsTheFleet) {
  node_error = 1h;
  run(400ms, honest);
  EXPECT_EQ(read().wall, truth());
  EXPECT_EQ(clock.offset(), -1h);
}

TEST_F(FleetClockTest, ABurstFromAStalledLinkDoesNotMoveItAndAClockAsFarAheadDoes) {
  const std::vector<Duration> late(4, -1200ms);
  run(1s, honest);
  run(200ms, late);
  run(1s, {});
  EXPECT_EQ(clock.offset(), 0ms);
  run(650ms, late);
  EXPECT_EQ(clock.offset(), -1200ms);
}

TEST_F(FleetClockTest, AJumpOfTheNodesClockDoesNotReachTheTimeLine) {
  run(1s, honest);
  node_error = -7s;
  EXPECT_EQ(read().wall, truth());
  run(10s, honest);
  node_error = 0s;
  EXPECT_EQ(read().wall, truth());
}

TEST_F(FleetClockTest, OneVehicleThatAgreesWithTheNodeEndsACorrection) {
  run(1s, {-1h, -1h, 0ms});
  ASSERT_EQ(clock.offset(), -1h);
  run(400ms, {0ms});
  EXPECT_EQ(clock.offset(), 0ms);
}

TEST_F(FleetClockTest, AFollowerWithNoVehiclesGoesByItsLeader) {
  for (const Duration error : {Duration{1h}, Duration{2s}, Duration{-2s}}) {
    clock = {};
    node_error = error;
    for (int second = 0; second < 20; ++second) {
      clock.hear_leader(truth(), read());
      run(1s, {});
    }
    EXPECT_EQ(read().wall, truth());
    EXPECT_FALSE(clock.attested(read())) << "hearsay is not passed on";
  }
}

TEST_F(FleetClockTest, ALeadersWordDoesNotOutweighAVehicleThatAgreesWithTheNode) {
  for (int second = 0; second < 5; ++second) {
    clock.hear_leader(truth() + 1h, read());
    run(1s, {0ms});
  }
  EXPECT_EQ(clock.offset(), 0ms);
}

TEST_F(FleetClockTest, OneVehicleKeepsAJumpOutOfTheTimeLine) {
  run(1s, {0ms});
  node_error = 1h;
  run(20s, {0ms});
  EXPECT_EQ(read().wall, truth());
}

TEST_F(FleetClockTest, TwoLiarsAloneCannotMoveIt) {
  run(2s, {1h, 1h});
  EXPECT_EQ(clock.offset(), 0ms);
}

}  // namespace
}  // namespace harborline::host
