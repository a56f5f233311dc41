// A decision that takes two regions.
#include <gtest/gtest.h>

#include "custody/limits.h"
#include "judge/decisions.h"
#include "tests/region/cast.h"

namespace harborline::region {
namespace {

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
  const judge::Seen seen = judge::seen_in(home.region->holdings().all().at(liar).dossier);
  const FlagEvent clear{liar, 1, street.now.wall, "ada", "a false flag"};
  home.region->receive(RegionId{}, inquiry(liar, {}, clear, seen), street.now);
  street.gather(home_m, 3s);
  const bool is_cleared = home.stamp_of("liar").value().flags == 0;
  EXPECT_EQ(home.findings.back().refusal.empty(), is_cleared) << "its operator is told";
  return is_cleared;
}

// journal/bugs/KO1-a-clear-lands-on-a-homes-old-copy.md
TEST(Decisions, AFlagCanBeClearedAtItsHomeWhileAnotherRegionIsStuck) {
  ASSERT_TRUE(is_cleared_after_a_power_cut(false));
  EXPECT_TRUE(is_cleared_after_a_power_cut(true));
}

}  // namespace
}  // namespace harborline::region
