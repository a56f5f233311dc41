#include "console/lost_flags.h"

#include <gtest/gtest.h>

namespace harborline::console {
namespace {

constexpr VehicleId kBus{1};

Ledger listing(FlagState state) { return {.flags = {{.record = {kBus, 1}, .state = state}}}; }

TEST(LostFlags, NoneIsPutBackWhileARegionThatMayHaveItsClearingIsSilent) {
  Ledger ledger = listing(FlagState::kOpen);
  EXPECT_EQ(orders_to_put_back(ledger, kBus, {}).size(), 1);
  ledger.silent = {RegionId{4}};
  EXPECT_THROW(orders_to_put_back(ledger, kBus, {}), Error);
  EXPECT_TRUE(orders_to_put_back(ledger, kBus, {.flags_raised = 1}).empty());
}

TEST(LostFlags, ADossierThatHasTheFlagGetsOnlyADecisionThatItLacks) {
  const trust::Dossier dossier{.flags_raised = 1, .open_flags = {{.serial = 1}}};
  EXPECT_TRUE(orders_to_put_back(listing(FlagState::kOpen), kBus, dossier).empty());
  for (const FlagState state : {FlagState::kHeld, FlagState::kConfirmed})
    EXPECT_EQ(orders_to_put_back(listing(state), kBus, dossier).size(), 1);
}

}  // namespace
}  // namespace harborline::console
