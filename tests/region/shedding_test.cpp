// What a region whose vehicles miss turns judges, and what it tells its neighbour.
#include <gtest/gtest.h>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

class MissedTurns : public testing::Test, protected Street {
 protected:
  // The western vehicle is served once in so many rounds, and the eastern one always.
  void play(int rounds, int every, bool located = true) {
    for (Site& site : sites) site.answers.clear();
    Region& west = *sites[0].region;
    for (int round = 0; round < rounds; ++round, wait(100ms)) {
      Report report = report_at({east_m, 0});
      report.range_m = range_m;
      report.objects.push_back({.kind = ObjectClass::kCar, .offset = {ahead_m, 0}});
      if (every > 1) {
        west.locate(report, now.mono);
        west.count_refusal(Refusal::kOverloaded, located);
      }
      if (round % every == 0)
        west.accept({vehicle_id("west"), group_id("", "west")}, report, Waiter{{}, now.mono, true}, now);
      send(1, "east", report_at({30, 0}));
    }
  }
  // Of the eastern vehicle's twenty scenes, once the overload has lasted.
  std::int64_t marked_next_door(bool located = true) {
    play(30, 1);
    play(20, 4, located);
    play(20, 4, located);
    return marked(1);
  }
  std::int64_t marked(std::size_t site) const {
    return std::ranges::count_if(sites.at(site).answers,
                                 [](const auto& one) { return one.second.truncated; });
  }
  std::uint64_t judged_in(int rounds, int every) {
    play(rounds, every);
    const Counters& counters = sites[0].counters;
    const std::uint64_t before = counters.reports - counters.unjudged_reports;
    play(rounds, every);
    return counters.reports - counters.unjudged_reports - before;
  }

  float east_m = -250;
  float range_m = 80;
  float ahead_m = 10;
};

TEST_F(MissedTurns, OutOfItsSightLeaveANeighboursScenesWhole) {
  EXPECT_EQ(marked_next_door(), 0);
  EXPECT_EQ(marked(0), 5);
}

TEST_F(MissedTurns, WithinSightMarkThemUntilTheOverloadEnds) {
  east_m = -120;
  EXPECT_EQ(marked_next_door(), 20);
  play(20, 1);
  play(10, 1);
  EXPECT_EQ(marked(0) + marked(1), 0);
}

TEST_F(MissedTurns, OfASensorThatSeesFarMarkThem) {
  range_m = 220;
  EXPECT_EQ(marked_next_door(), 20);
}

TEST_F(MissedTurns, OfOneThatListsBeyondItsRangeMarkThem) {
  ahead_m = -220;
  EXPECT_EQ(marked_next_door(), 20);
}

TEST_F(MissedTurns, OfAVehicleThatMayBeAnywhereMarkThem) { EXPECT_EQ(marked_next_door(false), 20); }

TEST_F(MissedTurns, MarkThemUntilANewLeaderHasLocatedEverybody) {
  marked_next_door();
  fail_over(0);
  play(8, 4);
  play(4, 4);
  EXPECT_EQ(marked(1), 4);
}

TEST_F(MissedTurns, AreJudgedSeldomAndOftenEnoughToKeepTheirWeight) {
  EXPECT_EQ(judged_in(72, 1), 36);
  for (const int every : {2, 3, 4, 6, 9}) {
    const std::uint64_t judged = judged_in(72, every);
    EXPECT_GE(judged, 8) << every;
    EXPECT_LE(judged, 12) << every;
    for (int turn = 0; turn < 10; ++turn) {
      play(every, every);
      EXPECT_TRUE(sites[0].stamp_of("west")) << every;
    }
  }
}

}  // namespace
}  // namespace harborline::region
