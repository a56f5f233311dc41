// A withdrawn pseudonym stays out, and the others stay in, whatever is lost and restored.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/enrolment.h"
#include "binding/bind.h"
#include "schema/message.h"
#include "tests/backup/deployed.h"
#include "tests/backup/site.h"

namespace harborline::backup {
namespace {

using admin::Publication;
using admin::Risk;

constexpr geonet::CertificateId kStolen{1};
constexpr geonet::CertificateId kOther{2};

class Withdrawing : public testing::Test, protected Site {
 protected:
  explicit Withdrawing(Format format = cluster::kFormatOfSigners)
      : Site(admin::local_nodes(1, std::nullopt), format) {
    admin::enrol(directory(), {{.name = car}}, path("keys"));
  }

  binding::Bound bind(geonet::CertificateId pseudonym, Duration lasts) const {
    return binding::bind(directory(), {"list", {{car, pseudonym, read_clocks().wall + lasts}}}, path("keys"),
                         Risk::kAccept);
  }
  std::size_t count_of_bindings() const {
    return binding::bindings_in_force(binding::Ledger(directory().ledger_path()), *file().cluster,
                                      directory().authority())
        .bindings.size();
  }
  // Release 0.6.0 marked no pseudonym as withdrawn. `kOther` gets this expiry, with no new number.
  void make_ledger_old(WallTime expires) const {
    node::Database(directory().ledger_path())
        .execute(fmt::format("INSERT OR IGNORE INTO withdrawals SELECT DISTINCT vehicle, 1 FROM ends;"
                             "DROP TRIGGER end_on_update; DROP TRIGGER end_on_insert;"
                             "DROP TABLE ends; DROP TABLE withdrawn; DROP TABLE lapsed;"
                             "UPDATE bindings SET expires_us = {} WHERE pseudonym = {}",
                             expires.time_since_epoch().count(), raw(kOther))
                     .c_str());
  }
  // Of two hours ago. `kStolen` is withdrawn there, and `kOther` has expired by now.
  Backup old_backup(Duration expired_for) const {
    bind(kOther, 1h);
    bind(kStolen, 1h);
    bind(kStolen, -9h);
    Backup backup = back_up();
    backup.began = read_clocks().wall - 2h;
    make_ledger_old(read_clocks().wall - expired_for);
    backup.ledger = InputFile(directory().ledger_path()).read_all(INT32_MAX);
    return backup;
  }
  void extend_in_old_ledger() const {
    node::Database(directory().ledger_path())
        .execute(
            fmt::format("UPDATE bindings SET expires_us = 2 * expires_us WHERE pseudonym = {}", raw(kOther))
                .c_str());
  }
  void bind_expired(std::uint64_t first, std::uint64_t count) const {
    binding::PseudonymList list{"list"};
    list.rows.reserve(count);
    for (std::uint64_t id = first; id < first + count; ++id)
      list.rows.push_back({car, geonet::CertificateId{id}, read_clocks().wall - 1h});
    binding::bind(directory(), list, path("keys"), Risk::kAccept);
  }
  // Its text. It must leave the cluster file and the ledger as they were.
  std::string refusal_of(const std::function<void()>& command) const {
    const auto state = [&] {
      return std::pair{*file().bytes, binding::Ledger(directory().ledger_path()).entries()};
    };
    const auto before = state();
    try {
      command();
    } catch (const Error& error) {
      EXPECT_EQ(state(), before);
      return error.what();
    }
    return "";
  }
  binding::Bound withdraw(geonet::CertificateId first, Duration after = -1h, std::uint64_t count = 1) const {
    binding::PseudonymList list{.purpose = binding::Purpose::kWithdraw};
    for (std::uint64_t id = raw(first); id < raw(first) + count; ++id)
      list.rows.push_back({car, geonet::CertificateId{id}, read_clocks().wall + after});
    return binding::bind(directory(), list, path("keys"), Risk::kAccept);
  }
  // As 0.6.0 did it: by the row and the vehicle's floor, with no hash.
  void withdraw_by_floor(geonet::CertificateId pseudonym) const {
    const std::uint64_t number = read_clocks().wall.time_since_epoch() / 1ms - 1000;
    node::Database(directory().ledger_path())
        .execute(fmt::format("UPDATE bindings SET expires_us = 1 WHERE pseudonym = {};"
                             "REPLACE INTO withdrawals SELECT vehicle, {} FROM bindings",
                             raw(pseudonym), number)
                     .c_str());
    publish([&](Publication& next) { next.draft().withdrawals.floors[vehicle_id(car)].number = number; });
  }
  bool has_weight(const roster::BindingList& deployed, geonet::CertificateId pseudonym,
                  Duration after = {}) const {
    return backup::has_weight(deployed, *file().cluster, pseudonym, read_clocks().wall + after);
  }
  // Gives the last file of the old cluster.
  cluster::ClusterFile lose_all() const {
    cluster::ClusterFile last = file();
    keep_only_the_authority();
    return last;
  }

  std::string car = "the-mayors-car";
};

class InEitherFormat : public Withdrawing, public testing::WithParamInterface<Format> {
 protected:
  InEitherFormat() : Withdrawing(GetParam()) {}

  // Without signers, a ledger that lacks a withdrawal can't tell which pseudonym the floor stands for.
  static bool goes_by_floors() { return GetParam() < cluster::kFormatOfSigners; }
};

TEST_P(InEitherFormat, AnOldLedgerRevivesNoWithdrawnPseudonym) {
  bind(kStolen, 1h);
  const Backup backup = back_up();
  bind(kStolen, -1h);
  restore(backup, {.given = lose_all()});
  EXPECT_EQ(count_of_bindings(), 0U);
  EXPECT_EQ(bind(kStolen, 2h).unbound, std::vector(goes_by_floors() ? 1 : 0, car));
  EXPECT_EQ(count_of_bindings(), 0U);
  EXPECT_EQ(bind(kStolen, 2h).kept_out, 1U);
  EXPECT_THAT(bind(kOther, 1h).unbound, testing::IsEmpty());
  EXPECT_EQ(count_of_bindings(), 1U);
}

TEST_P(InEitherFormat, ALaterWithdrawalHidesNoneThatWasLost) {
  bind(kStolen, 1h);
  bind(kOther, 1h);
  const Backup backup = back_up();
  bind(kStolen, -1h);
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  bind(kOther, -1h);
  EXPECT_EQ(count_of_bindings(), 1U);
  directory().keep(old);
  EXPECT_EQ(count_of_bindings(), 0U);
}

TEST_P(InEitherFormat, AWithdrawalThatOnlyTheLedgerHasReachesTheNodes) {
  bind(kStolen, 1h);
  const Backup backup = back_up();
  bind(kStolen, -1h);
  const auto withdrawals = file().cluster->withdrawals;
  std::filesystem::rename(directory().ledger_path(), path("ledger"));
  lose_all();
  std::filesystem::rename(path("ledger"), directory().ledger_path());
  restore(backup, {});
  const cluster::Withdrawals restored = file().cluster->withdrawals;
  EXPECT_EQ(restored.ends, withdrawals.ends);
  EXPECT_EQ(restored.floor_of(vehicle_id(car)).number, withdrawals.floor_of(vehicle_id(car)).number);
  EXPECT_FALSE(restored.allow_bindings(vehicle_id(car), 0));
}

TEST_P(InEitherFormat, ARepeatedWithdrawalHidesNoLostShorteningOfAnExpiry) {
  bind(kStolen, 9h);
  bind(kOther, 9h);
  const roster::BindingList first = deployed(*this);
  const Backup backup = back_up();
  withdraw(kOther, 1h);
  bind(kStolen, -1h);
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  bind(kStolen, -1h);
  const roster::BindingList meanwhile = deployed(*this);
  directory().keep(old);
  EXPECT_EQ(count_of_bindings(), goes_by_floors() ? 0U : 1U);
  for (const roster::BindingList& list : {first, meanwhile, deployed(*this)})
    EXPECT_FALSE(has_weight(list, kOther, 2h));
}

TEST_P(InEitherFormat, AnExpiredRowThatNoGatewayCanHaveShutsNoneOut) {
  bind(kOther, 1h);
  const roster::BindingList old = deployed(*this);
  EXPECT_EQ(refusal_of([&] { bind(kStolen, -1h); }).empty(), !goes_by_floors());
  EXPECT_TRUE(has_weight(old, kOther));
}

TEST_P(InEitherFormat, ARowThatHasExpiredSinceItWasBoundWithdrawsNothing) {
  const WallTime expires = read_clocks().wall - 1h;
  bind(kOther, 1h);
  make_ledger_old(expires);
  binding::bind(directory(), {"list", {{car, kOther, expires}}}, path("keys"), Risk::kAccept);
  EXPECT_EQ(file().cluster->withdrawals, cluster::Withdrawals{});
}

// OC3. Had the ledger lost the first row, the second would be a new binding, so it can't mean a withdrawal.
TEST_P(InEitherFormat, BindBringsNoEndForwardAndNamesTheCommandThatDoes) {
  bind(kStolen, 10h);
  EXPECT_THAT(refusal_of([&] { bind(kStolen, 1h); }), testing::HasSubstr("harborline withdraw"));
}

TEST_P(InEitherFormat, ALedgerThatWasBegunAgainKeepsItsRowsAndGainsTheBackups) {
  for (const Duration lasts : {1h, 2h, 3h}) bind(kStolen, lasts);
  const Backup backup = back_up();
  std::filesystem::remove(directory().ledger_path());
  bind(kOther, 1h);
  restore(backup, {});
  EXPECT_EQ(count_of_bindings(), 2U);
}

TEST_P(InEitherFormat, ALedgerThatWasBegunAgainGainsNoPseudonymThatWasWithdrawnMeanwhile) {
  bind(kStolen, 1h);
  const Backup backup = back_up();
  bind(kStolen, -1h);
  std::filesystem::remove(directory().ledger_path());
  EXPECT_EQ(bind(kOther, 1h).unbound, std::vector(goes_by_floors() ? 1 : 0, car));
  bind(kOther, 1h);
  restore(backup, {});
  EXPECT_EQ(bind(kStolen, 1h).kept_out, 1U);
  EXPECT_EQ(count_of_bindings(), 1U);
}

TEST_P(InEitherFormat, AnOldReleasesBackupLeavesAPseudonymThatWasExtendedInTime) {
  const Backup backup = old_backup(1h);
  extend_in_old_ledger();
  bind(kStolen, -10h);
  restore(backup, {});
  EXPECT_EQ(bind(kStolen, 1h).kept_out, 1U);
  EXPECT_EQ(count_of_bindings(), 1U);
}

TEST_P(InEitherFormat, AnOldReleasesBackupLeavesAPseudonymThatWasExtendedLate) {
  const Backup backup = old_backup(3h);
  extend_in_old_ledger();
  restore(backup, {});
  EXPECT_EQ(bind(kStolen, 1h).kept_out, 1U);
  EXPECT_EQ(count_of_bindings(), 1U);
}

TEST_P(InEitherFormat, AnOldReleasesBackupLetsALostExtensionBeRepeated) {
  const Backup backup = old_backup(1h);
  lose_all();
  restore(backup, {});
  EXPECT_EQ(bind(kOther, 1h).kept_out, 0U);
  EXPECT_THAT(binding::Ledger(directory().ledger_path()).withdrawn(), testing::ElementsAre(kStolen));
}

TEST_P(InEitherFormat, AnOldReleasesLedgerLeavesAPseudonymThatTheBackupHasExtended) {
  const Backup earlier = old_backup(1h);
  extend_in_old_ledger();
  const Backup later = back_up();
  replace_file(directory().ledger_path(), schema::bytes_in(earlier.ledger), Readers::kOwner);
  restore(later, {});
  EXPECT_EQ(count_of_bindings(), 1U);
}

TEST_P(InEitherFormat, ALongListOfExpiredRowsStaysOutOfTheClusterFile) {
  restore(back_up(), {});
  EXPECT_THAT(refusal_of([&] { bind_expired(100, 5000); }), testing::HasSubstr("--skip-expired"));
  bind(kStolen, -1h);
  EXPECT_EQ(file().cluster->withdrawals.ends.size(), 1U);
  std::filesystem::remove(directory().ledger_path());
  EXPECT_EQ(bind(kStolen, 1h).kept_out, 1U);
}

TEST_P(InEitherFormat, ShortListsOfExpiredRowsDoNotAddUpInTheClusterFile) {
  restore(back_up(), {});
  const std::size_t before = file().bytes->size();
  for (std::uint64_t list = 1; list <= 10; ++list)
    EXPECT_EQ(refusal_of([&] { bind_expired(list * 500, 500); }).empty(), list <= 2);
  EXPECT_LT(file().bytes->size(), before + 20'000);
}

// The old file is that of OC4, but for the pseudonym that it does not name.
TEST_P(InEitherFormat, ALaterWithdrawalHidesNoneOfAnOldReleaseThatWasLost) {
  bind(kOther, 1h);
  bind(kStolen, 1h);
  const Backup backup = back_up();
  withdraw_by_floor(kOther);
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  bind(kStolen, -1h);
  directory().keep(old);
  EXPECT_EQ(count_of_bindings(), 0U);
}

// The two ledgers are those of OE3, but the later expiry is the earlier entry.
TEST_P(InEitherFormat, AnOldCopyOfTheLedgerWithALaterWithdrawalRevivesNoneOfAnOldReleasesBackup) {
  bind(kOther, 1h);
  bind(kStolen, 1h);
  std::filesystem::copy(directory().ledger_path(), path("copy"));
  bind(kOther, -3h);
  make_ledger_old(read_clocks().wall - 3h);
  binding::Ledger copy(path("copy"));
  copy.withdraw({kStolen, vehicle_id(car), read_clocks().wall - 10h}, read_clocks().wall);
  if (goes_by_floors()) copy.raise_floor(vehicle_id(car), read_clocks().wall);
  copy.merge(directory().ledger_path(), read_clocks().wall);
  EXPECT_THAT(copy.in_force(read_clocks().wall), testing::IsEmpty());
}

TEST_P(InEitherFormat, AnExpiryThatIsBroughtForwardReachesTheNodesThoughItsRowWasLost) {
  const Backup before = back_up();
  bind(kStolen, 10h);
  const roster::BindingList old = deployed(*this);
  lose_all();
  restore(before, {});
  ASSERT_TRUE(has_weight(old, kStolen, 2h));
  withdraw(kStolen, 1h);
  EXPECT_FALSE(has_weight(old, kStolen, 2h));
  EXPECT_EQ(count_of_bindings(), 0U);
  EXPECT_EQ(bind(kStolen, 10h).kept_out, 1U);
  EXPECT_TRUE(has_weight(deployed(*this), kStolen, 30min));
  EXPECT_FALSE(has_weight(deployed(*this), kStolen, 2h));
}

TEST_P(InEitherFormat, ALedgerThatIsLostTwiceRevivesNoneOfALongListOfWithdrawals) {
  restore(back_up(), {});
  EXPECT_EQ(withdraw(geonet::CertificateId{100}, -1h, 5000).withdrawn, 5000U);
  std::filesystem::remove(directory().ledger_path());
  for (const std::uint64_t id : {100, 100, 3000, 5099})
    EXPECT_EQ(bind(geonet::CertificateId{id}, 1h).kept_out, 1U);
  EXPECT_EQ(count_of_bindings(), 0U);
}

// OE4
TEST_P(InEitherFormat, ALedgerThatIsLostTwiceRevivesNoExpiredRowThatBindHasTaken) {
  restore(back_up(), {});
  bind_expired(100, 500);
  EXPECT_NE(refusal_of([&] { bind_expired(1000, 5000); }), "");
  std::filesystem::remove(directory().ledger_path());
  for (int tries = 0; tries < 2; ++tries) bind(geonet::CertificateId{100}, 1h);
  EXPECT_EQ(count_of_bindings(), 0U);
}

TEST_P(InEitherFormat, ALongListThatBindRefusesStopsTheBindingsThatWereLostOnceItIsWithdrawn) {
  const Backup before = back_up();
  bind(geonet::CertificateId{100}, 1h);
  const roster::BindingList old = deployed(*this);
  lose_all();
  restore(before, {});
  EXPECT_THAT(refusal_of([&] { bind_expired(100, 5000); }), testing::HasSubstr("harborline withdraw"));
  withdraw(geonet::CertificateId{100}, -1h, 5000);
  EXPECT_FALSE(has_weight(old, geonet::CertificateId{100}));
}

TEST_P(InEitherFormat, OfRivalEndsTheEarliestWinsInEitherOrder) {
  bind(kStolen, 10h);
  bind(kOther, 10h);
  const roster::BindingList old = deployed(*this);
  const Backup backup = back_up();
  withdraw(kStolen, 1h);
  withdraw(kOther, 5h);
  const cluster::ClusterFile lost = lose_all();
  restore(backup, {});
  withdraw(kStolen, 5h);
  withdraw(kOther, 1h);
  EXPECT_EQ(join(lost, file()).edition, join(file(), lost).edition);
  directory().keep(lost);
  for (const geonet::CertificateId pseudonym : {kStolen, kOther}) {
    bind(pseudonym, 10h);
    for (const roster::BindingList& list : {old, deployed(*this)})
      EXPECT_FALSE(has_weight(list, pseudonym, 2h));
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, InEitherFormat, testing::Values(kFirstFormat, cluster::kFormatOfSigners));

TEST_F(Withdrawing, OldBindingsKeepTheOtherPseudonymsAndTheWithdrawnOneUntilItsEnd) {
  bind(kOther, 9h);
  bind(kStolen, 9h);
  const roster::BindingList old = deployed(*this);
  withdraw(kStolen, 1h);
  EXPECT_TRUE(has_weight(old, kStolen, 59min));
  EXPECT_FALSE(has_weight(old, kStolen, 61min));
  EXPECT_TRUE(has_weight(old, kOther, 61min));
  withdraw(kStolen);
  EXPECT_FALSE(has_weight(old, kStolen, -100h));
}

TEST_F(Withdrawing, AnExpiredRowOutlastsItsLedgerThoughNothingHadBeenLostBefore) {
  bind(kStolen, -1h);
  std::filesystem::remove(directory().ledger_path());
  EXPECT_EQ(bind(kStolen, 1h).kept_out, 1U);
  EXPECT_EQ(count_of_bindings(), 0U);
}

class BeforeTheUpgrade : public Withdrawing {
 protected:
  BeforeTheUpgrade() : Withdrawing(kFirstFormat) {}
};

TEST_F(BeforeTheUpgrade, BindingsGoOnThroughItUntilTheirVehicleHasAWithdrawal) {
  for (const std::uint64_t id : {1, 2, 3}) bind(geonet::CertificateId{id}, 1h);
  const roster::BindingList first = deployed(*this);
  withdraw(geonet::CertificateId{3});
  const roster::BindingList second = deployed(*this);
  EXPECT_FALSE(second.hashes);
  publish([](Publication& next) { next.draft().format = cluster::kFormatOfSigners; });
  EXPECT_FALSE(has_weight(first, geonet::CertificateId{3}));
  EXPECT_TRUE(has_weight(second, kStolen));
  const std::uint64_t floor = file().cluster->withdrawals.floor_of(vehicle_id(car)).number;
  withdraw(kStolen);
  EXPECT_FALSE(has_weight(second, kStolen));
  EXPECT_TRUE(has_weight(deployed(*this), kOther));
  EXPECT_EQ(file().cluster->withdrawals.floor_of(vehicle_id(car)).number, floor);
}

// A restore raises the format.
TEST_F(BeforeTheUpgrade, ALostWithdrawalThatIsRepeatedAfterItLeavesTheOtherPseudonyms) {
  bind(kOther, 1h);
  bind(kStolen, 1h);
  const roster::BindingList first = deployed(*this);
  const Backup backup = back_up();
  withdraw(kStolen);
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  withdraw(kStolen);
  directory().keep(old);
  EXPECT_FALSE(has_weight(first, kStolen));
  EXPECT_TRUE(has_weight(deployed(*this), kOther));
}

// Open bugs of data from 0.6.0. The parameter is the trigger, without which each must pass.
class OpenLedgerBugs : public Withdrawing, public testing::WithParamInterface<bool> {
 protected:
  static void expect_unless_triggered(bool is_right) {
    if (!GetParam()) {
      EXPECT_TRUE(is_right);
      return;
    }
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_right), "is_right");
  }
};

// OC4
TEST_P(OpenLedgerBugs, RepeatingALostWithdrawalOfAnOldReleaseLeavesTheOtherPseudonyms) {
  bind(kOther, 1h);
  bind(kStolen, 1h);
  const Backup backup = back_up();
  GetParam() ? withdraw_by_floor(kStolen) : static_cast<void>(bind(kStolen, -1h));
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  bind(kStolen, -1h);
  directory().keep(old);
  bind(kOther, 2h);
  expect_unless_triggered(count_of_bindings() == 1);
}

// OE3
TEST_P(OpenLedgerBugs, AnOldReleasesBackupLeavesAnExtendedPseudonymAfterAnotherWithdrawal) {
  const Backup backup = old_backup(3h);
  extend_in_old_ledger();
  GetParam() ? withdraw_by_floor(kStolen) : static_cast<void>(withdraw(kStolen));
  restore(backup, {});
  expect_unless_triggered(count_of_bindings() == 1);
}

INSTANTIATE_TEST_SUITE_P(Trigger, OpenLedgerBugs, testing::Bool());

}  // namespace
}  // namespace harborline::backup
