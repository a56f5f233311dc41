// The judgements of a write that a region has restarted without reach the dossiers, wherever those are by
// then.
#include "host/remains.h"

#include <gtest/gtest.h>

#include "judge/decisions.h"
#include "region/keys.h"
#include "schema/stored_flags.h"
#include "tests/region/street.h"

namespace harborline::region {
namespace {

// The parameter is the site that loses the write. One of the two is the liar's home.
class RemainsTest : public testing::TestWithParam<std::size_t>, protected Street {
 protected:
  static judge::Dossier dossier_in(const State& state) {
    return judge::read_dossier(state.at(synced_dossier_key(vehicle_id("liar")))).value();
  }
  // The liar lies until a commit makes this true of its dossier, and the region restarts from the one before.
  void lose_commit(const std::function<bool(const judge::Dossier&)>& is_the_one) {
    gather(here_m, 2s);
    State before;
    for (int round = 0; round < 50 && !is_the_one(dossier_in(site.committed)); ++round) {
      before = site.committed;
      gather(here_m, 100ms, true);
    }
    lost = dossier_in(site.committed);
    ASSERT_TRUE(is_the_one(lost));
    lose_rows();
    last_write = site.committed;
    remains =
        host::remains_of({.state = site.committed, .kept = {}, .epoch = Epoch{site.epoch}}, *site.own_rows);
    site.committed = before;
    site.flags.clear();
    // As if it was never committed, so no neighbour has heard of it.
    sites[1 - GetParam()].committed = other_before;
    fail_over(1 - GetParam());
    restart(GetParam());
  }
  void lose_flag() {
    lose_commit([](const judge::Dossier& dossier) { return !dossier.open_flags.empty(); });
  }
  void lose_step() {
    lose_commit([](const judge::Dossier& dossier) { return dossier.stamp().trust < 0.85F; });
  }
  bool is_merged() {
    return std::ranges::all_of(remains, [this](const Bytes& page) { return is_merged(page); });
  }
  bool is_merged(const Bytes& page) {
    for (int tries = 0; tries < 5; ++tries, wait(1s)) {
      const host::Remains parts(page, site.committed);
      site.share(parts.rows(*site.own_rows));
      if (parts.merge_into(region_of(GetParam()), *site.region, *site.own_rows, now)) return true;
    }
    return false;
  }
  judge::Dossier ask() {
    site.region->receive(RegionId{}, inquiry(liar, {}, std::nullopt, {}), now);
    for (Site& each : sites) each.findings.clear();
    wait(500ms);
    return judge::read_dossier(sites[sites[0].findings.empty() ? 1 : 0].findings.at(0).dossier).value();
  }
  std::size_t records() const { return sites[0].flags.size() + sites[1].flags.size(); }

  void SetUp() override {
    gather(here_m, 2s);
    other_before = sites[1 - GetParam()].committed;
  }

  const VehicleId liar = vehicle_id("liar");
  Site& site = sites[GetParam()];
  const float here_m = GetParam() == 0 ? -250 : 250;
  State other_before;
  judge::Dossier lost;
  State last_write;
  std::vector<Bytes> remains;
};

TEST_P(RemainsTest, AFlagComesBackOnceWithItsRecord) {
  lose_flag();
  ASSERT_TRUE(ask().open_flags.empty());
  ASSERT_TRUE(is_merged());
  fail_over(GetParam());
  ASSERT_TRUE(is_merged());
  EXPECT_EQ(ask().open_flags.at(0).key(), lost.open_flags.at(0).key());
  EXPECT_TRUE(ask().stamp().down_weighted());
  EXPECT_EQ(records(), 1);
}

TEST_P(RemainsTest, ItFindsADossierThatHasMovedOnOrIsParked) {
  lose_flag();
  gather(-here_m, 2s);
  if (GetParam() == 0) wait(2 * kParkAfter);
  ASSERT_TRUE(is_merged());
  EXPECT_EQ(ask().open_flags.size(), 1);
  EXPECT_EQ(records(), 1);
}

TEST_P(RemainsTest, ItIsNotMergedUntilItIsStored) {
  lose_flag();
  site.stalled = true;
  EXPECT_FALSE(is_merged());
  fail_over(GetParam());
  EXPECT_TRUE(is_merged());
  EXPECT_EQ(dossier_in(site.committed).open_flags.size(), 1);
}

TEST_P(RemainsTest, ItUndoesNoLaterClear) {
  lose_flag();
  ASSERT_TRUE(is_merged());
  const judge::Dossier flagged = ask();
  const FlagEvent clear{liar, flagged.flags_raised, now.wall, "ada", "checked", FlagEventKind::kCleared};
  site.region->receive(RegionId{}, inquiry(liar, {}, clear, judge::seen_in(flagged)), now);
  wait(1s);
  const Stamp cleared = ask().stamp();
  ASSERT_EQ(cleared.flags, 0);
  fail_over(GetParam());
  ASSERT_TRUE(is_merged());
  EXPECT_EQ(ask().stamp(), cleared);
}

TEST_P(RemainsTest, NorTheClearOfTheSameLieCaughtAgain) {
  lose_flag();
  gather(here_m, 4s, true);
  const judge::Dossier flagged = ask();
  const FlagEvent clear{liar, flagged.flags_raised, now.wall, "ada", "checked", FlagEventKind::kCleared};
  site.region->receive(RegionId{}, inquiry(liar, {}, clear, judge::seen_in(flagged)), now);
  wait(1s);
  const Stamp cleared = ask().stamp();
  ASSERT_EQ(std::pair(flagged.open_flags.size(), cleared.flags), std::pair(std::size_t{1}, 0U));
  ASSERT_TRUE(is_merged());
  EXPECT_EQ(ask().stamp(), cleared);
}

TEST_P(RemainsTest, ALieThatWasCaughtAgainKeepsOneFlag) {
  lose_flag();
  gather(here_m, 4s, true);
  const judge::Dossier flagged = ask();
  ASSERT_EQ(flagged.open_flags.at(0).serial, lost.open_flags.at(0).serial);
  ASSERT_TRUE(is_merged());
  EXPECT_EQ(ask().latest_flags(), std::vector{flagged.open_flags.at(0).key()});
  EXPECT_EQ(site.own_rows->find(liar).open_count(), 1);
  EXPECT_EQ(records(), 1);
}

// The member can't know whether the first was committed and shown, and a vouch may have lost that.
TEST_P(RemainsTest, AfterAVouchAFlagStandsBesideALaterOneOfItsNumberWithItsRecord) {
  lose_flag();
  vouch(GetParam());
  gather(here_m, 5s, true);
  const judge::Dossier flagged = ask();
  const FlagKey first = lost.open_flags.at(0).key();
  ASSERT_EQ(flagged.open_flags.at(0).serial, first.serial);
  const FlagEvent clear{liar, first.serial, now.wall, "ada", "the second was false", FlagEventKind::kCleared};
  site.region->receive(RegionId{}, inquiry(liar, {}, clear, judge::seen_in(flagged)), now);
  wait(1s);
  ASSERT_EQ(ask().stamp().flags, 0);
  for (int leaders = 0; leaders < 2; ++leaders, fail_over(GetParam())) {
    ASSERT_TRUE(is_merged());
    ASSERT_EQ(ask().stamp().flags, 1);
    EXPECT_EQ(ask().open_flags[0].key(), first);
    EXPECT_TRUE(site.committed.contains(Archive::flag_key(liar, first)));
  }
}

TEST_P(RemainsTest, AVouchFromBeforeTheWriteGivesNoLieTwoFlags) {
  vouch(GetParam());
  gather(here_m, 7s);
  lose_flag();
  gather(here_m, 4s, true);
  ASSERT_TRUE(is_merged());
  EXPECT_EQ(ask().latest_flags().size(), 1);
}

TEST_P(RemainsTest, EveryRecordAndSignedMessageOfALargeCopyComesBack) {
  const State before = site.committed;
  gather(here_m, 3500ms, true);
  State copy = site.committed;
  const Key caught = Archive::flag_key(liar, site.flags.at(0).key());
  FlagEvidence evidence = schema::read_flag(caught, copy.at(caught)).value();
  for (std::uint64_t vehicle = 1; vehicle <= 50; ++vehicle) {
    evidence.flag.vehicle = VehicleId{vehicle};
    copy[Archive::flag_key(VehicleId{vehicle}, evidence.flag.key())] = schema::stored(evidence);
    Originals originals;
    for (std::uint8_t count = 0; count < 50; ++count)
      originals.keep(VehicleId{vehicle}, {evidence.flag.time, Bytes(1000, count), {}});
    Changes stored;
    originals.prepare_sync(stored);
    apply_changes(stored, copy);
  }
  for (std::uint32_t serial = 1; serial <= 2500; ++serial) {
    const FlagEvent event{VehicleId{99}, serial, now.wall, "ada", std::string(1000, 'x')};
    copy[{Table::kClearance, 99, serial}] = schema::stored(event);
  }
  remains = host::remains_of({copy, {}, true, std::set<Key>{}}, *site.own_rows);
  for (const Bytes& page : remains) EXPECT_LT(page.size(), 2'200'000);
  site.committed = before;
  vouch(GetParam());
  ASSERT_TRUE(is_merged());
  for (const Table table : {Table::kFlag, Table::kClearance, Table::kOriginal}) {
    const auto is_lacking = [&](const auto& entry) { return !site.committed.contains(entry.first); };
    const TableEntries wanted = entries_of(copy, table);
    EXPECT_EQ(std::count_if(wanted.begin(), wanted.end(), is_lacking), 0) << int{raw(table)};
  }
}

// The parameter is whether the member knew its last decision to be committed.
class DecisionRemainsTest : public RemainsTest {
 protected:
  void lose_decision(FlagEventKind kind) {
    gather(here_m, 3500ms, true);
    const State before = site.committed;
    const FlagEvent order{liar, 1, now.wall, "ada", "checked", kind};
    site.region->receive(RegionId{}, inquiry(liar, {}, order, judge::seen_in(dossier_in(before))), now);
    wait(500ms);
    lose_rows();
    // A later flag of another vehicle is in doubt in either case.
    std::set<Key> unsure{{Table::kFlag, raw(vehicle_id("a")), 1}};
    if (GetParam() == 0) unsure.insert({Table::kClearance, raw(liar), 1});
    remains = host::remains_of({site.committed, {}, true, unsure}, *site.own_rows);
    site.committed = before;
    vouch(GetParam());
    ASSERT_TRUE(is_merged());
    fail_over(GetParam());
    ASSERT_TRUE(is_merged());
  }
  std::ptrdiff_t audited() const {
    return std::ranges::count(site.region->archive().events(), "ada", &FlagEvent::by);
  }
};

TEST_P(DecisionRemainsTest, AClearComesBackOnceWithItsAuditOnlyIfItWasCommitted) {
  lose_decision(FlagEventKind::kCleared);
  EXPECT_EQ(ask().open_flags.size(), 1 - GetParam());
  EXPECT_EQ(audited(), GetParam());
}

TEST_P(DecisionRemainsTest, AndSoDoesAConfirmation) {
  lose_decision(FlagEventKind::kConfirmed);
  EXPECT_EQ(ask().open_flags.at(0).confirmed == judge::Confirmed::kYes, GetParam() == 1);
  EXPECT_EQ(audited(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Committed, DecisionRemainsTest, testing::Values(0, 1));

TEST_P(RemainsTest, ItBringsBackNoTestimonyOfAWitnessThatWasErasedAndAdmittedAgain) {
  lose_flag();
  const auto flag_in = [&](ByteView stored) {
    return schema::read_flag({Table::kFlag, raw(liar)}, stored).value().flag;
  };
  const Key key = Archive::flag_key(liar, lost.open_flags.at(0).key());
  const std::vector<VehicleId> witnesses = flag_in(last_write.at(key)).witnessed_by;
  ASSERT_GE(witnesses.size(), 2);
  for (Site& each : sites)
    each.region->set_readmitted({{witnesses[0], now.wall}, {witnesses[1], now.wall - 1h}});
  ASSERT_TRUE(is_merged());
  EXPECT_EQ(flag_in(site.committed.at(key)).witnessed_by,
            std::vector(witnesses.begin() + 1, witnesses.end()));
}

TEST_P(RemainsTest, NorTheRecordOfSuchAVehiclesFlagWhichStays) {
  lose_flag();
  for (Site& each : sites) each.region->set_readmitted({{liar, now.wall}});
  ASSERT_TRUE(is_merged());
  EXPECT_EQ(ask().open_flags.size(), 1);
  EXPECT_EQ(records(), 0);
}

TEST_P(RemainsTest, AStepOfTrustComesBack) {
  lose_step();
  ASSERT_GT(ask().stamp().trust, lost.stamp().trust);
  ASSERT_TRUE(is_merged());
  EXPECT_EQ(ask().stamp().trust, lost.stamp().trust);
}

TEST_P(RemainsTest, AlsoToADossierThatHasMovedOnOrIsParked) {
  lose_step();
  gather(-here_m, 500ms);
  if (GetParam() == 0) wait(2 * kParkAfter);
  const Stamp before = ask().stamp();
  if (GetParam() == 0) wait(2 * kParkAfter);
  ASSERT_FALSE(site.region->holdings().all().contains(liar));
  ASSERT_TRUE(is_merged());
  EXPECT_LT(ask().stamp().trust, before.trust);
}

TEST_P(RemainsTest, ItTakesNoTrustThatHasBeenEarnedSince) {
  lose_step();
  gather(here_m, 9s);
  const Stamp earned = ask().stamp();
  ASSERT_GT(earned.trust, lost.stamp().trust);
  ASSERT_TRUE(is_merged());
  EXPECT_EQ(ask().stamp(), earned);
}

INSTANTIATE_TEST_SUITE_P(EitherSite, RemainsTest, testing::Values(0, 1));

}  // namespace
}  // namespace harborline::region
