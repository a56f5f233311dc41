#include "console/ledger.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace harborline::console {
namespace {

constexpr VehicleId kLiar{1};
constexpr VehicleId kOther{2};

FlagRecord flag(VehicleId vehicle, std::uint32_t serial, Duration time) {
  return {vehicle, serial, WallTime{time}};
}

std::string cleared_for(const Ledger& ledger, VehicleId vehicle, std::uint32_t serial) {
  return ledger.find(vehicle, serial)->clearance.value_or(FlagEvent{.reason = "still open"}).reason;
}

TEST(Ledger, AFlagIsClearedByTheFirstClearanceThatReachesItInAnyRegion) {
  const Ledger ledger = join(
      {{RegionId{0},
        {.flags = {flag(kLiar, 1, 1s), flag(kLiar, 2, 2s), flag(kLiar, 3, 4s), flag(kLiar, 4, 6s),
                   flag(kOther, 1, 1s)}}},
       {RegionId{5},
        {.events = {{kLiar, 2, WallTime{3s}, "ann", "first"}, {kLiar, 3, WallTime{5s}, "bo", "second"}}}}},
      {});
  EXPECT_EQ(cleared_for(ledger, kLiar, 1), "first");
  EXPECT_EQ(cleared_for(ledger, kLiar, 2), "first");
  EXPECT_EQ(cleared_for(ledger, kLiar, 3), "second");
  EXPECT_EQ(cleared_for(ledger, kLiar, 4), "still open");
  EXPECT_EQ(cleared_for(ledger, kOther, 1), "still open");
  EXPECT_EQ(ledger.open_count(), 2);
}

TEST(Ledger, TwoLeadersOfOneRegionGiveEachRecordOnceAndTheNewestFlagFirst) {
  const Bytes vouch = encode(replica::VouchRecord{.by = "ann"});
  const Ledger ledger =
      join({{RegionId{0}, {.flags = {flag(kLiar, 1, 1s)}, .vouches = {vouch}}},
            {RegionId{0}, {.flags = {flag(kLiar, 1, 1s), flag(kOther, 1, 2s)}, .vouches = {vouch}}}},
           {});
  ASSERT_EQ(ledger.flags.size(), 2);
  EXPECT_EQ(ledger.flags.front().record.vehicle, kOther);
  ASSERT_EQ(ledger.vouches.size(), 1);
  EXPECT_EQ(ledger.vouches.front().second.by, "ann");
}

}  // namespace
}  // namespace harborline::console
