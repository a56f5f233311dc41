// The judgements of a write that a region has restarted without reach the dossiers, wherever those are by
// then.
#include <gtest/gtest.h>

#include "custody/limits.h"
#include "region/keys.h"
#include "schema/message.h"
#include "schema/stored_flags.h"
#include "tests/region/street.h"
#include "trust/decisions.h"

namespace harborline::region {
namespace {

// The parameter is the site that loses the write. One of the two is the liar's home.
class SalvageTest : public testing::TestWithParam<std::size_t>, protected Street {
 protected:
  static trust::Dossier dossier_in(const State& state) {
    return trust::read_dossier(state.at(synced_dossier_key(vehicle_id("liar")))).value();
  }
  // The liar lies until a commit makes this true of its dossier, and the region restarts from the one before.
  void lose_commit(const std::function<bool(const trust::Dossier&)>& is_the_one) {
    gather(here_m, 2s);
    State before;
    for (int round = 0; round < 50 && !is_the_one(dossier_in(site.committed)); ++round) {
      before = site.committed;
      gather(here_m, 100ms, true);
    }
    lost = dossier_in(site.committed);
    ASSERT_TRUE(is_the_one(lost));
    salvage = salvage_from(site.committed);
    site.committed = before;
    site.flags.clear();
    // As if it was never committed, so no neighbour has heard of it.
    sites[1 - GetParam()].committed = other_before;
    fail_over(1 - GetParam());
    restart(GetParam());
  }
  void lose_flag() {
    lose_commit([](const trust::Dossier& dossier) { return !dossier.open_flags.empty(); });
  }
  void lose_step() {
    lose_commit([](const trust::Dossier& dossier) { return dossier.stamp().trust < 0.85F; });
  }
  bool is_absorbed() {
    for (int tries = 0; tries < 5; ++tries, wait(1s)) {
      if (site.region->take_salvage(salvage, now.mono)) return true;
    }
    return false;
  }
  trust::Dossier ask() {
    site.region->receive(RegionId{}, inquiry(liar, {}, std::nullopt, {}), now);
    for (Site& each : sites) each.findings.clear();
    wait(500ms);
    return trust::read_dossier(sites[sites[0].findings.empty() ? 1 : 0].findings.at(0).dossier).value();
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
  trust::Dossier lost;
  Bytes salvage;
};

TEST_P(SalvageTest, AFlagComesBackOnceWithItsRecord) {
  lose_flag();
  ASSERT_TRUE(ask().open_flags.empty());
  ASSERT_TRUE(is_absorbed());
  fail_over(GetParam());
  ASSERT_TRUE(is_absorbed());
  EXPECT_EQ(ask().open_flags.at(0).key(), lost.open_flags.at(0).key());
  EXPECT_TRUE(ask().stamp().down_weighted());
  EXPECT_EQ(records(), 1);
}

TEST_P(SalvageTest, ItFindsADossierThatHasMovedOnOrIsParked) {
  lose_flag();
  gather(-here_m, 2s);
  if (GetParam() == 0) wait(2 * kParkAfter);
  ASSERT_TRUE(is_absorbed());
  EXPECT_EQ(ask().open_flags.size(), 1);
  EXPECT_EQ(records(), 1);
}

TEST_P(SalvageTest, ItIsNotAbsorbedUntilItIsStored) {
  lose_flag();
  site.stalled = true;
  EXPECT_FALSE(is_absorbed());
  fail_over(GetParam());
  EXPECT_TRUE(is_absorbed());
  EXPECT_EQ(dossier_in(site.committed).open_flags.size(), 1);
}

TEST_P(SalvageTest, ItUndoesNoLaterClear) {
  lose_flag();
  ASSERT_TRUE(is_absorbed());
  const trust::Dossier flagged = ask();
  const FlagEvent clear{liar, flagged.flags_raised, now.wall, "ada", "checked", FlagEventKind::kCleared};
  site.region->receive(RegionId{}, inquiry(liar, {}, clear, trust::seen_in(flagged)), now);
  wait(1s);
  const Stamp cleared = ask().stamp();
  ASSERT_EQ(cleared.flags, 0);
  fail_over(GetParam());
  ASSERT_TRUE(is_absorbed());
  EXPECT_EQ(ask().stamp(), cleared);
}

TEST_P(SalvageTest, NorTheClearOfTheSameLieCaughtAgain) {
  lose_flag();
  gather(here_m, 4s, true);
  const trust::Dossier flagged = ask();
  const FlagEvent clear{liar, flagged.flags_raised, now.wall, "ada", "checked", FlagEventKind::kCleared};
  site.region->receive(RegionId{}, inquiry(liar, {}, clear, trust::seen_in(flagged)), now);
  wait(1s);
  const Stamp cleared = ask().stamp();
  ASSERT_EQ(std::pair(flagged.open_flags.size(), cleared.flags), std::pair(std::size_t{1}, 0U));
  ASSERT_TRUE(is_absorbed());
  EXPECT_EQ(ask().stamp(), cleared);
}

TEST_P(SalvageTest, ItBringsBackNoTestimonyOfAWitnessThatWasErasedAndAdmittedAgain) {
  lose_flag();
  const auto flag_in = [&](ByteView stored) {
    return schema::read_flag({Table::kFlag, raw(liar)}, stored).value().flag;
  };
  std::vector<VehicleId> witnesses;
  const auto parts = schema::parse<pb::Salvage>(salvage).value();
  for (const pb::Salvage::Part& part : parts.parts()) {
    if (part.vehicle() == raw(liar)) witnesses = flag_in(schema::bytes_in(part.flags(0))).witnessed_by;
  }
  ASSERT_GE(witnesses.size(), 2);
  for (Site& each : sites)
    each.region->set_readmitted({{witnesses[0], now.wall}, {witnesses[1], now.wall - 1h}});
  ASSERT_TRUE(is_absorbed());
  const Bytes stored = site.committed.at(Archive::flag_key(liar, lost.open_flags.at(0).key()));
  EXPECT_EQ(flag_in(stored).witnessed_by, std::vector(witnesses.begin() + 1, witnesses.end()));
}

TEST_P(SalvageTest, NorTheRecordOfSuchAVehiclesFlagWhichStays) {
  lose_flag();
  for (Site& each : sites) each.region->set_readmitted({{liar, now.wall}});
  ASSERT_TRUE(is_absorbed());
  EXPECT_EQ(ask().open_flags.size(), 1);
  EXPECT_EQ(records(), 0);
}

TEST_P(SalvageTest, AStepOfTrustComesBack) {
  lose_step();
  ASSERT_GT(ask().stamp().trust, lost.stamp().trust);
  ASSERT_TRUE(is_absorbed());
  EXPECT_EQ(ask().stamp().trust, lost.stamp().trust);
}

TEST_P(SalvageTest, ItTakesNoTrustThatHasBeenEarnedSince) {
  lose_step();
  gather(here_m, 9s);
  const Stamp earned = ask().stamp();
  ASSERT_GT(earned.trust, lost.stamp().trust);
  ASSERT_TRUE(is_absorbed());
  EXPECT_EQ(ask().stamp(), earned);
}

INSTANTIATE_TEST_SUITE_P(EitherSite, SalvageTest, testing::Values(0, 1));

}  // namespace
}  // namespace harborline::region
