#include "region/time_line.h"

#include <gtest/gtest.h>

#include "tracker/parameters.h"

namespace harborline::region {
namespace {

constexpr Instant kStart{1h};

WallTime truth(Instant instant) { return from_unix_seconds(1799150000) + instant.time_since_epoch(); }

TEST(TimeLine, AReportThatWasAgedWronglyCountsForAsLongAsItsTracksCanLast) {
  for (const Duration error : {380ms, -380ms}) {
    TimeLine line;
    const Instant wrong_at = kStart + 190ms;
    for (Instant now = kStart; now < kStart + 3s; now += 10ms) {
      line.note(truth(now) + (now == wrong_at ? error : 0s), now, false, now);
      if (now > wrong_at + tracker::kTrackLifetime && now < wrong_at + 1600ms) continue;
      ASSERT_EQ(line.agrees_with({now, truth(now)}), now < wrong_at || now >= wrong_at + 1600ms);
    }
  }
}

TEST(TimeLine, AVehicleThatPostdatesItsReportsMarksNothing) {
  TimeLine line;
  line.note(truth(kStart) + 1h, kStart, true, kStart);
  EXPECT_TRUE(line.agrees_with({kStart, truth(kStart)}));
}

}  // namespace
}  // namespace harborline::region
