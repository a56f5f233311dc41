// The way between a node and the vehicles is slow, while its links to other nodes are sound.
#include <gtest/gtest.h>

#include "tests/faults/long_road.h"

namespace harborline::faults {
namespace {

class SlowRadio : public testing::Test {
 protected:
  static constexpr int kNodes = 5;
  // Behind a quicker radio, vehicles have time to go round by way of a follower.
  static constexpr Duration kUsualDelay = 25ms;

  // Each of the other regions has one.
  void set_out(int cars_in_the_first) {
    road.radio_delay = kUsualDelay;
    for (int car = 0; car < cars_in_the_first; ++car) road.add_car(0);
    for (int region = 1; region < kNodes; ++region) road.add_car(region);
    road.world.run_for(3s);
    first_takeovers_ = takeovers();
  }
  std::uint64_t takeovers() const {
    std::uint64_t all = 0;
    for (const LongRoad::Node& node : road.nodes) all += node.host().counters().takeovers;
    return all - first_takeovers_;
  }
  int fresh_in(Duration span) {
    road.cars.front().fresh = 0;
    road.world.run_for(span);
    return road.cars.front().fresh;
  }
  // A sudden delay would pass for a crash.
  void slow_down(LongRoad::Node& node) {
    for (; node.extra_radio_delay < 80ms; road.world.run_for(250ms)) node.extra_radio_delay += 5ms;
  }

  LongRoad road{kNodes};
  LongRoad::Node& leader = road.preferred_node(0, 0);

 private:
  std::uint64_t first_takeovers_ = 0;
};

TEST_F(SlowRadio, ItsNodeGivesWayAndTriesAgainEverMoreSeldomUntilItIsMended) {
  set_out(3);
  slow_down(leader);
  road.world.run_for(8s);
  EXPECT_EQ(leader.host().counters().regions_led, 0);
  EXPECT_GE(fresh_in(100s), 800);
  EXPECT_LE(takeovers(), 5);
  leader.extra_radio_delay = {};
  road.world.run_for(90s);
  EXPECT_EQ(leader.host().counters().regions_led, 1);
  EXPECT_GE(fresh_in(2s), 19);
}

TEST_F(SlowRadio, NothingMovesIfAllAreAsSlowAndEachSaysThatItServesNobody) {
  set_out(3);
  for (; road.radio_delay < 80ms; road.world.run_for(250ms)) road.radio_delay += 5ms;
  road.world.run_for(15s);
  EXPECT_EQ(takeovers(), 0);
  for (const LongRoad::Node& node : road.nodes) EXPECT_EQ(node.host().counters().regions_unserved, 1);
  road.radio_delay = kUsualDelay;
  road.world.run_for(3s);
  for (const LongRoad::Node& node : road.nodes) EXPECT_EQ(node.host().counters().regions_unserved, 0);
}

TEST_F(SlowRadio, NorOnTheWordOfTwoVehicles) {
  set_out(2);
  slow_down(leader);
  road.world.run_for(15s);
  EXPECT_EQ(takeovers(), 0);
}

}  // namespace
}  // namespace harborline::faults
