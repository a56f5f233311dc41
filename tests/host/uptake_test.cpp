#include "host/uptake.h"

#include <gtest/gtest.h>

namespace harborline::host {
namespace {

// Whether a new leader serves nobody, after a second in which so many vehicles take turns to report in vain.
bool serves_nobody_among(std::uint32_t vehicles) {
  Uptake uptake;
  Instant now{1h};
  for (std::uint32_t turn = 0; turn < 20; ++turn, now += 50ms)
    uptake.heard({.sender = {VehicleId{turn % vehicles}}, .sequence = turn / vehicles}, now);
  return uptake.serves_nobody(now);
}

TEST(Uptake, ANewLeaderSoonKnowsThatQuickSendersTakeNothing) { EXPECT_TRUE(serves_nobody_among(2)); }

TEST(Uptake, ItWaitsForSlowSendersToReportAgain) { EXPECT_FALSE(serves_nobody_among(20)); }

}  // namespace
}  // namespace harborline::host
