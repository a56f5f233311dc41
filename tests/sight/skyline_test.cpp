#include "sight/skyline.h"

#include <gtest/gtest.h>

#include "city/plane.h"

namespace harborline::sight {
namespace {

constexpr Box kTruck{{0, 30}, {1, 0}, {10, 2.5F, 3.5F}, 0, Matter::kVehicle};

Box car(Vec2 place, float height_m) { return {place, {1, 0}, {4.5F, 1.8F, height_m}, 0, Matter::kVehicle}; }

CloseView view_past(const Box& box, float height_sigma_m = 0.02F, const Box& truck = kTruck) {
  Skyline skyline(truck, 1.5F, 0.02F);
  skyline.add(box, 0.1F, height_sigma_m);
  return skyline.beside({});
}

float feature(const CloseView& view, std::string_view name) {
  return view.at(std::ranges::find(kCloseFeatures, name, &FeatureTraits::name) - kCloseFeatures.begin());
}

TEST(Skyline, ATruckShowsOverANearCarOnlyToASensorThatIsHighEnough) {
  const CloseView view = view_past(car({0, 4}, 1.8F));
  EXPECT_EQ(feature(view, "past_any"), 0);
  EXPECT_EQ(feature(view, "past_tall"), 1);
  EXPECT_EQ(feature(view, "top_from_low"), 0);
  EXPECT_EQ(feature(view, "middle_from_high"), 1);
  EXPECT_NEAR(feature(view, "rise_m"), 0.3, 1e-5);
  EXPECT_EQ(feature(view, "height_m"), 3.5);
}

TEST(Skyline, TheSameCarHidesOnlyTheLowerPartFromFartherOff) {
  const CloseView view = view_past(car({0, 12}, 1.8F));
  EXPECT_EQ(feature(view, "top_from_low"), 1);
  EXPECT_LT(feature(view, "middle_from_low"), 0.05);
  EXPECT_NEAR(feature(view, "area_from_low"), 0.33, 0.05);
}

TEST(Skyline, AGuessedHeightLeavesDoubt) {
  EXPECT_EQ(feature(view_past(car({0, 4}, 1.5F)), "centre_over"), 1);
  EXPECT_NEAR(feature(view_past(car({0, 4}, 1.5F), 0.3F), "centre_over"), 0.8, 0.05);
}

TEST(Skyline, HidesAsManyRaysAsABoxCovers) {
  const CloseView view = view_past(car({2.25F, 12}, 3.5F));
  EXPECT_NEAR(feature(view, "past_tall"), 0.5, 0.02);
  EXPECT_EQ(feature(view, "least_past_tall"), 0);
  EXPECT_NEAR(feature(view, "centre_from_tall_sigmas"), 0, 0.01);
}

TEST(Skyline, WhatIsBehindTheTruckOrTheSensorOrAsideHidesNothing) {
  const Skyline open(kTruck, 1.5F, 0.02F);
  EXPECT_TRUE(open.may_meet({3, 12}, 2));
  for (const Vec2 place : {Vec2{0, 40}, Vec2{0, -8}, Vec2{12, 12}, Vec2{-12, 12}}) {
    EXPECT_FALSE(open.may_meet(place, 2));
    EXPECT_EQ(view_past(car(place, 4)), open.beside({}));
  }
}

TEST(Skyline, IsTheSameWhicheverWayTheStreetRuns) {
  const Box van = car({1.5F, 9}, 1.85F);
  const CloseView straight = view_past(van, 0.1F);
  for (const float degrees : {17.0F, 90.0F, 200.0F}) {
    const auto turned = [&](Box box) {
      box.centre = turned_clockwise(box.centre, degrees);
      box.axis = turned_clockwise(box.axis, degrees);
      return box;
    };
    const CloseView view = view_past(turned(van), 0.1F, turned(kTruck));
    for (std::size_t index = 0; index < view.size(); ++index)
      EXPECT_NEAR(view[index], straight[index], 0.01) << kCloseFeatures[index].name;
  }
}

}  // namespace
}  // namespace harborline::sight
