#include <gtest/gtest.h>

#include "host/erasure.h"
#include "region/archive.h"

namespace harborline::region {
namespace {

TEST(ErasedWitness, IsLeftOutOfAFlagThatComesAfterwards) {
  constexpr VehicleId kErased{0x1111'2222'3333'4444};
  constexpr VehicleId kOther{0x5555'6666'7777'8888};
  Archive archive;
  archive.set_erased({kErased});
  archive.add(FlagEvidence{{.vehicle = VehicleId{1}, .serial = 1, .witnessed_by = {kErased, kOther}},
                           {{.witnesses = {{kErased}, {kOther}}}}});
  Changes changes;
  archive.prepare_sync([](const FlagRecord&) { return false; }, changes);
  State state;
  apply_changes(changes, state);
  EXPECT_TRUE(host::erasure_of(kErased, state).empty());
  EXPECT_EQ(host::erasure_of(kOther, state).size(), 1U);
}

TEST(ErasedVehicle, ThatIsAdmittedAgainLosesOnlyItsEarlierRecords) {
  constexpr VehicleId kErased{0x1111'2222'3333'4444};
  Archive archive;
  State state;
  const auto sync = [&] {
    Changes changes;
    archive.prepare_sync([](const FlagRecord&) { return false; }, changes);
    apply_changes(changes, state);
    archive.synced();
  };
  for (const std::uint32_t serial : {1, 2}) {
    const WallTime time{10s * serial};
    archive.add(FlagEvidence{{.vehicle = kErased, .serial = serial, .time = time}});
    archive.add(
        FlagEvidence{{.vehicle = VehicleId{1}, .serial = serial, .time = time, .witnessed_by = {kErased}}});
    archive.add(
        FlagEvent{.vehicle = kErased, .serial = serial, .time = time, .kind = FlagEventKind::kConfirmed});
  }
  sync();
  archive.carry(host::erasure_of(kErased, state, WallTime{15s}));
  archive.forget(kErased, WallTime{15s});
  sync();
  for (const Archive& each : {archive, Archive(state)}) {
    EXPECT_EQ(each.flags().size(), 3U);
    for (const FlagRecord& flag : each.flags())
      EXPECT_EQ(flag.vehicle == kErased || !flag.witnessed_by.empty(), flag.serial == 2);
    ASSERT_EQ(each.events().size(), 1U);
    EXPECT_EQ(each.events().front().serial, 2U);
    const FlagOutcomes left{{kErased, {{1, FlagEventKind::kHeld}, {1, FlagEventKind::kConfirmed}}}};
    EXPECT_EQ(each.outcomes(), left);
  }
}

}  // namespace
}  // namespace harborline::region
