#include "console/clearance.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "judge/decisions.h"

namespace harborline::console {
namespace {

using judge::Confirmed;
using judge::Firmness;
using testing::HasSubstr;

constexpr VehicleId kBus{1};

// The bus has the flag under test, and a second that is open.
class ClearanceTest : public testing::Test {
 protected:
  void first_is(HoldCause hold, Confirmed confirmed, FlagState listed) {
    dossier = {.flags_raised = 2, .open_flags = {{.serial = 1, .hold = hold, .confirmed = confirmed}, {2}}};
    ledger = {.flags = {{.record = {kBus, 1}, .state = listed}, {.record = {kBus, 2}}}};
  }
  // Why the command or the holder refuses.
  std::string clear(std::map<FlagKey, Firmness> chosen, bool takes_earlier) const try {
    judge::Dossier held = dossier;
    const judge::Seen seen = terms_of({kBus, "bus", std::move(chosen), takes_earlier}, dossier, ledger);
    return judge::carry_out({.vehicle = kBus, .serial = 2}, seen, held).refusal;
  } catch (const Error& error) {
    return error.what();
  }
  std::string clear_latest() const { return clear({{FlagKey{2}, Firmness::kConfirmed}}, true); }
  std::string clear_as_listed(Firmness first) const {
    return clear({{FlagKey{1}, first}, {FlagKey{2}, Firmness::kOpen}}, false);
  }

  judge::Dossier dossier;
  Ledger ledger;
};

TEST_F(ClearanceTest, AConfirmedFlagIsSparedThoughTheLedgerLacksIt) {
  first_is(HoldCause::kOperator, Confirmed::kYes, FlagState::kOpen);
  EXPECT_THAT(clear_as_listed(Firmness::kOpen), HasSubstr("it is confirmed"));
  ledger.flags.clear();
  EXPECT_THAT(clear_latest(), HasSubstr("bus-1 was not chosen though it is confirmed"));
  EXPECT_EQ(clear_as_listed(Firmness::kConfirmed), "");
}

TEST_F(ClearanceTest, AFlagIsNotTakenUnnamedWithAnotherOfTheSameSerial) {
  dossier = {.flags_raised = 2, .open_flags = {{.serial = 2}, {.serial = 2, .tag = FlagTag{7}}}};
  EXPECT_THAT(clear_latest(), HasSubstr("bus-2.00000007 was not chosen"));
  EXPECT_EQ(clear({{FlagKey{2}, Firmness::kOpen}, {FlagKey{2, FlagTag{7}}, Firmness::kOpen}}, true), "");
}

TEST_F(ClearanceTest, AFlagThatWasHeldSinceItWasListedIsSpared) {
  first_is(HoldCause::kOperator, Confirmed::kNo, FlagState::kHeld);
  EXPECT_THAT(clear_as_listed(Firmness::kOpen), HasSubstr("it is held"));
  EXPECT_EQ(clear_as_listed(Firmness::kHeld), "");
}

TEST_F(ClearanceTest, ASilentRegionDoesNotStopAClearByIdOfFlagsThatAreNotConfirmed) {
  first_is(HoldCause::kDuration, Confirmed::kNo, FlagState::kOpen);
  ledger.silent = {RegionId{3}};
  EXPECT_EQ(clear_latest(), "");
}

TEST_F(ClearanceTest, AHoldThatNoEventRecordsDoesNotStopAClearForGood) {
  first_is(HoldCause::kInterrupted, Confirmed::kNo, FlagState::kOpen);
  EXPECT_EQ(clear_as_listed(Firmness::kOpen), "");
}

TEST_F(ClearanceTest, AFlagThatAnEarlierReleaseHeldIsTakenUnnamedOnlyIfEveryRegionShowsNoConfirmation) {
  first_is(HoldCause::kDuration, Confirmed::kPerhaps, FlagState::kConfirmed);
  EXPECT_THAT(clear_latest(), HasSubstr("it is confirmed"));
  first_is(HoldCause::kOperator, Confirmed::kPerhaps, FlagState::kOpen);
  EXPECT_THAT(clear_latest(), HasSubstr("no longer kept"));
  first_is(HoldCause::kOperator, Confirmed::kPerhaps, FlagState::kHeld);
  EXPECT_EQ(clear_latest(), "");
  ledger.silent = {RegionId{3}};
  EXPECT_THAT(clear_latest(), HasSubstr("silent"));
  EXPECT_THAT(clear_as_listed(Firmness::kHeld), HasSubstr("silent"));
  EXPECT_EQ(clear_as_listed(Firmness::kConfirmed), "");
}

TEST_F(ClearanceTest, AFlagWhoseClosingWasLostIsClearedOnRecordOnceAndTrustStays) {
  dossier = {.flags_raised = 2, .trust = 0.6F};
  ledger = {.flags = {{.record = {kBus, 2}, .state = FlagState::kConfirmed}}, .silent = {RegionId{3}}};
  EXPECT_THAT(clear_latest(), HasSubstr("no open flag"));
  ledger.silent.clear();
  const judge::Seen seen = terms_of({kBus, "bus", {{FlagKey{2}, Firmness::kConfirmed}}}, dossier, ledger);
  const FlagEvent order{.vehicle = kBus, .serial = 2};
  EXPECT_THAT(judge::carry_out(order, seen, dossier).flags, testing::ElementsAre(FlagKey{2}));
  EXPECT_FALSE(judge::carry_out(order, seen, dossier).carried_out);
  EXPECT_EQ(dossier.trust, 0.6F);
}

TEST_F(ClearanceTest, AFlagWhoseClosingWasLostIsClearedWithALaterOneOnlyIfItIsNamed) {
  first_is(HoldCause::kOperator, Confirmed::kYes, FlagState::kConfirmed);
  dossier.open_flags.erase(dossier.open_flags.begin());
  const auto taken = [&](std::map<FlagKey, Firmness> chosen) {
    judge::Dossier held = dossier;
    const judge::Seen seen = terms_of({kBus, "bus", std::move(chosen), true}, dossier, ledger);
    return judge::carry_out({.vehicle = kBus, .serial = 2}, seen, held).flags;
  };
  EXPECT_THAT(taken({{FlagKey{2}, Firmness::kOpen}}), testing::ElementsAre(FlagKey{2}));
  EXPECT_THAT(taken({{FlagKey{1}, Firmness::kConfirmed}, {FlagKey{2}, Firmness::kOpen}}),
              testing::UnorderedElementsAre(FlagKey{1}, FlagKey{2}));
}

}  // namespace
}  // namespace harborline::console
