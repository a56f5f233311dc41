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

TEST(NullTrust, AVehicleWhoseBodyHasTwoTracksDoesNotHideItself) {
  Bench bench;
  Look body = agreed(ObjectClass::kCar, {}, 101);
  body.listing = Listing::kOwnBody;
  body.others = {};
  body.since_witnessed_s = 100;
  std::vector looks{body, hidden(agreed(ObjectClass::kCar, {1.5F, 0}, 102)), truck(),
                    agreed(ObjectClass::kCar, {0, -20}, 103)};
  EXPECT_FALSE(bench.judge.judge({bench.sender, {}, {}, {1, 0}, kReportS, {}, looks}, bench.dossier).lost);
  EXPECT_EQ(looks[1].miss_nats, 0);
}

}  // namespace
}  // namespace harborline::trust
