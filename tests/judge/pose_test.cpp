#include "sight/pose.h"

#include <gtest/gtest.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

// A car that three witnesses see lying east and west.
struct Posed {
  Posed() { looks[0].listing = Listing::kOwnBody; }
  Examination facing(Vec2 ahead) { return {sender, report, {}, ahead, kReportS, {}, looks}; }

  Identity sender;
  Report report;
  std::vector<Look> looks{agreed(ObjectClass::kCar, {}, 1)};
};

TEST(Pose, ASensorIsNoLowerThanWitnessesSeeItsVehicleToBe) {
  Posed car;
  car.report.size.height = 0.1F;
  EXPECT_GT(sensor_height_m(car.facing({1, 0})), 1.3F);
  car.looks[0].others.seen = 1;
  EXPECT_LT(sensor_height_m(car.facing({1, 0})), 0.3F);
}

TEST(Pose, AHeadingGivesWayToHowWitnessesSeeTheVehicleLieOrDrive) {
  Posed car;
  EXPECT_EQ(heading_of(car.facing({0.1F, 0.99F})), (Vec2{1, 0}));
  car.looks[0].reference.velocity = {2, 0};
  EXPECT_EQ(heading_of(car.facing({-1, 0})), (Vec2{-1, 0})) << "It may be reversing";
  car.looks[0].reference.velocity = {8, 0};
  EXPECT_EQ(heading_of(car.facing({-1, 0})), (Vec2{1, 0}));
}

TEST(Pose, NoClaimOfRangeMakesADossierUnreadable) {
  Bench bench;
  const Report report{.range_m = 1e30F};
  bench.try_report({bench.sender, report, {}, {1, 0}, kReportS, {}, {}});
  EXPECT_TRUE(read_dossier(stored(bench.dossier)));
}

}  // namespace
}  // namespace harborline::judge
