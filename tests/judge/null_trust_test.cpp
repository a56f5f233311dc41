#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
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

TEST(NullTrust, AVerdictNamesItsCause) {
  Bench bench;
  const auto cause_at = [&](Vec2 position, std::vector<Look> looks) {
    return bench.try_report({bench.sender, {}, position, {1, 0}, kReportS, {}, looks}).cause;
  };
  EXPECT_EQ(cause_at({}, {truck()}), std::nullopt);
  EXPECT_EQ(cause_at({}, {over_the_sensor(), hidden(), Bench::parked(4)}), Cause::kBlinded);
  EXPECT_EQ(cause_at({150, 0}, {}), Cause::kLostPosition);
}

TEST(NullTrust, AVehicleWhoseBodyHasTwoTracksDoesNotHideItself) {
  Bench bench;
  Look body = agreed(ObjectClass::kCar, {}, 101);
  body.listing = Listing::kOwnBody;
  body.others = {};
  body.since_witnessed_s = 100;
  std::vector looks{body, hidden(agreed(ObjectClass::kCar, {1.5F, 0}, 102)), truck(),
                    agreed(ObjectClass::kCar, {0, -20}, 103)};
  EXPECT_FALSE(bench.try_report({bench.sender, {}, {}, {1, 0}, kReportS, {}, looks}).lost());
  EXPECT_EQ(bench.vote_on(1).nats, 0);
}

}  // namespace
}  // namespace harborline::judge
