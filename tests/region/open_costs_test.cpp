// Known issues that take two regions. Each is expected to fail, after its control.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "custody/limits.h"
#include "tests/region/cast.h"
#include "trust/decisions.h"

namespace harborline::region {
namespace {

constexpr Vec2 kPerson{-26, 11};

// The eastern region is cut off while it is empty, and its two members on this side hear no leader. Then
// three seconders set out there, and a person comes whom three in the west hide.
bool is_honest_flagged(bool is_cut) {
  Cast street;
  const auto hide = [](std::vector<Cast::Thing>& seen) {
    std::erase_if(seen, [](const Cast::Thing& thing) { return thing.kind == ObjectClass::kPedestrian; });
  };
  street.cars = {{"honest", {-28, 0}}};
  for (const Vec2 place : {Vec2{-45, 0}, {-42, 22}, {-12, 20}})
    street.cars.push_back({.name = fmt::format("hider{}", place.x), .place = place, .tamper = hide});
  street.play(4s);
  street.cut(is_cut);
  if (is_cut) street.sites[0].unserved = {45, std::vector<fusion::Whereabouts>{}};
  street.play(1s);
  for (const Vec2 place : {Vec2{2, 10}, {3, -8}, {4, 32}, {6, 1}})
    street.cars.push_back({fmt::format("seconder{}", place.x), place});
  street.play(3s);
  street.things = {{ObjectClass::kPedestrian, kPerson}};
  street.play(6s);
  return std::ranges::count(street.sites[0].flags, vehicle_id("honest"), &FlagRecord::vehicle) > 0;
}

// journal/bugs/RA2-a-stopped-neighbour-frees-liars.md
TEST(OpenCosts, ThreeHidersFrameNobodyWhoseSecondersSetOutBeyondACut) {
  ASSERT_FALSE(is_honest_flagged(false));
  const bool flagged = is_honest_flagged(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(flagged), "flagged");
}

// A vehicle is flagged at its home, and stays there. No disk goes back.
bool is_cleared_after_a_power_cut(bool other_region_is_stuck) {
  Street street;
  const VehicleId liar = vehicle_id("liar");
  const std::size_t site = custody::home_of(liar, 2) == street.region_of(0) ? 0 : 1;
  const float home_m = site == 0 ? -250 : 250;
  Street::Site& home = street.sites.at(site);
  street.gather(home_m, 2s);
  street.gather(home_m, 3500ms, true);
  street.sites.at(1 - site).cut_off = other_region_is_stuck;
  street.restart(site);
  street.gather(home_m, 15s);
  EXPECT_EQ(home.stamp_of("liar").value().flags, 1U);
  const trust::Seen seen = trust::seen_in(home.region->holdings().all().at(liar).dossier);
  const FlagEvent clear{liar, 1, street.now.wall, "ada", "a false flag"};
  home.region->receive(RegionId{}, inquiry(liar, {}, clear, seen), street.now);
  street.gather(home_m, 3s);
  const bool is_cleared = home.stamp_of("liar").value().flags == 0;
  EXPECT_EQ(home.findings.back().refusal.empty(), is_cleared) << "its operator is told";
  return is_cleared;
}

// journal/bugs/KO1-a-clear-lands-on-a-homes-old-copy.md
TEST(OpenCosts, AFlagCanBeClearedAtItsHomeWhileAnotherRegionIsStuck) {
  ASSERT_TRUE(is_cleared_after_a_power_cut(false));
  const bool cleared = is_cleared_after_a_power_cut(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cleared), "cleared");
}

}  // namespace
}  // namespace harborline::region
