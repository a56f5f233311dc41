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

}  // namespace
}  // namespace harborline::region
