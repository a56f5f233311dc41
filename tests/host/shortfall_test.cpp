#include <gtest/gtest.h>

#include "host/meter.h"

namespace harborline::host {
namespace {

TEST(Shortfall, OnlyABusyLaneNeedsMoreForWhatItHasLeftUndone) {
  Shortfall shortfall;
  region::Counters counters;
  const auto share_after = [&](int unjudged, int dropped, float used) {
    counters.reports += 1000;
    counters.unjudged_reports += unjudged;
    counters.refused[raw(Refusal::kOverloaded)] += dropped;
    shortfall.read(counters, used);
    return shortfall.share();
  };
  EXPECT_NEAR(share_after(200, 400, 1), 0.3F, 0.01F);
  EXPECT_EQ(share_after(0, 0, 1), 0);
  EXPECT_EQ(share_after(200, 400, 0.4F), 0);
  EXPECT_EQ(share_after(0, 100'000, 1), 0.5F);
}

}  // namespace
}  // namespace harborline::host
