// A home whose disks have all gone back learns from other regions what it has lost.
#include <gtest/gtest.h>

#include <set>

#include "base/codec.h"
#include "custody/limits.h"
#include "region/keys.h"
#include "schema/message.h"
#include "schema/stored_flags.h"
#include "tests/region/street.h"
#include "trust/decisions.h"

namespace harborline::region {
namespace {

class CrossCheckTest : public testing::Test, protected Street {
 protected:
  void catch_liar() {
    gather(away_m, 2s);
    gather(away_m, 3500ms, true);
    ASSERT_FALSE(away.flags.empty());
  }
  // For so long that no region remembers a stamp, once it has had a round.
  void park() {
    wait(11min);
    send(0, "passer-by", report_at({-250, 0}));
    send(1, "another", report_at({250, 0}));
    wait(2 * kParkAfter);
  }
  void restore_home(const State& backup) {
    home.committed = backup;
    restart(home_site);
  }
  void park_and_restore_home(const State& backup, Duration then_wait = 500ms) {
    park();
    restore_home(backup);
    wait(then_wait);
  }
  // The liar is then driving at its home.
  void lose_flag_of_silent_region() {
    const State backup = home.committed;
    catch_liar();
    park();
    away.cut_off = true;
    restore_home(backup);
    gather(-away_m, 20s);
  }
  // The liar is driving away from its home meanwhile.
  void order(FlagEventKind kind) {
    gather(away_m, 1s);
    const trust::Dossier& dossier = away.region->holdings().all().at(liar).dossier;
    const FlagEvent event{liar, dossier.flags_raised, now.wall, "ada", "checked", kind};
    away.region->receive(RegionId{}, inquiry(liar, {}, event, trust::seen_in(dossier)), now);
    gather(away_m, 1s);
    ASSERT_EQ(away.findings.back().refusal, "");
  }
  bool has_weight(std::string_view name) {
    gather(away_m, 2s);
    return away.stamp_of(name).has_value();
  }
  bool is_alarmed() const { return home.region->rollback_seen() || away.region->rollback_seen(); }
  // As two vouches leave a region that has lost every disk.
  void park_and_accept_loss_of_home() {
    park();
    restore_home({});
    home.committed[{Table::kAcceptedLoss}] = encode(now.wall);
    home.committed[{Table::kVouch, home.epoch + 1}] = {};
    fail_over(home_site);
  }

  const VehicleId liar = vehicle_id("liar");
  const std::size_t home_site = custody::home_of(liar, 2) == region_of(0) ? 0 : 1;
  const float away_m = home_site == 0 ? 250 : -250;
  Site& home = sites[home_site];
  Site& away = sites[1 - home_site];
};

TEST_F(CrossCheckTest, AVehicleWhoseFlagItsHomeHasLostGetsNoWeightAndNoOtherSuffers) {
  gather(away_m, 2s);
  park();
  const State backup = home.committed;
  catch_liar();
  park_and_restore_home(backup);
  EXPECT_TRUE(home.region->rollback_seen());
  EXPECT_FALSE(has_weight("liar"));
  for (const char* honest : {"a", "b", "c"}) EXPECT_TRUE(has_weight(honest));
}

TEST_F(CrossCheckTest, NorDoesOneThatItsHomeHasForgottenAndItsNextFlagHasAnIdOfItsOwn) {
  const State backup = home.committed;
  catch_liar();
  order(FlagEventKind::kCleared);
  park_and_restore_home(backup);
  EXPECT_FALSE(has_weight("liar"));
  order(FlagEventKind::kCleared);
  catch_liar();
  ASSERT_EQ(away.flags.size(), 2U);
  EXPECT_GT(away.flags[1].serial, away.flags[0].serial);
}

TEST_F(CrossCheckTest, ALateAnswerFindsTheDossierAfterATakeoverAndAHandoff) {
  lose_flag_of_silent_region();
  EXPECT_TRUE(home.stamp_of("liar")) << "a silent region keeps weight from nobody";
  fail_over(home_site);
  away.cut_off = false;
  gather(away_m, 6s);
  EXPECT_FALSE(has_weight("liar"));
  EXPECT_TRUE(is_alarmed());
}

TEST_F(CrossCheckTest, ALostConfirmationIsNoticed) {
  catch_liar();
  park();
  const State backup = home.committed;
  order(FlagEventKind::kConfirmed);
  park_and_restore_home(backup);
  EXPECT_FALSE(has_weight("liar"));
}

TEST_F(CrossCheckTest, ForgottenTransfersRaiseTheAlarmOnceThoughNoFlagIsLost) {
  const State backup = home.committed;
  gather(away_m, 2s);
  park_and_restore_home(backup, 1s);
  const auto seen = home.region->rollback_seen();
  EXPECT_TRUE(seen);
  restart(home_site);
  EXPECT_TRUE(has_weight("liar"));
  EXPECT_EQ(home.region->rollback_seen(), seen);
}

TEST_F(CrossCheckTest, AHolderThatHasGoneBackLearnsThatItsDossierHasMovedOn) {
  gather(away_m, 2s);
  const State backup = away.committed;
  gather(-away_m, 2s);
  gather(-away_m, 3500ms, true);
  park();
  away.committed = backup;
  restart(1 - home_site);
  wait(2 * kRound);
  away.scenes.clear();
  gather(away_m, 2s);
  EXPECT_EQ(away.stamp_of("liar").value().flags, 1U) << "it has the real one";
  for (const SceneRecord& scene : away.scenes) {
    for (const Contributor& contributor : scene.vehicles)
      ASSERT_FALSE(contributor.vehicle == liar && contributor.stamp && !contributor.stamp->down_weighted());
  }
}

TEST_F(CrossCheckTest, AHolderThatHasGoneBackGivesUpItsOldCopyThoughTheVehicleStays) {
  gather(away_m, 2s);
  const State backup = away.committed;
  park();
  away.committed = backup;
  restart(1 - home_site);
  gather(away_m, 3s);
  EXPECT_TRUE(has_weight("liar"));
}

TEST_F(CrossCheckTest, ADossierThatIsBehindWaitsForAnOperatorAtItsHome) {
  lose_flag_of_silent_region();
  away.cut_off = false;
  gather(away_m, 6s);
  park();
  EXPECT_FALSE(away.region->holdings().all().contains(liar));
  ASSERT_TRUE(home.region->holdings().all().contains(liar));
  EXPECT_TRUE(home.region->holdings().all().at(liar).dossier.behind);
}

TEST_F(CrossCheckTest, AnAcceptedLossFreesNoVehicleWithAnOpenFlag) {
  catch_liar();
  park_and_accept_loss_of_home();
  wait(500ms);
  EXPECT_FALSE(has_weight("liar"));
}

TEST_F(CrossCheckTest, NorDoesItUntilASlowAnswerComesThoughTheHomeRestartsMeanwhile) {
  catch_liar();
  away.mail_delay = 600ms;
  park_and_accept_loss_of_home();
  home.scenes.clear();
  gather(-away_m, 400ms);
  restart(home_site);
  gather(-away_m, 3s);
  EXPECT_TRUE(home.stamp_of("a") && home.stamp_of("b") && home.stamp_of("c"));
  for (const SceneRecord& scene : home.scenes) {
    for (const Contributor& contributor : scene.vehicles)
      ASSERT_FALSE(contributor.vehicle == liar && contributor.stamp);
  }
}

TEST_F(CrossCheckTest, AStuckRegionKeepsWeightFromNobodyForLongAfterAnAcceptedLoss) {
  away.cut_off = true;
  park_and_accept_loss_of_home();
  gather(-away_m, 2500ms);
  EXPECT_TRUE(home.stamp_of("liar"));
}

TEST_F(CrossCheckTest, OnceAnAcceptedLossIsCheckedARestartWaitsForNoAnswer) {
  park_and_accept_loss_of_home();
  gather(-away_m, 2s);
  away.cut_off = true;
  home.restart = {Epoch{home.epoch + 1}};
  cut_power(home_site);
  gather(-away_m, 700ms);
  EXPECT_TRUE(home.stamp_of("liar"));
}

TEST_F(CrossCheckTest, AnAcceptedLossOfAClosedFlagRaisesNoAlarmAtAnyRestart) {
  catch_liar();
  order(FlagEventKind::kCleared);
  park_and_accept_loss_of_home();
  for (int restarts = 0; restarts < 2; ++restarts) {
    wait(1s);
    EXPECT_TRUE(has_weight("liar"));
    EXPECT_FALSE(is_alarmed());
    restart(home_site);
  }
}

TEST_F(CrossCheckTest, SoundRestartsRaiseNoAlarmAndOneAtRestChangesNoRecord) {
  const auto restart_both = [this] {
    restart(0);
    restart(1);
  };
  catch_liar();
  restart_both();
  order(FlagEventKind::kConfirmed);
  restart_both();
  EXPECT_TRUE(has_weight("liar"));
  park();
  home.syncs = away.syncs = 0;
  restart_both();
  wait(20s);
  EXPECT_EQ(home.syncs + away.syncs, 0);
  EXPECT_TRUE(home.region->asleep() && away.region->asleep());
  EXPECT_EQ(decode<Epoch>(value_of(home.committed, kCrossCheckedKey)), home.restart.epoch);
  EXPECT_FALSE(is_alarmed());
}

// The liar's flag is older than the latest of its region, and the liar drives on at its home.
class OldEvidenceTest : public CrossCheckTest {
 protected:
  OldEvidenceTest() {
    catch_liar();
    gather(-away_m, 2s);
  }
  void clear_at_home() {
    const trust::Seen seen = trust::seen_in(home.region->holdings().all().at(liar).dossier);
    home.region->receive(RegionId{}, inquiry(liar, {}, FlagEvent{liar, 1, now.wall, "ada", "fog"}, seen),
                         now);
    wait(1s);
  }
  bool is_kept_while_others_pass() {
    for (std::uint32_t serial = 1; serial <= Archive::kMostClips; ++serial) {
      const FlagEvidence later{.flag = {.vehicle = VehicleId{99}, .serial = serial, .time = now.wall}};
      away.committed[Archive::flag_key(VehicleId{99}, later.flag.key())] = schema::stored(later);
    }
    fail_over(1 - home_site);
    for (int round = 0; round < 50; ++round) {
      send(1 - home_site, "passer-by", report_at({away_m, 0}));
      wait(kRound);
    }
    const Key key = Archive::flag_key(liar, away.flags.at(0).key());
    return !schema::read_flag(key, away.committed.at(key)).value().samples.empty();
  }
};

TEST_F(OldEvidenceTest, GoesOnceAnotherRegionHasClearedItsFlag) {
  clear_at_home();
  EXPECT_FALSE(is_kept_while_others_pass());
}

TEST_F(OldEvidenceTest, GoesThoughItsVehicleIsParkedAndLeavesItParked) {
  clear_at_home();
  park();
  EXPECT_FALSE(is_kept_while_others_pass());
  EXPECT_FALSE(home.region->holdings().all().contains(liar));
}

TEST_F(OldEvidenceTest, StaysWhileItsFlagIsOpen) {
  EXPECT_TRUE(is_kept_while_others_pass());
  park();
  EXPECT_TRUE(is_kept_while_others_pass());
}

TEST_F(OldEvidenceTest, StaysWhileItsClearIsNotSynced) {
  home.stalled = true;
  clear_at_home();
  EXPECT_TRUE(is_kept_while_others_pass());
}

// The liar is flagged again at its restored home, while the region with its first flag is cut off.
class ReusedSerialTest : public CrossCheckTest {
 protected:
  void SetUp() override {
    gather(-away_m, 2s);
    lose_flag_of_silent_region();
    gather(-away_m, 3500ms, true);
    ASSERT_EQ(away.flags.size(), 1U);
    ASSERT_EQ(home.flags.size(), 1U);
  }
  void hear_late_answer() {
    away.cut_off = false;
    gather(-away_m, 6s);
  }
  void order_at_home(FlagEventKind kind, const trust::Seen& seen) {
    home.region->receive(RegionId{},
                         inquiry(liar, {}, FlagEvent{liar, 1, now.wall, "ada", "why", kind}, seen), now);
    gather(-away_m, 1s);
  }
  void put_first_back() {
    order_at_home(FlagEventKind::kHeld,
                  {.flags = {{away.flags[0].key()}}, .lost = trust::LostFlag{.confirmed = true}});
  }
  const trust::Dossier& dossier() const { return home.region->holdings().all().at(liar).dossier; }
};

TEST_F(ReusedSerialTest, AFlagThatIsRaisedBeforeALateAnswerHasAnIdOfItsOwn) {
  EXPECT_NE(home.flags[0].key(), away.flags[0].key());
  hear_late_answer();
  EXPECT_TRUE(dossier().behind);
  const trust::Seen before = trust::seen_in(dossier());
  put_first_back();
  EXPECT_EQ(dossier().open_flags.size(), 2U);
  order_at_home(FlagEventKind::kCleared, {dossier().decisions.count, before.flags});
  EXPECT_EQ(dossier().open_flags.size(), 2U) << "a clear of the second alone is refused";
}

TEST_F(ReusedSerialTest, ClearingTheNewFlagLeavesTheOldToBeFoundPutBackAndCleared) {
  order_at_home(FlagEventKind::kCleared, trust::seen_in(dossier()));
  EXPECT_TRUE(home.events.back().covers(home.flags[0].key()));
  EXPECT_FALSE(home.events.back().covers(away.flags[0].key()));
  fail_over(home_site);
  hear_late_answer();
  EXPECT_FALSE(home.stamp_of("liar"));
  put_first_back();
  ASSERT_EQ(dossier().open_flags.size(), 1U);
  EXPECT_EQ(dossier().open_flags[0].confirmed, trust::Confirmed::kYes);
  order_at_home(FlagEventKind::kCleared, trust::seen_in(dossier()));
  EXPECT_TRUE(home.events.back().covers(away.flags[0].key()));
  put_first_back();
  restart(home_site);
  hear_late_answer();
  EXPECT_TRUE(dossier().open_flags.empty() && !dossier().behind);
}

TEST_F(ReusedSerialTest, AnOldFlagThatWasClosedCostsOneRestoringAndNoMore) {
  order_at_home(FlagEventKind::kCleared, trust::seen_in(dossier()));
  const FlagEvent clear{.vehicle = liar, .serial = 1, .flags = {away.flags[0].key()}};
  away.committed[{Table::kClearance, raw(liar), 1}] = schema::stored(clear);
  fail_over(1 - home_site);
  hear_late_answer();
  EXPECT_TRUE(dossier().behind);
  order_at_home(FlagEventKind::kCleared, trust::seen_in(dossier()));
  restart(home_site);
  hear_late_answer();
  EXPECT_FALSE(dossier().behind);
}

// The liar was flagged at its home and has driven away, and the home has gone back to holding its dossier.
class OldCopyTest : public CrossCheckTest {
 protected:
  OldCopyTest() {
    gather(-away_m, 2s);
    gather(-away_m, 3500ms, true);
    const State backup = home.committed;
    gather(away_m, 2s);
    restore_home(backup);
  }
  std::uint32_t flags_long_after_a_clear() {
    const trust::Dossier& dossier = away.region->holdings().all().at(liar).dossier;
    const FlagEvent clear{liar, 1, now.wall, "ada", "a false flag"};
    home.region->receive(RegionId{}, inquiry(liar, {}, clear, trust::seen_in(dossier)), now);
    gather(away_m, 2 * kParkAfter);
    return away.stamp_of("liar").value().flags;
  }
  void clear_at_home() {
    const trust::Seen seen = trust::seen_in(home.region->holdings().all().at(liar).dossier);
    home.region->receive(RegionId{},
                         inquiry(liar, {}, FlagEvent{liar, 1, now.wall, "ada", "a false flag"}, seen), now);
    wait(1s);
  }
  // A leader that has not restarted asks no other region first. Nor does one of 0.6.0.
  std::uint32_t flags_after_a_clear_without_the_holder() {
    away.cut_off = true;
    home.committed[kCrossCheckedKey] = encode(home.restart.epoch);
    fail_over(home_site);
    wait(3s);
    clear_at_home();
    EXPECT_TRUE(std::ranges::any_of(home.events, &FlagEvent::closes));
    away.cut_off = false;
    gather(away_m, 2 * kParkAfter);
    return away.stamp_of("liar").value().flags;
  }
};

TEST_F(OldCopyTest, TheHomeLeavesDecisionsToTheRealHolder) {
  gather(away_m, custody::kRemindEvery + 500ms);
  EXPECT_FALSE(home.region->holdings().all().contains(liar));
  EXPECT_EQ(flags_long_after_a_clear(), 0U);
}

TEST_F(OldCopyTest, AClearThatComesBeforeTheHoldersReminderReachesItToo) {
  EXPECT_EQ(flags_long_after_a_clear(), 0U);
}

TEST_F(OldCopyTest, AClearThatWaitsIsDroppedIfItsOperatorLosesTheRoleMeanwhile) {
  home.allows_orders = false;
  EXPECT_EQ(flags_long_after_a_clear(), 1U);
}

TEST_F(OldCopyTest, AClearThatTheHomeTookWhileTheHolderWasDownReachesTheHolder) {
  EXPECT_EQ(flags_after_a_clear_without_the_holder(), 0U);
}

TEST_F(OldCopyTest, SuchAClearDoesNotUndoAConfirmationThatItsOperatorNeverSaw) {
  const State backup = home.committed;
  order(FlagEventKind::kConfirmed);
  restore_home(backup);
  EXPECT_EQ(flags_after_a_clear_without_the_holder(), 1U);
}

TEST_F(OldCopyTest, AfterARestartAClearIsRefusedAndNotAuditedWhileTheRealHolderIsCutOff) {
  const State backup = home.committed;
  order(FlagEventKind::kConfirmed);
  restore_home(backup);
  away.cut_off = true;
  wait(3s);
  clear_at_home();
  EXPECT_TRUE(std::ranges::none_of(home.events, &FlagEvent::closes));
  ASSERT_FALSE(home.findings.empty());
  EXPECT_NE(home.findings.back().refusal.find("has not answered"), std::string::npos);
  away.cut_off = false;
  EXPECT_EQ(flags_long_after_a_clear(), 0U) << "with no wait for the home's next question";
}

TEST_F(OldCopyTest, AfterAVouchNoClearIsConfirmedWhileTheRealHolderIsCutOff) {
  away.cut_off = true;
  home.committed[{Table::kVouch, home.epoch + 1}] = {};
  fail_over(home_site);
  const FlagEvent clear{liar, 1, now.wall, "ada", "a false flag"};
  const trust::Seen seen = trust::seen_in(home.region->holdings().all().at(liar).dossier);
  for (int tries = 0; tries < 8; ++tries) {
    home.region->receive(RegionId{}, inquiry(liar, {}, clear, seen), now);
    wait(2s);
  }
  EXPECT_TRUE(std::ranges::none_of(home.events, &FlagEvent::closes));
  away.cut_off = false;
  gather(away_m, 5s);
  EXPECT_EQ(flags_long_after_a_clear(), 0U);
}

// A home of four regions, whose dossier has skipped the serial of a flag that region 1 raised.
class SkippedFlagTest : public testing::Test {
 protected:
  SkippedFlagTest() { dossier.skip_serials(from_unix_seconds(1799150000)); }

  void begin(bool loss_is_accepted, State state = {}) {
    if (loss_is_accepted) state[{Table::kVouch, 3}] = {};
    check = {RegionId{0}, 4, {Epoch{2}, false}, state};
    answer(RegionId{1}, FlagEventKind::kHeld);
  }
  void answer(RegionId from, FlagEventKind kind) {
    pb::CrossCheckAnswer message;
    message.add_vehicles()->set_outcomes(schema::field_of(encode(std::vector<FlagOutcome>{{1, kind}})));
    check.take_answer(from, message);
  }
  bool is_found_lost_within(Duration span) {
    bool is_lost = false;
    for (const Instant end = now + span; now < end; now += kRound) {
      check.regions_to_ask(now);
      for (const pb::ForHolder& comparison : check.comparisons_due(now)) {
        is_lost |= has_lost(dossier, comparison.on_record());
        check.settle(VehicleId{comparison.vehicle()}, comparison.on_record());
      }
    }
    return is_lost;
  }

  trust::Dossier dossier;
  CrossCheck check;
  Instant now{1h};
};

TEST_F(SkippedFlagTest, StuckRegionsDoNotKeepAnOpenFlagFromCountingAfterAnAcceptedLoss) {
  begin(true);
  EXPECT_TRUE(is_found_lost_within(2500ms));
  EXPECT_FALSE(check.is_finished());
}

TEST_F(SkippedFlagTest, NorDoTheyAfterARestartThatFollowsIt) {
  begin(false, {{{Table::kAcceptedLoss}, encode(WallTime{1s})}});
  EXPECT_TRUE(is_found_lost_within(2500ms));
}

TEST_F(SkippedFlagTest, AClearingThatComesASecondLaterIsWaitedFor) {
  begin(true);
  EXPECT_FALSE(is_found_lost_within(1s));
  answer(RegionId{2}, FlagEventKind::kCleared);
  EXPECT_FALSE(is_found_lost_within(20s));
}

TEST_F(SkippedFlagTest, APlainRestartWaitsForEveryRegion) {
  begin(false);
  EXPECT_FALSE(is_found_lost_within(20s));
  check.take_answer(RegionId{2}, {});
  check.take_answer(RegionId{3}, {});
  EXPECT_TRUE(is_found_lost_within(1s));
}

TEST(CrossCheck, ALargeNewCityAsksNobodyWithoutASignOfAPastAndSilentRegionsHoldUpNoOther) {
  CrossCheck check(RegionId{100}, 120, {Epoch{1}, true}, {});
  std::set<RegionId> asked;
  Instant now{1h};
  const auto ask_for = [&](Duration span) {
    for (const Instant end = now + span; now < end; now += kRound) {
      for (const RegionId region : check.regions_to_ask(now)) asked.insert(region);
    }
  };
  ask_for(10s);
  EXPECT_TRUE(asked.empty());
  check.begin_if_due();
  ask_for(3s);
  EXPECT_EQ(asked.size(), 119U);
  EXPECT_FALSE(asked.contains(RegionId{100}));
}

}  // namespace
}  // namespace harborline::region
