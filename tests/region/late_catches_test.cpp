// Liars beside slow links, silent regions and vehicles that have fallen silent.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

class Inventor : public Cast {
 public:
  // The first car invents a person.
  bool is_caught_in_time(Vec2 place, Duration limit = 3s) {
    cars[0].tamper = [=](std::vector<Thing>& seen) { seen.push_back({ObjectClass::kPedestrian, place}); };
    play(limit);
    return sites[0].region->holdings().all().at(vehicle_id(cars[0].name)).dossier.stamp().down_weighted();
  }
  void gather_round(Vec2 place) {
    cars = {{"liar", place + Vec2{-15, -7}},
            {"a", place + Vec2{15, -7}},
            {"b", place + Vec2{-15, 7}},
            {"c", place + Vec2{15, 7}}};
  }
};

constexpr Vec2 kFarWest{-450, 1};

bool is_caught_by_slow_neighbours(Duration link) {
  Inventor street;
  for (Street::Site& site : street.sites) site.mail_delay = link;
  street.cars = {{"liar", {-10, 20}}};
  for (const Vec2 place : {Vec2{20, 0}, {22, 18}, {12, -10}, {11, 26}})
    street.cars.push_back({"east" + std::to_string(street.cars.size()), place, 45, 5});
  street.play(4s);
  return street.is_caught_in_time({-3, 9});
}

// Expected to fail: journal/bugs/YC3-a-slow-link-keeps-a-region-in-doubt.md.
TEST(LateCatches, ANeighboursWitnessesConvictOverASlowLink) {
  ASSERT_TRUE(is_caught_by_slow_neighbours(10ms));
  const bool caught = is_caught_by_slow_neighbours(150ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(caught), "caught");
}

enum class Silent : std::uint8_t { kStay, kVanish };

// They stop as the leader changes.
bool is_caught_beside_silent_ones_on_trial(int count, Silent silent, Duration limit) {
  Inventor street;
  street.gather_round(kFarWest);
  for (int one = 0; one < count; ++one) {
    street.cars.push_back({.name = "on trial " + std::to_string(one),
                           .place = kFarWest + Vec2{10.0F * static_cast<float>(one) - 25, -30},
                           .on_trial = true});
  }
  street.play(3s);
  for (Cast::Car& car : std::span(street.cars).subspan(4)) car.is_heard = [] { return false; };
  if (silent == Silent::kVanish) street.cars.resize(4);
  street.fail_over(0);
  return street.is_caught_in_time(kFarWest, limit);
}

TEST(LateCatches, VehiclesOnTrialThatFallSilentInATakeoverDelayNone) {
  ASSERT_TRUE(is_caught_beside_silent_ones_on_trial(0, Silent::kStay, 2700ms));
  EXPECT_TRUE(is_caught_beside_silent_ones_on_trial(6, Silent::kStay, 2700ms));
}

TEST(LateCatches, VehiclesOnTrialThatVanishInATakeoverMakeNoCatchLate) {
  EXPECT_TRUE(is_caught_beside_silent_ones_on_trial(6, Silent::kVanish, 3s));
}

// Four more regions have no leader. They are out of the usual sensors' reach, and within that of the longest.
TEST(LateCatches, ManySilentRegionsFarOffDelayNone) {
  Inventor street;
  street.gather_round(kFarWest);
  street.play(3s);
  street.add_road(0, {"spur", {{-500, 0}, {-510, 0}}, street.region_of(0)});
  CityPlan plan = street.sites[0].city.value().plan();
  for (const float north : {-220.0F, -160.0F, 160.0F, 220.0F}) {
    plan.segments.push_back({"far" + std::to_string(plan.region_count),
                             {{-500, north}, {-400, north}},
                             static_cast<RegionId>(plan.region_count)});
    ++plan.region_count;
  }
  street.cut();
  street.sites[0].region.reset();
  street.sites[0].city.emplace(plan);
  street.fail_over(0);
  street.play(3s);
  EXPECT_TRUE(street.is_caught_in_time(kFarWest));
}

}  // namespace
}  // namespace harborline::region
