#include "judge/flags.h"

#include <gmock/gmock.h>

#include "tests/judge/bench.h"

namespace harborline::judge {
namespace {

using testing::ElementsAre;
using testing::Field;

auto event(FlagEventKind kind) { return Field(&FlagEvent::kind, kind); }

HoldCause hold_of(const Bench& bench) { return bench.dossier.open_flags.at(0).hold; }

TEST(Flags, AShortEpisodeIsWorkedOffByTenMinutesOfWitnessedAgreement) {
  Bench bench;
  bench.play(4, {hidden()});
  bench.play(595, {truck()});
  bench.cars = 0;
  bench.play(100);
  EXPECT_EQ(bench.dossier.stamp().flags, 1);
  EXPECT_LE(bench.dossier.stamp().trust, kFlaggedTrust);
  bench.cars = 8;
  bench.play(20);
  EXPECT_THAT(bench.events, ElementsAre(event(FlagEventKind::kWorkedOff)));
  EXPECT_EQ(bench.dossier.stamp().flags, 0);
  EXPECT_GE(bench.dossier.stamp().trust, 0.9F);
  EXPECT_EQ(bench.dossier.flags_raised, 1);
}

TEST(Flags, TenSecondsOfLyingOverPausesAreHeld) {
  Bench bench;
  for (int burst = 0; burst < 4; ++burst) {
    EXPECT_FALSE(bench.dossier.stamp().held);
    bench.play(3, {hidden()});
    bench.play(5, {truck()});
  }
  bench.play(700);
  EXPECT_EQ(hold_of(bench), HoldCause::kDuration);
  EXPECT_THAT(bench.events, ElementsAre(event(FlagEventKind::kHeld)));
}

TEST(Flags, AnEpisodeThatAFaultCutsShortIsHeld) {
  Bench bench;
  bench.play(3, {phantom()});
  bench.judge_one({}, 4);
  EXPECT_EQ(hold_of(bench), HoldCause::kInterrupted);
}

TEST(Flags, FourSecondsOnceAnHourAreHeldByTheThirdTime) {
  Bench bench;
  for (int hour = 0; hour < 3; ++hour) {
    bench.step_s = 0.5F;
    bench.play(3600);
    EXPECT_EQ(bench.dossier.stamp().flags, 0);
    bench.step_s = 0.1F;
    bench.play(4, {phantom()});
  }
  EXPECT_EQ(hold_of(bench), HoldCause::kHistory);
}

TEST(Flags, ASettingOrAnOperatorHoldsOneUntilItIsCleared) {
  Bench strict;
  strict.model.hold_all_flags = true;
  strict.play(3, {hidden()});
  EXPECT_EQ(hold_of(strict), HoldCause::kSetting);

  Bench bench;
  bench.play(3, {hidden()});
  const Stamp flagged = bench.dossier.stamp();
  EXPECT_FALSE(bench.dossier.hold_flags(2, 9));
  EXPECT_TRUE(bench.dossier.hold_flags(1, 1));
  EXPECT_GT(bench.dossier.version, flagged.version);
  bench.play(700, {truck()});
  EXPECT_TRUE(bench.dossier.stamp().held);
  bench.dossier.clear_flags();
  EXPECT_EQ(bench.dossier.stamp().flags, 0);
}

TEST(Flags, OneThatOnlyTheSettingHeldIsWorkedOffOnceThatIsOff) {
  for (const bool operator_holds : {false, true}) {
    Dossier dossier;
    std::vector<FlagEvent> events;
    raise_flag({}, 1, true, dossier);
    work_off({}, kWorkOffS, dossier, events);
    if (operator_holds) dossier.hold_flags(1, 1);
    hold_flags_by_rule({}, 0, false, dossier, events);
    ASSERT_EQ(dossier.open_flags.size(), 1);
    work_off({}, kWorkOffS, dossier, events);
    EXPECT_EQ(dossier.open_flags.size(), operator_holds ? 1 : 0);
  }
}

TEST(Flags, ALongLieUnderTheSettingStaysHeldOnceThatIsOff) {
  Dossier dossier;
  std::vector<FlagEvent> events;
  raise_flag({}, kHeldLieS, true, dossier);
  hold_flags_by_rule({}, 0, false, dossier, events);
  EXPECT_EQ(dossier.open_flags.at(0).hold, HoldCause::kDuration);
}

TEST(Flags, AfterALossSerialsSkipThoseOfTheLostCopyWhoseFlagsCanStillReturn) {
  Dossier lost;
  raise_flag({}, 1, false, lost);
  Dossier afresh;
  afresh.skip_serials(WallTime{5000s});
  afresh = read_dossier(stored(afresh)).value();
  EXPECT_EQ(raise_flag({}, 1, false, afresh)->serial, 5001);
  EXPECT_EQ(afresh.count_of_flags(), 1);
  afresh.merge_flags(lost);
  EXPECT_THAT(afresh.open_flags, ElementsAre(Field(&OpenFlag::serial, 1), Field(&OpenFlag::serial, 5001)));
}

TEST(Flags, ASecondLossRevivesNoClearedFlagAndShutsOutNoLostOne) {
  Dossier lost;
  raise_flag({}, 1, false, lost);
  Dossier dossier;
  dossier.skip_serials(WallTime{5000s});
  raise_flag({}, 1, false, dossier);
  const Dossier before_the_clear = dossier;
  dossier.clear_flags();
  dossier.skip_serials(WallTime{6000s});
  dossier = read_dossier(stored(dossier)).value();
  dossier.merge_flags(before_the_clear);
  EXPECT_EQ(dossier.stamp().flags, 0);
  EXPECT_EQ(raise_flag({}, 1, false, dossier)->serial, 6001);
  dossier.merge_flags(lost);
  EXPECT_THAT(dossier.open_flags, ElementsAre(Field(&OpenFlag::serial, 1), Field(&OpenFlag::serial, 6001)));
  EXPECT_EQ(dossier.count_of_flags(), 3);
}

TEST(Flags, ALostCopysFlagThatReturnedAndWasClearedStaysCleared) {
  Dossier lost;
  raise_flag({}, 1, false, lost);
  Dossier dossier;
  dossier.skip_serials(WallTime{5000s});
  dossier.merge_flags(lost);
  ASSERT_EQ(dossier.stamp().flags, 1);
  dossier.clear_flags();
  dossier.merge_flags(lost);
  EXPECT_EQ(dossier.stamp().flags, 0);
  EXPECT_EQ(raise_flag({}, 1, false, dossier)->serial, 5001);
}

TEST(Flags, MergingTakesARivalsNewFlagsOnceAndRevivesNoClosedOne) {
  Bench rival;
  rival.play(3, {hidden()});
  Dossier clean;
  clean.merge_flags(rival.dossier);
  const Stamp merged = clean.stamp();
  EXPECT_TRUE(merged.flags == 1 && merged.held && merged.down_weighted() &&
              merged.version > rival.dossier.version);
  clean.merge_flags(rival.dossier);
  EXPECT_EQ(clean.stamp(), merged);
  clean.clear_flags();
  clean.merge_flags(rival.dossier);
  EXPECT_EQ(clean.stamp().flags, 0);
}

TEST(StoredDossier, DamagedBytesGiveASoundDossierOrNone) {
  Bench bench;
  bench.play(3, {hidden(), phantom({-9, 12})});
  const Bytes whole = stored(bench.dossier);
  EXPECT_EQ(stored(read_dossier(whole).value()), whole);
  for (std::size_t index = 0; index < whole.size(); ++index) {
    Bytes damaged = whole;
    damaged[index] = 0xFF;
    const auto dossier = read_dossier(damaged);
    if (!dossier) continue;
    bench.dossier = *dossier;
    bench.play(0.3, {hidden()});
    EXPECT_TRUE(bench.dossier.trust >= 0 && bench.dossier.trust <= 1) << index;
  }
}

TEST(Flags, ADossierTellsItsLatestFlagsFromALostCopysAndTakesOlderOnesAsItsOwn) {
  Dossier dossier;
  for (std::size_t count = 0; count <= kFlagsRemembered; ++count) {
    dossier.tag({raise_flag({}, 1, false, dossier)->serial, FlagTag{7}});
    dossier.clear_flags();
  }
  dossier = read_dossier(stored(dossier)).value();
  EXPECT_TRUE(dossier.knows_of({1, FlagTag{7}}) && dossier.knows_of({2, FlagTag{7}}));
  EXPECT_FALSE(dossier.knows_of({2, FlagTag{8}}) || dossier.knows_of({2}));

  const FlagKey lost{kFlagsRemembered, FlagTag{8}};
  dossier.merge_flags(
      {.flags_raised = lost.serial, .open_flags = {{.serial = lost.serial, .tag = lost.tag}}});
  EXPECT_THAT(dossier.open_flags, ElementsAre(Field(&OpenFlag::tag, lost.tag)));
  EXPECT_TRUE(dossier.knows_of(lost) && dossier.knows_of({lost.serial, FlagTag{7}}));
  EXPECT_EQ(dossier.closed_flags.entries().size(), kFlagsRemembered);
}

TEST(Flags, AMarkedFlagIsNotTakenForAnEarlierReleasesThatHadItsSerial) {
  Dossier rival;
  const FlagKey marked{raise_flag({}, 1, false, rival)->serial, FlagTag{7}};
  rival.tag(marked);
  Dossier dossier;
  raise_flag({}, 1, false, dossier);
  const Dossier before_the_clear = dossier;
  dossier.clear_flags();
  EXPECT_FALSE(dossier.knows_of(marked));

  dossier.merge_flags(rival);
  dossier = read_dossier(stored(dossier)).value();
  dossier.merge_flags(before_the_clear);
  EXPECT_THAT(dossier.open_flags, ElementsAre(Field(&OpenFlag::tag, marked.tag)));
  dossier.clear_flags();
  dossier.merge_flags(rival);
  EXPECT_EQ(dossier.stamp().flags, 0);
}

TEST(Flags, ForgettingFlagsThatShareASerialRevivesNeither) {
  const Dossier rival{.flags_raised = 1, .open_flags = {{.serial = 1, .tag = FlagTag{8}}}};
  Dossier dossier;
  for (std::size_t count = 0; count < 2 * kFlagsRemembered; ++count) {
    dossier.tag({raise_flag({}, 1, false, dossier)->serial, FlagTag{7}});
    if (count == 0) dossier.merge_flags(rival);
    dossier.clear_flags();
    dossier = read_dossier(stored(dossier)).value();
    EXPECT_TRUE(dossier.knows_of({1, FlagTag{7}}) && dossier.knows_of({1, FlagTag{8}})) << count;
  }
}

}  // namespace
}  // namespace harborline::judge
