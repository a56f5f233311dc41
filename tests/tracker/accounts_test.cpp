// In a crowd that is heard seldom, only what may have changed is counted again.
#include <gtest/gtest.h>

#include "tracker/tracker.h"

namespace harborline::tracker {
namespace {

class SlowCrowd : public testing::Test {
 protected:
  static constexpr int kWitnesses = 10;

  SlowCrowd() {
    for (int bus = 0; bus < 20; ++bus) buses.push_back(list(bus, 12, kWitnesses));
    end_round();
  }

  Slot list(int bus, float length_m, int vehicles) {
    View view;
    for (; vehicles > 0; --vehicles, ++next_) {
      view = {.sender = {VehicleId{next_}, GroupId{next_}}, .measured = now};
      view.interval = view.next_within = kLongestInterval;
      view.claims.push_back({.position = {30 * static_cast<float>(bus), 0},
                             .size = {length_m, 2.5F, 3},
                             .variance = 0.1F,
                             .kind = ObjectClass::kBus,
                             .sure = true});
      tracker.locate_aligned(view, now);
      tracker.update(view, Stamp{1, 0.9F}, now);
    }
    return view.claims.front().slot;
  }
  void end_round() { tracker.end_round(now += 100ms); }
  std::size_t accounts_of(Slot slot) { return tracker.accounts().of(slot, tracker.tracks()[slot]).size(); }

  RollCall roll;
  Tracker tracker{RegionId{0}, 1, roll};
  Instant now{1h};
  std::vector<Slot> buses;

 private:
  std::uint64_t next_ = 1;
};

TEST_F(SlowCrowd, ASettledTrackKeepsItsAccounts) {
  end_round();
  EXPECT_FALSE(tracker.accounts().are_new(buses[3]));
  EXPECT_EQ(accounts_of(buses[3]), kWitnesses);
  EXPECT_TRUE(tracker.tracks()[buses[3]].borne_out.size);
}

TEST_F(SlowCrowd, ANewObjectAndANewDisputeAreCountedInTheNextRound) {
  const Slot newcomer = list(25, 12, 3);
  list(3, 18, kWitnesses);
  end_round();
  EXPECT_TRUE(tracker.tracks()[newcomer].borne_out.size);
  EXPECT_EQ(accounts_of(buses[3]), 2 * kWitnesses);
  EXPECT_FALSE(tracker.tracks()[buses[3]].borne_out.size);
}

TEST_F(SlowCrowd, WitnessesThatAreFlaggedTakeTheirAccountsWithThem) {
  for (std::uint64_t vehicle = 1; vehicle < kWitnesses; ++vehicle)
    tracker.voters().restamp(*tracker.voters().find(VehicleId{vehicle}), Stamp{2, 0.1F});
  end_round();
  EXPECT_EQ(accounts_of(buses[0]), 1);
  EXPECT_FALSE(tracker.tracks()[buses[0]].borne_out.size);
}

}  // namespace
}  // namespace harborline::tracker
