// The shadow of a box whose height is in doubt.
#include "trust/occluders.h"

#include <gtest/gtest.h>

#include "trust/parameters.h"

namespace harborline::trust {
namespace {

// Of the box that a car in doubt casts besides its likeliest. Zero if there is no doubt.
float height_in_doubt(bool witnesses_give_it, bool the_vehicle_does) {
  const Figure car{.position = {8, 0}, .axis = {0, 1}, .size = {4.5F, 1.8F, 1.5F}, .kind = ObjectClass::kCar};
  Look look{.listing = Listing::kListed, .others = {.seen = 3, .sized = 3}, .reference = car, .claim = car};
  look.reference.has_height = witnesses_give_it;
  look.claim.has_height = the_vehicle_does;
  const Identity sender;
  const Report report;
  const auto box = largest_box({sender, report, {}, {1, 0}, kReportS, {}, {&look, 1}}, look);
  return box ? box->size.height : 0;
}

TEST(Height, ThatNobodyGivesMayBeAVans) { EXPECT_GT(height_in_doubt(false, false), 1.8F); }

TEST(Height, ThatOnlyTheVehicleLeavesOutIsNoExcuse) { EXPECT_EQ(height_in_doubt(true, false), 0); }

TEST(Height, ThatTheVehicleGivesEndsTheDoubt) { EXPECT_EQ(height_in_doubt(false, true), 0); }

}  // namespace
}  // namespace harborline::trust
