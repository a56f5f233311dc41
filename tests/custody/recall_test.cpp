// A home that has gone back recalls the old copies that it has confirmed, whoever leads it.
#include <gtest/gtest.h>

#include "base/codec.h"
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

enum class NewLeader : std::uint8_t { kNever, kBeforeItHears, kOnceItHasHeard };

// A dossier moves on and is flagged. Its home and its earlier holder go back to before that, and the home
// confirms the old copy. It then hears of the real one, while the old copy's region is cut off.
bool is_old_copy_recalled(NewLeader at_home) {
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
    city[region].state[kDoubtKey] = encode(Epoch{9});
    city.take_over(region);
    city.custody(region).doubt_pointers();
    city.custody(region).ask_homes_again(city.now);
  }
  run_without(city, kReal);
  EXPECT_EQ(city.custody(kHome).towards_holder(kVehicle), Regions::id(kOld));
  if (at_home == NewLeader::kBeforeItHears) city.take_over(kHome);
  city.custody(kReal).ask_homes_again(city.now);
  run_without(city, kOld);
  EXPECT_EQ(city.custody(kHome).towards_holder(kVehicle), Regions::id(kReal));

  if (at_home == NewLeader::kOnceItHasHeard) city.take_over(kHome);
  run_without(city, kOld);
  EXPECT_FALSE(city.custody(kHome).idle()) << "a region that sleeps tells nobody";
  city.run_rounds(1200);
  EXPECT_TRUE(city[kOld].held.contains(kVehicle)) << "only a region parks what is superseded";
  if (!city.custody(kOld).is_superseded(kVehicle)) return false;
  city.park(kOld, kVehicle);
  city.run_rounds(30);
  const TableEntries doubts = entries_of(city[kHome].state, kDoubtKey.table);
  EXPECT_EQ(std::distance(doubts.begin(), doubts.end()), 1) << "a recall that is over leaves nothing";
  EXPECT_TRUE(city.custody(kHome).idle());
  return true;
}

// journal/bugs/OH5-two-vouches-fork-a-dossier.md
TEST(Recall, AnOldCopyIsRecalledThoughItsRegionIsCutOffUntilItsHomeChangesLeader) {
  EXPECT_TRUE(is_old_copy_recalled(NewLeader::kNever));
  EXPECT_TRUE(is_old_copy_recalled(NewLeader::kOnceItHasHeard));
}

TEST(Recall, OrThoughOnlyALaterLeaderHearsOfTheRealOne) {
  EXPECT_TRUE(is_old_copy_recalled(NewLeader::kBeforeItHears));
}

}  // namespace
}  // namespace harborline::custody
