// A region whose disks have gone back takes its vehicles' flags from their rows.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "custody/limits.h"
#include "judge/decisions.h"
#include "region/keys.h"
#include "schema/message.h"
#include "schema/stored_flags.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

class RowsTest : public testing::Test, protected Street {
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
    home.own_rows = std::make_unique<record::SharedRows>();
    restore_home(backup);
    gather(-away_m, 20s);
  }
  // The liar is driving away from its home meanwhile.
  void order(FlagEventKind kind) {
    gather(away_m, 1s);
    const judge::Dossier& dossier = away.region->holdings().all().at(liar).dossier;
    const FlagEvent event{liar, dossier.flags_raised, now.wall, "ada", "checked", kind};
    away.region->receive(RegionId{}, inquiry(liar, {}, event, judge::seen_in(dossier)), now);
    gather(away_m, 1s);
    ASSERT_EQ(away.findings.back().refusal, "");
  }
  bool has_weight(std::string_view name) {
    gather(away_m, 2s);
    return !away.stamp_of(name).value_or(Stamp{}).down_weighted();
  }
  bool has_had_weight() const {
    const auto weighs = [&](const Contributor& one) {
      return one.vehicle == liar && one.stamp && !one.stamp->down_weighted();
    };
    return std::ranges::any_of(sites, [&](const Site& site) {
      return std::ranges::any_of(
          site.scenes, [&](const SceneRecord& scene) { return std::ranges::any_of(scene.vehicles, weighs); });
    });
  }
  void forget_scenes() {
    for (Site& site : sites) site.scenes.clear();
  }
  const judge::Dossier& dossier_at(const Site& site) const {
    return site.region->holdings().all().at(liar).dossier;
  }
  bool is_alarmed() const { return home.region->rollback_seen() || away.region->rollback_seen(); }
  // As a vouch leaves a region that has lost every disk.
  void park_and_found_home_afresh() {
    park();
    home.committed = {{{Table::kAcceptedLoss}, encode(now.wall)}};
    vouch(home_site);
  }

  const VehicleId liar = vehicle_id("liar");
  const std::size_t home_site = custody::home_of(liar, 2) == region_of(0) ? 0 : 1;
  const float away_m = home_site == 0 ? 250 : -250;
  const float far_m = -1.9F * away_m;  // At the home, where no vehicle of the other region could see.
  Site& home = sites[home_site];
  Site& away = sites[1 - home_site];
};

TEST_F(RowsTest, AVehicleWhoseFlagItsHomeHasLostGetsNoWeightAndNoOtherSuffers) {
  gather(away_m, 2s);
  park();
  const State backup = home.committed;
  catch_liar();
  park_and_restore_home(backup);
  forget_scenes();
  gather(away_m, 20s);
  EXPECT_FALSE(has_had_weight());
  EXPECT_EQ(away.stamp_of("liar").value().flags, 1U);
  for (const char* honest : {"a", "b", "c"}) EXPECT_TRUE(has_weight(honest));
}

TEST_F(RowsTest, OneThatItsHomeHasForgottenIsOnProbationAndItsNextFlagHasAnIdOfItsOwn) {
  const State backup = home.committed;
  catch_liar();
  order(FlagEventKind::kCleared);
  park_and_restore_home(backup);
  EXPECT_FALSE(has_weight("liar"));
  gather(away_m, 6s);
  EXPECT_TRUE(has_weight("liar"));
  catch_liar();
  ASSERT_EQ(away.flags.size(), 2U);
  EXPECT_GT(away.flags[1].serial, away.flags[0].serial);
}

TEST_F(RowsTest, ALateRowFindsTheDossierAfterATakeoverAndAHandoff) {
  lose_flag_of_silent_region();
  EXPECT_FALSE(home.stamp_of("liar").value().down_weighted()) << "a silent region keeps weight from nobody";
  fail_over(home_site);
  away.cut_off = false;
  wait(2 * kRound);
  forget_scenes();
  gather(away_m, 20s);
  EXPECT_FALSE(has_had_weight());
  EXPECT_EQ(away.stamp_of("liar").value().flags, 1U);
}

TEST_F(RowsTest, ALostConfirmationComesBack) {
  catch_liar();
  park();
  const State backup = home.committed;
  order(FlagEventKind::kConfirmed);
  park_and_restore_home(backup);
  EXPECT_FALSE(has_weight("liar"));
  EXPECT_EQ(dossier_at(away).open_flags.at(0).confirmed, judge::Confirmed::kYes);
}

TEST_F(RowsTest, AndSoDoesALostClear) {
  catch_liar();
  park();
  const State backup = home.committed;
  order(FlagEventKind::kCleared);
  park_and_restore_home(backup);
  gather(away_m, 10s);
  EXPECT_TRUE(has_weight("liar"));
}

TEST_F(RowsTest, ForgottenTransfersLoseNoVehicleItsWeightForLong) {
  const State backup = home.committed;
  gather(away_m, 2s);
  park_and_restore_home(backup, 1s);
  restart(home_site);
  gather(away_m, 10s);
  for (const char* name : {"liar", "a", "b", "c"}) EXPECT_TRUE(has_weight(name));
  const auto seen = home.region->rollback_seen();
  EXPECT_TRUE(seen);
  restart(home_site);
  EXPECT_TRUE(has_weight("liar"));
  EXPECT_EQ(home.region->rollback_seen(), seen);
}

TEST_F(RowsTest, AHolderThatHasGoneBackGivesNoWeightByItsOldCopy) {
  gather(away_m, 2s);
  const State backup = away.committed;
  gather(-away_m, 2s);
  gather(-away_m, 3500ms, true);
  park();
  away.committed = backup;
  restart(1 - home_site);
  forget_scenes();
  gather(away_m, 2s);
  EXPECT_EQ(away.stamp_of("liar").value().flags, 1U);
  EXPECT_FALSE(has_had_weight());
  EXPECT_EQ(dossier_at(away).probation_sum, 0) << "it has the real one";
}

TEST_F(RowsTest, AHolderThatHasGoneBackGivesUpItsOldCopyThoughTheVehicleStays) {
  gather(away_m, 2s);
  const State backup = away.committed;
  park();
  away.committed = backup;
  restart(1 - home_site);
  gather(away_m, 3s);
  EXPECT_TRUE(has_weight("liar"));
}

TEST_F(RowsTest, ARegionThatBeginsAfreshFreesNoVehicleWithAnOpenFlagThoughItRestarts) {
  catch_liar();
  away.mail_delay = 600ms;
  park_and_found_home_afresh();
  forget_scenes();
  gather(far_m, 400ms);
  restart(home_site);
  gather(far_m, 20s);
  for (const char* honest : {"a", "b", "c"}) EXPECT_FALSE(home.stamp_of(honest).value().down_weighted());
  EXPECT_FALSE(has_had_weight());
}

TEST_F(RowsTest, NorOneWhoseRowComesOnlyDuringItsProbation) {
  catch_liar();
  park();
  away.cut_off = true;
  home.own_rows = std::make_unique<record::SharedRows>();
  park_and_found_home_afresh();
  forget_scenes();
  gather(-away_m, 4s);
  away.cut_off = false;
  gather(-away_m, 20s);
  EXPECT_FALSE(has_had_weight());
}

TEST_F(RowsTest, NorOneWhoseRowIsInTheLastPageThatFillsABlankNode) {
  catch_liar();
  park();
  const record::Row row = home.rows().find(liar);
  lose_rows();
  park_and_found_home_afresh();
  forget_scenes();
  for (std::uint64_t page = 1; page <= 140; ++page) {
    home.own_rows->merge({{VehicleId{page}, row}}, true);
    gather(far_m, kRound);
  }
  home.own_rows->merge({{liar, row}});
  gather(far_m, 7s);
  EXPECT_FALSE(has_had_weight());
  EXPECT_FALSE(home.stamp_of("a").value().down_weighted());
}

TEST_F(RowsTest, AStuckRegionKeepsWeightForLongFromNobodyBeyondItsVehiclesSight) {
  park_and_found_home_afresh();
  gather(far_m, 1s);
  away.cut_off = true;
  gather(far_m, 6s);
  EXPECT_FALSE(home.stamp_of("liar").value().down_weighted());

  home.restart = {Epoch{home.epoch + 1}};
  cut_power(home_site);
  gather(far_m, 700ms);
  EXPECT_FALSE(home.stamp_of("liar").value().down_weighted()) << "a restart begins no second probation";
  park();
  gather(far_m, 700ms);
  EXPECT_FALSE(home.stamp_of("liar").value().down_weighted()) << "nor does a night";
}

// Expected to fail: trust does not rise while a witness may be unheard. See journal/rows-and-probation.md.
TEST_F(RowsTest, NorFromAnybodyWithinIt) {
  away.cut_off = true;
  park_and_found_home_afresh();
  gather(-away_m, 10s);
  const bool has_weight = home.stamp_of("liar").has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_weight), "has_weight");
}

// The home above is the same whether the dossier that it lost was sound or this one, so it may give no more.
TEST_F(RowsTest, NorDoesADossierThatHasFallenRiseThereUntilThatRegionIsBack) {
  gather(-away_m, 10s);
  Bytes& stored = home.committed.at(synced_dossier_key(liar));
  judge::Dossier dossier = judge::read_dossier(stored).value();
  dossier.trust = 0.3F;
  ++dossier.version;
  stored = judge::stored(dossier);
  away.cut_off = true;
  fail_over(home_site);
  gather(-away_m, 20s);
  EXPECT_FALSE(home.stamp_of("a").value().down_weighted());
  EXPECT_EQ(home.stamp_of("liar").value().trust, 0.3F);
  away.cut_off = false;
  gather(-away_m, 10s);
  EXPECT_FALSE(home.stamp_of("liar").value().down_weighted());
}

TEST_F(RowsTest, ItReopensNoClosedFlagAtAnyRestart) {
  catch_liar();
  order(FlagEventKind::kCleared);
  park_and_found_home_afresh();
  gather(away_m, 12s);
  for (int restarts = 0; restarts < 2; ++restarts) {
    EXPECT_TRUE(has_weight("liar"));
    restart(home_site);
  }
}

TEST_F(RowsTest, AnOperatorFindsAFlagThatOnlyItsRowHas) {
  catch_liar();
  park_and_found_home_afresh();
  home.region->receive(RegionId{}, inquiry(liar, {}, std::nullopt), now);
  wait(1s);
  EXPECT_EQ(judge::read_dossier(home.findings.back().dossier).value().open_flags.size(), 1U);
}

TEST_F(RowsTest, SoundRestartsBeginNoProbationAndOneAtRestChangesNoRecord) {
  const auto restart_both = [this] {
    restart(0);
    restart(1);
  };
  catch_liar();
  restart_both();
  order(FlagEventKind::kConfirmed);
  restart_both();
  EXPECT_TRUE(has_weight("a"));
  EXPECT_EQ(dossier_at(away).probation_sum, 0);
  park();
  home.syncs = away.syncs = 0;
  restart_both();
  wait(20s);
  EXPECT_EQ(home.syncs + away.syncs, 0);
  EXPECT_TRUE(home.region->asleep() && away.region->asleep());
  EXPECT_FALSE(is_alarmed());
}

TEST_F(RowsTest, ADossierThatTheLastReleaseFoundBehindHasNoWeightUntilTheUpgradeAndItsProbation) {
  gather(-away_m, 2s);
  judge::Dossier dossier = dossier_at(home);
  dossier.behind = true;
  home.committed[synced_dossier_key(liar)] = judge::stored(dossier);
  home.is_upgraded = false;
  fail_over(home_site);
  forget_scenes();
  gather(-away_m, 10s);
  home.is_upgraded = true;
  fail_over(home_site);
  gather(-away_m, 4s);
  EXPECT_FALSE(has_had_weight());
  gather(-away_m, 3s);
  EXPECT_TRUE(has_had_weight());
}

TEST_F(RowsTest, AHomeThatRunsTheLastReleaseGetsAnAnswerToItsCrossCheck) {
  catch_liar();
  pb::Envelope question;
  question.set_cross_check(true);
  away.region->receive(region_of(home_site), schema::serialize(question), now);
  const auto reply = schema::parse<pb::Envelope>(away.outbox.back().second).value();
  ASSERT_EQ(reply.cross_check_answer().vehicles_size(), 1);
  EXPECT_EQ(reply.cross_check_answer().vehicles(0).id(), raw(liar));
}

// The liar's flag is older than the latest of its region, and the liar drives on at its home.
class OldEvidenceTest : public RowsTest {
 protected:
  OldEvidenceTest() {
    catch_liar();
    gather(-away_m, 2s);
  }
  void clear_at_home() {
    const judge::Seen seen = judge::seen_in(home.region->holdings().all().at(liar).dossier);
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
class ReusedSerialTest : public RowsTest {
 protected:
  void SetUp() override {
    gather(-away_m, 2s);
    lose_flag_of_silent_region();
    gather(-away_m, 3500ms, true);
    ASSERT_EQ(away.flags.size(), 1U);
    ASSERT_EQ(home.flags.size(), 1U);
  }
  void hear_late_row() {
    away.cut_off = false;
    gather(-away_m, 6s);
  }
  void clear_at_home(const judge::Seen& seen) {
    home.region->receive(RegionId{}, inquiry(liar, {}, FlagEvent{liar, 1, now.wall, "ada", "why"}, seen),
                         now);
    gather(-away_m, 1s);
  }
  const judge::Dossier& dossier() const { return dossier_at(home); }
};

TEST_F(ReusedSerialTest, AFlagThatIsRaisedBeforeALateRowHasAnIdOfItsOwn) {
  EXPECT_NE(home.flags[0].key(), away.flags[0].key());
  const judge::Seen before = judge::seen_in(dossier());
  hear_late_row();
  EXPECT_EQ(dossier().open_flags.size(), 2U);
  clear_at_home(before);
  EXPECT_EQ(dossier().open_flags.size(), 2U) << "a clear of the second alone is refused";
}

TEST_F(ReusedSerialTest, ClearingTheNewFlagLeavesTheOldToComeBackAndBeCleared) {
  clear_at_home(judge::seen_in(dossier()));
  EXPECT_TRUE(home.events.back().covers(home.flags[0].key()));
  EXPECT_FALSE(home.events.back().covers(away.flags[0].key()));
  fail_over(home_site);
  hear_late_row();
  EXPECT_TRUE(home.stamp_of("liar").value().down_weighted());
  ASSERT_EQ(dossier().open_flags.size(), 1U);
  clear_at_home(judge::seen_in(dossier()));
  EXPECT_TRUE(home.events.back().covers(away.flags[0].key()));
  restart(home_site);
  hear_late_row();
  EXPECT_FALSE(home.stamp_of("liar").value().down_weighted());
}

TEST_F(ReusedSerialTest, AnOldFlagThatWasClosedCostsOneProbationAndNoMore) {
  clear_at_home(judge::seen_in(dossier()));
  record::Row closed;
  closed.close({{.key = away.flags[0].key(), .firmness = record::Firmness::kOpen}});
  away.share({{liar, closed}});
  away.cut_off = false;
  gather(-away_m, 1s);
  EXPECT_FALSE(home.stamp_of("liar"));
  hear_late_row();
  restart(home_site);
  gather(-away_m, 2s);
  EXPECT_TRUE(dossier().open_flags.empty());
  EXPECT_FALSE(home.stamp_of("liar").value().down_weighted());
}

// The liar was flagged at its home and has driven away, and the home has gone back to holding its dossier.
class OldCopyTest : public RowsTest {
 protected:
  OldCopyTest() {
    gather(-away_m, 2s);
    gather(-away_m, 3500ms, true);
    backup = home.committed;
    gather(away_m, 2s);
  }
  void clear_at_home(const Site& as_seen_at) {
    const judge::Seen seen = judge::seen_in(dossier_at(as_seen_at));
    home.region->receive(RegionId{},
                         inquiry(liar, {}, FlagEvent{liar, 1, now.wall, "ada", "a false flag"}, seen), now);
  }
  std::uint32_t flags_much_later() {
    away.cut_off = false;
    gather(away_m, 2 * kParkAfter);
    return away.stamp_of("liar").value().flags;
  }

  State backup;
};

TEST_F(OldCopyTest, TheHomeLeavesDecisionsToTheRealHolderOnceItHasHeardOfIt) {
  restore_home(backup);
  gather(away_m, custody::kRemindEvery + 500ms);
  EXPECT_FALSE(home.region->holdings().all().contains(liar));
  clear_at_home(away);
  EXPECT_EQ(flags_much_later(), 0U);
}

TEST_F(OldCopyTest, AClearThatComesBeforeThatReachesTheHolderToo) {
  restore_home(backup);
  clear_at_home(away);
  EXPECT_EQ(flags_much_later(), 0U);
}

TEST_F(OldCopyTest, AClearThatWaitsForTheDiskIsDroppedIfItsOperatorLosesTheRoleMeanwhile) {
  const judge::Seen seen = judge::seen_in(dossier_at(away));
  park();
  home.reads_stalled = true;
  home.region->receive(RegionId{}, inquiry(liar, {}, FlagEvent{liar, 1, now.wall, "ada", "fog"}, seen), now);
  home.allows_orders = home.reads_stalled = false;
  EXPECT_EQ(flags_much_later(), 1U);
}

TEST_F(OldCopyTest, AClearThatTheHomeTookWhileTheHolderWasCutOffReachesTheHolder) {
  away.cut_off = true;
  restore_home(backup);
  clear_at_home(home);
  wait(1s);
  EXPECT_TRUE(std::ranges::any_of(home.events, &FlagEvent::closes));
  EXPECT_EQ(flags_much_later(), 0U);
}

TEST_F(OldCopyTest, AndSoDoesOneAfterAVouch) {
  away.cut_off = true;
  home.committed = backup;
  vouch(home_site);
  wait(1s);
  clear_at_home(home);
  wait(1s);
  EXPECT_TRUE(std::ranges::any_of(home.events, &FlagEvent::closes));
  EXPECT_EQ(flags_much_later(), 0U);
  EXPECT_TRUE(has_weight("liar"));
}

TEST_F(OldCopyTest, SuchAClearDoesNotUndoAConfirmationThatItsOperatorNeverSaw) {
  away.cut_off = true;
  order(FlagEventKind::kConfirmed);
  restore_home(backup);
  clear_at_home(home);
  wait(1s);
  EXPECT_TRUE(std::ranges::any_of(home.events, &FlagEvent::closes));
  forget_scenes();
  EXPECT_EQ(flags_much_later(), 1U);
  EXPECT_FALSE(has_had_weight());
  EXPECT_EQ(home.own_rows->find(liar).open_count(), 1U);
}

TEST_F(OldCopyTest, AndIsRefusedIfTheHomesRowHasThatConfirmation) {
  const judge::Seen seen = judge::seen_in(dossier_at(away));
  order(FlagEventKind::kConfirmed);
  away.cut_off = true;
  restore_home(backup);
  home.region->receive(RegionId{}, inquiry(liar, {}, FlagEvent{liar, 1, now.wall, "ada", "fog"}, seen), now);
  wait(1s);
  EXPECT_TRUE(std::ranges::none_of(home.events, &FlagEvent::closes));
  EXPECT_NE(home.findings.back().refusal.find("confirmed"), std::string::npos);
}

}  // namespace
}  // namespace harborline::region
