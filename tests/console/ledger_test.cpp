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
  const LedgerFlag& found = *ledger.find(vehicle, {serial});
  return found.state == FlagState::kCleared ? found.history.back().reason : "still open";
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

TEST(Ledger, WhileARegionIsSilentOnlyADossierMakesAnOpenFlagsStateSure) {
  host::RegionFlags stored{.events = {{kOther, 1, WallTime{3s}, "ann", "mud"}}};
  stored.flags = {flag(kOther, 1, 1s)};
  for (const std::uint32_t serial : {1, 2, 3, 4, 5, 6}) stored.flags.push_back(flag(kLiar, serial, 2s));
  stored.flags[1].hold = HoldCause::kDuration;
  Ledger ledger = join({{RegionId{0}, stored}}, {RegionId{1}});
  EXPECT_EQ(ledger.open_count(), 0);
  EXPECT_EQ(ledger.count(FlagState::kCleared), 1);

  const auto held = [](std::uint32_t serial, judge::Confirmed confirmed) {
    return judge::OpenFlag{.serial = serial, .hold = HoldCause::kOperator, .confirmed = confirmed};
  };
  using enum judge::Confirmed;
  judge::Dossier dossier{.flags_raised = 6,
                         .open_flags = {{.serial = 3}, held(4, kNo), held(5, kYes), held(6, kPerhaps)}};
  const auto states = [&] {
    std::string text;
    for (LedgerFlag& each : ledger.flags) {
      if (each.record.vehicle != kLiar) continue;
      take_state_from(dossier, each);
      text += std::string(each.is_sure ? kFlagStateNames.at(raw(each.state)) : kUnknownState) + ' ';
    }
    return text;
  };
  EXPECT_EQ(states(), "cleared unknown open held confirmed unknown ");
}

TEST(Ledger, TheSettingHoldsTheFlagOfAVehicleThatHasNotReportedSince) {
  const host::RegionFlags stored{.flags = {flag(kLiar, 1, 1s)}};
  EXPECT_EQ(join({{RegionId{0}, stored}}, {}, true).count(FlagState::kHeld), 1);
  EXPECT_EQ(join({{RegionId{0}, stored}}, {}, false).count(FlagState::kOpen), 1);
}

TEST(Ledger, TheSettingHoldsAFlagOnlyWhileItIsOn) {
  host::RegionFlags stored{.flags = {flag(kLiar, 1, 1s), flag(kLiar, 2, 2s), flag(kLiar, 3, 3s)}};
  for (FlagRecord& each : stored.flags) each.hold = HoldCause::kSetting;
  stored.events = {{.vehicle = kLiar,
                    .serial = 2,
                    .kind = FlagEventKind::kHeld,
                    .hold = HoldCause::kOperator,
                    .first_serial = 2},
                   {.vehicle = kLiar, .serial = 3, .kind = FlagEventKind::kWorkedOff, .first_serial = 3}};
  for (const bool is_on : {false, true}) {
    const Ledger ledger = join({{RegionId{0}, stored}}, {}, is_on);
    EXPECT_EQ(ledger.find(kLiar, {1})->state, is_on ? FlagState::kHeld : FlagState::kOpen);
    EXPECT_EQ(ledger.find(kLiar, {2})->state, FlagState::kHeld);
    EXPECT_EQ(ledger.find(kLiar, {3})->state, FlagState::kWorkedOff);
  }
}

FlagEvent event(FlagEventKind kind, std::uint32_t first, std::uint32_t last, Duration time) {
  return {.vehicle = kLiar, .serial = last, .time = WallTime{time}, .kind = kind, .first_serial = first};
}

TEST(Ledger, AnEventChangesOnlyTheFlagsThatItCoversAndThatAreStillOpen) {
  using enum FlagEventKind;
  const Ledger ledger =
      join({{RegionId{0},
             {.flags = {flag(kLiar, 1, 1s), flag(kLiar, 2, 3s), flag(kLiar, 3, 4s), flag(kLiar, 4, 9s),
                        flag(kOther, 1, 1s)},
              .events = {event(kHeld, 1, 3, 7s), event(kWorkedOff, 1, 1, 2s), event(kConfirmed, 3, 3, 5s)}}}},
           {});
  EXPECT_EQ(ledger.find(kLiar, {1})->state, FlagState::kWorkedOff);
  EXPECT_EQ(ledger.find(kLiar, {2})->state, FlagState::kHeld);
  EXPECT_EQ(ledger.find(kLiar, {3})->state, FlagState::kConfirmed);
  EXPECT_EQ(ledger.find(kLiar, {4})->state, FlagState::kOpen);
  EXPECT_EQ(ledger.find(kOther, {1})->state, FlagState::kOpen);
  EXPECT_EQ(ledger.open_count(), 4);
}

TEST(Ledger, AHeldFlagIsNotShownAsWorkedOffWithItsNeighbours) {
  FlagRecord held = flag(kLiar, 2, 2s);
  held.hold = HoldCause::kDuration;
  const Ledger ledger = join(
      {{RegionId{0},
        {.flags = {flag(kLiar, 1, 1s), held}, .events = {event(FlagEventKind::kWorkedOff, 1, 2, 700s)}}}},
      {});
  EXPECT_EQ(ledger.find(kLiar, {1})->state, FlagState::kWorkedOff);
  EXPECT_EQ(ledger.find(kLiar, {2})->state, FlagState::kHeld);
}

TEST(Ledger, AFlagKeepsItsStateWhenAnotherRegionDropsItsEvents) {
  using enum FlagEventKind;
  const FlagOutcomes dropped{
      {kLiar, {{1, kWorkedOff}, {3, kCleared}, {5, kHeld, HoldCause::kDuration}, {6, kConfirmed}}}};
  host::RegionFlags raised{.events = {event(kWorkedOff, 2, 2, 8s), event(kCleared, 1, 4, 9s)}};
  for (std::uint32_t serial = 1; serial <= 7; ++serial) raised.flags.push_back(flag(kLiar, serial, 1s));
  const Ledger ledger = join({{RegionId{0}, raised}, {RegionId{1}, {.outcomes = dropped}}}, {});
  constexpr std::array kStates{FlagState::kWorkedOff, FlagState::kWorkedOff, FlagState::kCleared,
                               FlagState::kCleared,   FlagState::kHeld,      FlagState::kConfirmed,
                               FlagState::kOpen};
  for (std::uint32_t serial = 1; serial <= 7; ++serial)
    EXPECT_EQ(ledger.find(kLiar, {serial})->state, kStates.at(serial - 1)) << serial;
  EXPECT_EQ(ledger.find(kLiar, {3})->closing(), nullptr) << "a later clear is not taken for its own";
  EXPECT_NE(ledger.find(kLiar, {4})->closing(), nullptr);
  EXPECT_EQ(ledger.find(kLiar, {5})->hold, HoldCause::kDuration);
  EXPECT_EQ(ledger.events.size(), 2);
}

TEST(Ledger, AClearThatASlowClockDatedStillEndsAFlagsHistory) {
  using enum FlagEventKind;
  const Ledger ledger = join(
      {{RegionId{0},
        {.flags = {flag(kLiar, 1, 1s), flag(kLiar, 2, 2s)},
         .events = {event(kCleared, 1, 2, 3s), event(kWorkedOff, 1, 1, 4s), event(kConfirmed, 2, 2, 5s)}}}},
      {});
  EXPECT_EQ(ledger.find(kLiar, {1})->state, FlagState::kWorkedOff);
  EXPECT_EQ(ledger.find(kLiar, {2})->state, FlagState::kCleared);
  EXPECT_EQ(ledger.find(kLiar, {2})->history.size(), 2);
}

TEST(Ledger, TwoOperatorsDecisionsOfOneMomentAreBothOnTheRecord) {
  const FlagEvent anns{kLiar, 1, WallTime{2s}, "ann", "on camera", FlagEventKind::kConfirmed};
  const FlagEvent bos{kLiar, 1, WallTime{2s}, "bo", "on camera", FlagEventKind::kConfirmed};
  const Ledger ledger = join({{RegionId{0}, {.events = {anns, bos}}}, {RegionId{0}, {.events = {anns}}}}, {});
  EXPECT_EQ(ledger.events.size(), 2);
}

TEST(Ledger, TwoLeadersOfOneRegionGiveEachRecordOnceAndTheNewestFlagFirst) {
  const Bytes vouch = replica::stored(replica::VouchRecord{.by = "ann"});
  const Ledger ledger =
      join({{RegionId{0}, {.flags = {flag(kLiar, 1, 1s)}, .vouches = {vouch}}},
            {RegionId{0}, {.flags = {flag(kLiar, 1, 1s), flag(kOther, 1, 2s)}, .vouches = {vouch}}}},
           {});
  ASSERT_EQ(ledger.flags.size(), 2);
  EXPECT_EQ(ledger.flags.front().record.vehicle, kOther);
  ASSERT_EQ(ledger.vouches.size(), 1);
  EXPECT_EQ(ledger.vouches.front().second.by, "ann");
}

TEST(Ledger, AClearTakesOnlyTheFlagsThatItNamesOrElseThoseWithoutAMark) {
  const std::vector<FlagKey> keys{{1}, {1, FlagTag{7}}, {1, FlagTag{8}}, {5000, FlagTag{9}}};
  host::RegionFlags raised;
  for (const FlagKey key : keys)
    raised.flags.push_back({.vehicle = kLiar, .serial = key.serial, .tag = key.tag});
  const auto closed_by = [&](const FlagEvent& clear, bool is_dropped) {
    host::RegionFlags decided{.events = {clear}};
    if (is_dropped) decided = {.outcomes = {{kLiar, outcomes_of(clear)}}};
    const Ledger ledger = join({{RegionId{0}, raised}, {RegionId{1}, decided}}, {});
    std::vector<FlagKey> closed;
    for (const FlagKey key : keys) {
      EXPECT_EQ(ledger.find(kLiar, key)->shares_serial, key.serial == 1);
      if (ledger.find(kLiar, key)->is_closed()) closed.push_back(key);
    }
    return closed;
  };
  for (const bool is_dropped : {false, true}) {
    EXPECT_EQ(closed_by({.vehicle = kLiar, .serial = 5000}, is_dropped), std::vector{keys[0]});
    for (const FlagKey key : keys)
      EXPECT_EQ(closed_by({.vehicle = kLiar, .serial = key.serial, .flags = {key}}, is_dropped),
                std::vector{key});
  }
}

TEST(Ledger, AConfirmedFlagIsListedThoughTheRegionThatRaisedItHasLostItsRecord) {
  const host::RegionFlags holder{
      .events = {{.vehicle = kLiar, .serial = 1, .kind = FlagEventKind::kConfirmed}}};
  const Ledger ledger = join({{RegionId{0}, {}}, {RegionId{1}, holder}}, {});
  EXPECT_EQ(ledger.open_count(), 1U);
}

std::string states_in(const Ledger& ledger) {
  std::map<std::uint32_t, std::string> states;
  for (const LedgerFlag& each : ledger.flags)
    states[each.record.serial] =
        std::string(kFlagStateNames.at(raw(each.state))) + (each.is_sure ? " " : "? ");
  std::string text;
  for (const auto& [serial, state] : states) text += state;
  return text;
}

using enum record::Firmness;

TEST(Ledger, ARowListsTheOpenFlagsThatHaveNoRecord) {
  Ledger ledger;
  const record::Row row({{{1}, kOpen},
                         {{2}, kHeld, 0, HoldCause::kOperator},
                         {{3}, kConfirmed},
                         {{4}, kProposed},
                         {{5}, kOpen, 1}});
  take_rows({{kLiar, row}}, false, ledger);
  EXPECT_EQ(states_in(ledger), "open held confirmed ");
  EXPECT_TRUE(std::ranges::none_of(ledger.flags, &LedgerFlag::has_record));
}

TEST(Ledger, ARowClosesAFlagOnlyIfItsClosingSawHowFirmThatWas) {
  host::RegionFlags stored{.flags = {flag(kLiar, 1, 1s), flag(kLiar, 2, 2s), flag(kLiar, 3, 3s)}};
  stored.flags[1].hold = stored.flags[2].hold = HoldCause::kDuration;
  Ledger ledger = join({{RegionId{0}, stored}}, {});
  take_rows({{kLiar, record::Row({{{1}, kOpen, 1}, {{2}, kHeld, 1}, {{3}, kOpen, 1}})}}, false, ledger);
  EXPECT_EQ(states_in(ledger), "closed cleared held ");
}

TEST(Ledger, AFlagThatIsClearedOnRecordAndOpenInItsRowIsInDoubtUntilItsHolderAnswers) {
  Ledger ledger = join(
      {{RegionId{0}, {.flags = {flag(kLiar, 1, 1s)}, .events = {{kLiar, 1, WallTime{3s}, "ann", "mud"}}}}},
      {});
  const record::Rows rows{{kLiar, record::Row({{{1}, kConfirmed, 0, HoldCause::kOperator}})}};
  EXPECT_EQ(disputed_by(rows, ledger), std::vector{kLiar});
  take_rows(rows, false, ledger);
  EXPECT_EQ(states_in(ledger), "confirmed? ");
  take_state_from(
      {.flags_raised = 1,
       .open_flags = {{.serial = 1, .hold = HoldCause::kOperator, .confirmed = judge::Confirmed::kYes}}},
      ledger.flags.front());
  EXPECT_EQ(states_in(ledger), "confirmed ");
}

}  // namespace
}  // namespace harborline::console
