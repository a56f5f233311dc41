#include <gtest/gtest.h>

#include "tests/trust/bench.h"

namespace harborline::trust {
namespace {

// Witnesses see it where the vehicle's sensor is.
Look over_the_sensor() { return hidden(agreed(ObjectClass::kTruck, {1, 0}, 102)); }

TEST(NullTrust, ABlindedVehicleIsStillJudgedOnWhatItClaims) {
  Bench bench;
  EXPECT_LE(bench.seconds_to_catch([](int) { return std::vector{over_the_sensor(), phantom()}; }), 3);
}

TEST(NullTrust, ABlindedVehicleAnswersForNoMissAndWorksNoFlagOff) {
  Bench bench;
  bench.dossier.flags_raised = 1;
  bench.dossier.open_flags = {{.serial = 1}};
  bench.play(20, {over_the_sensor(), hidden()});
  ASSERT_EQ(bench.dossier.open_flags.size(), 1);
  EXPECT_EQ(bench.dossier.open_flags[0].agreed_s, 0);
}

}  // namespace
}  // namespace harborline::trust
