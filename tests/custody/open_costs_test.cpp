// A known issue of a home that was vouched for. It is expected to fail, after its control.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/custody/regions.h"

namespace harborline::custody {
namespace {

constexpr int kHome = 0;
constexpr int kOld = 1;
constexpr int kReal = 2;
constexpr VehicleId kVehicle{400};  // Its home is region 0 of 4.

void run_without(Regions& city, int cut_off) {
  for (int round = 0; round < 30; ++round) {
    city.tick(100ms);
    for (int index = 0; index < city.count(); ++index) city.commit(index);
    std::erase_if(city.post, [&](const Regions::Posted& posted) {
      return posted.from == cut_off || posted.letter.to == Regions::id(cut_off);
    });
    city.deliver_all();
  }
}

// A dossier moves on and is flagged. Its home and its earlier holder go back to before that, and the home
// confirms the old copy. It then hears of the real one, while the old copy's region is cut off.
bool is_old_copy_recalled(bool home_changes_leader) {
  Regions city{4};
  EXPECT_TRUE(city.wake(kHome, kVehicle));
  city.release(kHome, kVehicle, kOld);
  city.run_rounds(4);
  const std::array old{city[kHome].state, city[kOld].state};
  city.release(kOld, kVehicle, kReal);
  city.run_rounds(4);
  city[kReal].held.at(kVehicle) = {7};
  city.run_rounds(4);

  for (const int region : {kHome, kOld}) {
    city[region].state = old.at(region);
    city.take_over(region);
    city.custody(region).doubt_pointers();
    city.custody(region).ask_homes_again(city.now);
  }
  run_without(city, kReal);
  EXPECT_EQ(city.custody(kHome).towards_holder(kVehicle), Regions::id(kOld));
  city.custody(kReal).ask_homes_again(city.now);
  run_without(city, kOld);
  EXPECT_EQ(city.custody(kHome).towards_holder(kVehicle), Regions::id(kReal));

  if (home_changes_leader) {
    city.take_over(kHome);
    city.custody(kHome).doubt_pointers();
  }
  city.run_rounds(1200);
  EXPECT_TRUE(city[kOld].held.contains(kVehicle)) << "only a region parks what is superseded";
  return city.custody(kOld).is_superseded(kVehicle);
}

// journal/bugs/OH5-two-vouches-fork-a-dossier.md
TEST(OpenCosts, AnOldCopyIsRecalledThoughItsRegionIsCutOffUntilItsHomeChangesLeader) {
  ASSERT_TRUE(is_old_copy_recalled(false));
  const bool recalled = is_old_copy_recalled(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(recalled), "recalled");
}

}  // namespace
}  // namespace harborline::custody
