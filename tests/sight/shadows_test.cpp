#include "sight/shadows.h"

#include <gtest/gtest.h>

#include <random>

#include "sight/reach.h"

namespace harborline::sight {
namespace {

constexpr Size kCar{4.5F, 1.8F, 1.5F};
constexpr Size kTruck{10, 2.5F, 3.5F};

Box box_at(Vec2 centre, Size size, Vec2 axis = {1, 0}, Matter matter = Matter::kVehicle) {
  return {centre, axis, size, 0, matter};
}

// Of the first box.
std::optional<Exposure> expose(const std::vector<Box>& boxes) {
  Shadows shadows;
  shadows.stand(1.6F);
  for (const Box& box : boxes) shadows.add(box);
  shadows.project();
  Exposure exposure;
  return shadows.expose(0, {}, exposure) ? std::optional(exposure) : std::nullopt;
}

TEST(Shadows, ATruckHidesACarAndIsNotHiddenByWhatIsBehindIt) {
  EXPECT_FALSE(expose({box_at({30, 0}, kCar), box_at({15, 0}, kTruck)}));
  EXPECT_EQ(expose({box_at({15, 0}, kCar), box_at({30, 0}, kTruck)})->shares[kFlatWider], 1);
}

TEST(Shadows, OfTwoLorriesSideBySideTheNearerMayHideTheOtherByTheWidestRules) {
  const Size lorry{13, 2.5F, 3.5F};
  const Exposure exposure = expose({box_at({10.5F, -3.5F}, lorry), box_at({7, -7}, lorry)}).value();
  EXPECT_EQ(exposure.shares[kFlat], 1);
  EXPECT_LT(exposure.shares[kFlatWider], 0.7F);
}

TEST(Shadows, ATruckShowsOverACarBySomeRulesAlone) {
  const Exposure exposure = expose({box_at({30, 0}, kTruck), box_at({12, 0}, kCar)}).value();
  EXPECT_EQ(exposure.shares[kFlat], 0);
  EXPECT_EQ(exposure.shares[kTall], 1);
  EXPECT_EQ(exposure.shares[kMiddle], 1);
  EXPECT_EQ(exposure.shares[kIfTaller], 0);
}

TEST(Shadows, PeopleAndDoubtfulBoxesCountOnlyByTheirOwnRules) {
  const Box car = box_at({30, 0}, kCar);
  const Exposure behind_person =
      expose({car, box_at({4, 0}, {0.6F, 0.6F, 1.7F}, {1, 0}, Matter::kPerson)}).value();
  EXPECT_EQ(behind_person.shares[kFlat], 1);
  EXPECT_EQ(behind_person.shares[kPeople], 0);
  EXPECT_EQ(expose({car, box_at({15, 0}, kTruck, {1, 0}, Matter::kUnconfirmed)})->shares[kUnconfirmed], 0);
  EXPECT_EQ(expose({car, box_at({15, 0}, kTruck, {1, 0}, Matter::kNone)})->shares[kUnconfirmed], 1);
}

TEST(Shadows, AWallHidesByItsHeight) {
  for (const auto& [height_m, shows] : {std::pair(0.5F, true), {4.0F, false}, {INFINITY, false}}) {
    Shadows shadows;
    shadows.stand(1.6F);
    shadows.add(box_at({-30, 0}, kCar));
    shadows.add_wall({-10, -40}, {-10, 40}, height_m);
    shadows.project();
    Exposure exposure;
    EXPECT_EQ(shadows.expose(0, {}, exposure) && exposure.shares[kFlat] == 1, shows) << height_m;
  }
}

// How far along the ray it meets the box, or infinity.
float entry_m(const Box& box, Vec2 ray) {
  for (float along_m = 0; along_m < 60; along_m += 0.05F) {
    const Vec2 offset = ray * along_m - box.centre;
    if (std::abs(dot(offset, box.axis)) < box.size.length / 2 &&
        std::abs(cross(offset, box.axis)) < box.size.width / 2)
      return along_m;
  }
  return INFINITY;
}

TEST(Shadows, AgreeWithMarchedRaysInEveryDirection) {
  std::mt19937 random(1);
  const auto between = [&](float low, float high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  for (int trial = 0; trial < 200; ++trial) {
    const float heading_deg = between(0, 360);
    const Box car = box_at(direction_of(heading_deg) * between(25, 45), kCar, direction_of(between(0, 360)));
    const Box truck = box_at(direction_of(heading_deg + between(-30, 30)) * between(8, 17), kTruck,
                             direction_of(between(0, 360)));
    float at_car = 0;
    float open = 0;
    for (float off_deg = -8; off_deg < 8; off_deg += 0.1F) {
      const Vec2 ray = direction_of(heading_deg + off_deg);
      if (std::isinf(entry_m(car, ray))) continue;
      at_car += 1;
      open += std::isinf(entry_m(truck, ray)) ? 1 : 0;
    }
    const auto exposure = expose({car, truck});
    EXPECT_NEAR(exposure ? exposure->shares[kFlat] : std::min(open / at_car, 0.25F), open / at_car, 0.15)
        << trial;
  }
}

Reach reach_with(float fov_deg, std::optional<Vec2> ahead, const std::vector<float>& headings_deg) {
  std::vector<Listed> listed;
  listed.reserve(headings_deg.size());
  for (const float heading_deg : headings_deg) listed.push_back({direction_of(heading_deg) * 40, 1, true});
  Precedent precedent;
  return reach_of({.range_m = 20, .fov_deg = fov_deg}, {}, ahead, listed, 0.1F, precedent);
}

TEST(Reach, ANarrowedClaimExcusesNothingThatTheVehicleSeesPast) {
  const Reach reach = reach_with(60, Vec2{0, 1}, {0, 90, 150, 210, 270});
  EXPECT_NEAR(reach.range_m, 40, 0.01);
  EXPECT_GT(reach.inside_deg({0, -10}), 90);
}

TEST(Reach, AnHonestNarrowFieldIsKept) {
  EXPECT_LT(reach_with(100, Vec2{0, 1}, {-45, 0, 45}).inside_deg({10, 0}), 0);
}

TEST(Reach, APartialSectorWithNoHeadingIsOnlyAsWideAsItsEnrolledField) {
  const std::vector<Listed> listed{{{-10, -30}, 1, true}, {{10, -30}, 1, true}};
  const Report report{.heading_deg = kUnknownHeadingDeg, .fov_deg = 120, .sector_is_partial = true};
  for (const std::optional<Vec2> ahead : {std::optional(Vec2{0, -1}), std::optional<Vec2>()}) {
    Precedent precedent;
    EXPECT_LE(reach_of(report, {}, ahead, listed, 0.1F, precedent).inside_deg({0, -10}), 0);
    EXPECT_GT(reach_of(report, {.min_fov_deg = 90}, ahead, listed, 0.1F, precedent).inside_deg({0, -10}), 10);
  }
}

TEST(Reach, AnEnrolledRangeOverrulesADeclaredGroundButNotAGatewaysExcuse) {
  for (const float fov_deg : {0.0F, 360.0F}) {
    const Report report{.range_m = 0, .fov_deg = fov_deg, .sector_is_partial = true};
    Precedent precedent;
    EXPECT_EQ(reach_of(report, {.min_range_m = 40}, Vec2{0, 1}, {}, 0.1F, precedent).range_m,
              fov_deg > 0 ? 40 : 0);
  }
}

TEST(Reach, AWrongOrUnknownHeadingGivesWayToWhatIsSeen) {
  for (const std::optional<Vec2> ahead : {std::optional(Vec2{0, 1}), std::optional<Vec2>()}) {
    const Reach reach = reach_with(100, ahead, {135, 180, 225});
    EXPECT_GT(reach.inside_deg({0, -10}), 40);
    EXPECT_LT(reach.inside_deg({0, 10}), 0);
  }
}

}  // namespace
}  // namespace harborline::sight
