#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/enrolment.h"
#include "admin/erasure.h"
#include "admin/membership.h"
#include "admin/operators.h"
#include "binding/bind.h"
#include "binding/gateways.h"
#include "cluster/revocations.h"
#include "schema/message.h"
#include "tests/backup/site.h"
#include "wire/key_file.h"

namespace harborline::backup {
namespace {

using admin::Publication;
using admin::Risk;

constexpr std::string_view kName = "the-mayors-car";
constexpr geonet::CertificateId kStolen{1};
constexpr geonet::CertificateId kOther{2};

class Restoring : public testing::Test, protected Site {
 protected:
  Restoring() : Site(admin::local_nodes(5, std::nullopt)) {
    admin::enrol(directory(), {{.name = car}, {.name = "bus"}}, path("keys"));
  }

  binding::Bound bind(geonet::CertificateId pseudonym, Duration lasts) const {
    return binding::bind(directory(), {"list", {{car, pseudonym, read_clocks().wall + lasts}}}, path("keys"),
                         Risk::kAccept);
  }
  std::size_t count_of_bindings() const {
    return binding::bindings_in_force(binding::Ledger(directory().ledger_path()), *file().cluster).size();
  }
  void give_depot(const std::string& vehicle) const {
    binding::add_gateway(
        directory(), {.name = "depot", .senders = {{.application = {.name = vehicle}}}, .independent = true},
        path("keys"));
  }
  // Release 0.6.0 marked no pseudonym as withdrawn. `kOther` gets this expiry, with no new number.
  void make_ledger_old(WallTime expires) const {
    node::Database(directory().ledger_path())
        .execute(fmt::format("DROP TRIGGER withdraw; DROP TRIGGER keep_out; DROP TRIGGER mark_on_insert;"
                             "DROP TRIGGER mark_on_update; DROP TABLE withdrawn; DROP TABLE IF EXISTS lapsed;"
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
  bool is_named() const { return has_text(file(), kName); }
  // Gives the last file of the old cluster.
  cluster::ClusterFile lose_all() const {
    cluster::ClusterFile last = file();
    keep_only_the_authority();
    return last;
  }

  std::string car{kName};
};

TEST_F(Restoring, RevokingAnErasedVehiclePutsNoNameBack) {
  publish([&](Publication& next) { erase_name(next, car, Risk::kRefuse); });
  publish([&](Publication& next) { revoke_vehicle(next, car, Risk::kAccept); });
  EXPECT_FALSE(is_named());
}

TEST_F(Restoring, AnEarlierRekeyingBringsNoErasedNameBack) {
  const Backup backup = back_up();
  admin::rekey(directory(), {{.name = car}}, path("keys"));
  const cluster::ClusterFile old = lose_all();
  restore(backup, {.erased = {car}});
  directory().keep(old);
  EXPECT_FALSE(is_named());
  EXPECT_EQ(erased_in(*file().cluster), std::set{vehicle_id(car)});
}

TEST_F(Restoring, AnOldFileUndoesNoLaterRoleNorGatewaysList) {
  admin::add_operator(directory(), "omar", cluster::Role::kReviewer, cluster::Directory(path("omar")));
  give_depot(car);
  const Backup backup = back_up();
  publish([](Publication& next) { set_role(next, "omar", cluster::Role::kViewer); });
  give_depot("bus");
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  publish([](Publication& next) { set_role(next, "omar", cluster::Role::kAdministrator); });
  give_depot(car);
  directory().keep(old);
  const auto cluster = file().cluster;
  EXPECT_EQ(cluster->operator_with(cluster->key_of_operator("omar"))->role, cluster::Role::kAdministrator);
  EXPECT_EQ(cluster->gateways.begin()->second.vehicles, std::set{vehicle_id(car)});
}

TEST_F(Restoring, AnOldLedgerRevivesNoWithdrawnPseudonym) {
  bind(kStolen, 1h);
  const Backup backup = back_up();
  bind(kStolen, -1h);
  restore(backup, {.given = lose_all()});
  EXPECT_EQ(count_of_bindings(), 0U);
  EXPECT_THAT(bind(kStolen, 2h).unbound, testing::ElementsAre(car));
  EXPECT_EQ(count_of_bindings(), 0U);
  EXPECT_EQ(bind(kStolen, 2h).kept_out, 1U);
  EXPECT_THAT(bind(kOther, 1h).unbound, testing::IsEmpty());
  EXPECT_EQ(count_of_bindings(), 1U);
}

TEST_F(Restoring, ALaterWithdrawalHidesNoneThatWasLost) {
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

TEST_F(Restoring, AWithdrawalThatOnlyTheLedgerHasReachesTheNodes) {
  bind(kStolen, 1h);
  const Backup backup = back_up();
  bind(kStolen, -1h);
  const auto withdrawals = file().cluster->withdrawals;
  std::filesystem::rename(directory().ledger_path(), path("ledger"));
  lose_all();
  std::filesystem::rename(path("ledger"), directory().ledger_path());
  restore(backup, {});
  EXPECT_EQ(file().cluster->withdrawals, withdrawals);
}

TEST_F(Restoring, ARepeatTakesTheSettingsAndNodesOfALaterFile) {
  const Backup backup = back_up();
  publish([](Publication& next) {
    for (const char* node : {"n3", "n4"}) replace_node(next, node, "", "", Risk::kAccept);
    add_node(next, "n5", "", "");
    next.draft().hold_all_flags = true;
  });
  const cluster::ClusterFile later = file();
  for (const bool in_new_directory : {false, true}) {
    lose_all();
    std::filesystem::remove(path("restored"));
    restore(backup, {});
    const cluster::ClusterFile first = in_new_directory ? lose_all() : file();
    EXPECT_FALSE(restore(backup, {.given = later}).lacks_settings);
    EXPECT_TRUE(file().cluster->hold_all_flags);
    EXPECT_EQ(file().cluster->active_nodes().size(), 6U);
    EXPECT_EQ(file().cluster->incarnation, 2U);
    EXPECT_EQ(join(first, file()).edition, file().edition);
  }
}

TEST_F(Restoring, ARepeatUndoesNoChangeThatFollowedTheFirst) {
  const Backup backup = back_up();
  admin::rekey(directory(), {{.name = car}}, path("keys"));
  const cluster::ClusterFile later = lose_all();
  restore(backup, {});
  publish([](Publication& next) { next.draft().hold_all_flags = true; });
  EXPECT_TRUE(restore(backup, {.given = later}).lacks_settings);
  EXPECT_TRUE(file().cluster->hold_all_flags);
  EXPECT_EQ(file().cluster->sole_keys, later.cluster->sole_keys);
}

TEST_F(Restoring, ALostRekeyingBringsItsGroupAndLeavesALaterMake) {
  const Backup backup = back_up();
  cluster::Enrolment expected =
      admin::rekey(directory(), {{.name = car, .group = "council"}}, path("keys")).issued.front().enrolment;
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  expected.make = "untried";
  admin::enrol(directory(), {{.name = car, .make = expected.make}}, path("keys"));
  directory().keep(old);
  EXPECT_EQ(file().cluster->vehicles.at(vehicle_id(car)), expected);
}

TEST_F(Restoring, ALostRekeyingLeavesTheGroupThatAGatewayGaveLater) {
  const Backup backup = back_up();
  admin::rekey(directory(), {{.name = car}}, path("keys"));
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  binding::add_gateway(directory(), {.name = "depot", .senders = {{.application = {.name = car}}}},
                       path("keys"));
  directory().keep(old);
  EXPECT_EQ(file().cluster->vehicles.at(vehicle_id(car)).group, "depot");
}

TEST_F(Restoring, ARepeatedWithdrawalHidesNoLostShorteningOfAnExpiry) {
  bind(kStolen, 9h);
  bind(kOther, 9h);
  const Backup backup = back_up();
  bind(kOther, 1h);
  bind(kStolen, -1h);
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  bind(kStolen, -1h);
  directory().keep(old);
  EXPECT_EQ(count_of_bindings(), 0U);
}

TEST_F(Restoring, AnExpiredRowThatNoGatewayCanHaveShutsNoneOut) {
  bind(kStolen, -1h);
  EXPECT_THAT(file().cluster->withdrawals, testing::IsEmpty());
}

TEST_F(Restoring, ALedgerThatWasBegunAgainKeepsItsRowsAndGainsTheBackups) {
  for (const Duration lasts : {1h, 2h, 3h}) bind(kStolen, lasts);
  const Backup backup = back_up();
  std::filesystem::remove(directory().ledger_path());
  bind(kOther, 1h);
  restore(backup, {});
  EXPECT_EQ(count_of_bindings(), 2U);
}

TEST_F(Restoring, ALedgerThatWasBegunAgainGainsNoPseudonymThatWasWithdrawnMeanwhile) {
  bind(kStolen, 1h);
  const Backup backup = back_up();
  bind(kStolen, -1h);
  std::filesystem::remove(directory().ledger_path());
  EXPECT_THAT(bind(kOther, 1h).unbound, testing::ElementsAre(car));
  bind(kOther, 1h);
  restore(backup, {});
  EXPECT_EQ(bind(kStolen, 1h).kept_out, 1U);
  EXPECT_EQ(count_of_bindings(), 1U);
}

TEST_F(Restoring, AnOldReleasesBackupLeavesAPseudonymThatWasExtendedInTime) {
  const Backup backup = old_backup(1h);
  extend_in_old_ledger();
  bind(kStolen, -10h);
  restore(backup, {});
  EXPECT_EQ(bind(kStolen, 1h).kept_out, 1U);
  EXPECT_EQ(count_of_bindings(), 1U);
}

TEST_F(Restoring, AnOldReleasesBackupLeavesAPseudonymThatWasExtendedLate) {
  const Backup backup = old_backup(3h);
  extend_in_old_ledger();
  restore(backup, {});
  EXPECT_EQ(bind(kStolen, 1h).kept_out, 1U);
  EXPECT_EQ(count_of_bindings(), 1U);
}

TEST_F(Restoring, AnOldReleasesBackupLetsALostExtensionBeRepeated) {
  const Backup backup = old_backup(1h);
  lose_all();
  restore(backup, {});
  EXPECT_EQ(bind(kOther, 1h).kept_out, 0U);
  EXPECT_THAT(binding::Ledger(directory().ledger_path()).withdrawn(), testing::ElementsAre(kStolen));
}

TEST_F(Restoring, AnOldReleasesLedgerLeavesAPseudonymThatTheBackupHasExtended) {
  const Backup earlier = old_backup(1h);
  extend_in_old_ledger();
  const Backup later = back_up();
  replace_file(directory().ledger_path(), schema::bytes_in(earlier.ledger), Readers::kOwner);
  restore(later, {});
  EXPECT_EQ(count_of_bindings(), 1U);
}

TEST_F(Restoring, ALongListOfExpiredRowsStaysOutOfTheClusterFile) {
  restore(back_up(), {});
  const std::size_t before = file().bytes->size();
  bind_expired(100, 5000);
  EXPECT_LT(file().bytes->size(), before + 1000);
  const Backup backup = back_up();
  std::filesystem::remove(directory().ledger_path());
  ASSERT_EQ(count_of_bindings(), 0U);
  restore(backup, {});
  EXPECT_EQ(bind(geonet::CertificateId{100}, 1h).kept_out, 1U);
  bind(kStolen, -1h);
  EXPECT_EQ(file().cluster->withdrawn.size(), 1U);
  std::filesystem::remove(directory().ledger_path());
  EXPECT_EQ(bind(kStolen, 1h).kept_out, 1U);
}

TEST_F(Restoring, ShortListsOfExpiredRowsDoNotAddUpInTheClusterFile) {
  restore(back_up(), {});
  const std::size_t before = file().bytes->size();
  for (std::uint64_t list = 1; list <= 10; ++list) bind_expired(list * 500, 500);
  EXPECT_LT(file().bytes->size(), before + 20'000);
}

// The old file is that of OC4, but for the pseudonym that it does not name.
TEST_F(Restoring, ALaterWithdrawalHidesNoneOfAnOldReleaseThatWasLost) {
  bind(kOther, 1h);
  bind(kStolen, 1h);
  const Backup backup = back_up();
  bind(kOther, -1h);
  publish([](Publication& next) {
    next.draft().withdrawal_runs.clear();
    next.draft().withdrawn.clear();
  });
  const cluster::ClusterFile old = lose_all();
  restore(backup, {});
  bind(kStolen, -1h);
  directory().keep(old);
  EXPECT_EQ(count_of_bindings(), 0U);
}

// The two ledgers are those of OE3, but the later expiry is the earlier entry.
TEST_F(Restoring, AnOldCopyOfTheLedgerWithALaterWithdrawalRevivesNoneOfAnOldReleasesBackup) {
  bind(kOther, 1h);
  bind(kStolen, 1h);
  std::filesystem::copy(directory().ledger_path(), path("copy"));
  bind(kOther, -3h);
  make_ledger_old(read_clocks().wall - 3h);
  binding::Ledger copy(path("copy"));
  copy.enter({kStolen, vehicle_id(car), read_clocks().wall - 10h});
  copy.merge(directory().ledger_path(), read_clocks().wall);
  EXPECT_THAT(copy.in_force(read_clocks().wall), testing::IsEmpty());
}

// Open bugs of the ledger. The parameter is the trigger, without which each must pass.
class OpenLedgerBugs : public Restoring, public testing::WithParamInterface<bool> {
 protected:
  static void expect_unless_triggered(bool is_right) {
    if (!GetParam()) {
      EXPECT_TRUE(is_right);
      return;
    }
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_right), "is_right");
  }
};

// OC3
TEST_P(OpenLedgerBugs, AnExpiryThatIsBroughtForwardReachesTheNodesThoughItsRowWasLost) {
  const Backup before = back_up();
  bind(kStolen, 10h);
  const Backup after = back_up();
  lose_all();
  restore(GetParam() ? before : after, {});
  bind(kStolen, 1h);
  expect_unless_triggered(file().cluster->withdrawals.contains(vehicle_id(car)));
}

// OC4
TEST_P(OpenLedgerBugs, RepeatingALostWithdrawalOfAnOldReleaseLeavesTheOtherPseudonyms) {
  bind(kOther, 1h);
  bind(kStolen, 1h);
  const Backup backup = back_up();
  bind(kStolen, -1h);
  if (GetParam()) publish([](Publication& next) { next.draft().withdrawal_runs.clear(); });
  const cluster::ClusterFile old = file();
  lose_all();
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
  if (GetParam()) bind(kStolen, -10h);
  restore(backup, {});
  expect_unless_triggered(count_of_bindings() == 1);
}

// OE4
TEST_P(OpenLedgerBugs, ALedgerThatIsLostTwiceRevivesNoRowThatCameExpired) {
  restore(back_up(), {});
  bind_expired(100, GetParam() ? 5000 : 500);
  std::filesystem::remove(directory().ledger_path());
  for (int tries = 0; tries < 2; ++tries) bind(geonet::CertificateId{100}, 1h);
  expect_unless_triggered(count_of_bindings() == 0);
}

INSTANTIATE_TEST_SUITE_P(Trigger, OpenLedgerBugs, testing::Bool());

TEST_F(Restoring, AnIndependentGatewaysSuccessorMakesNoGroupUnasked) {
  give_depot(car);
  publish([](Publication& next) { binding::revoke_gateway(next, "depot"); });
  EXPECT_THROW(binding::add_gateway(
                   directory(), {.name = "depot", .senders = {{.application = {.name = car}}}}, path("keys")),
               Error);
  give_depot(car);
  EXPECT_EQ(file().cluster->vehicles.at(vehicle_id(car)).group, "");
}

TEST_F(Restoring, AGroupThatIsStatedAfterAGatewayGaveItOutlastsThatGatewaysIndependence) {
  std::vector<convert::Sender> senders;
  for (const char* name : {"enrolled", "rekeyed", "listed", "blank"})
    senders.push_back({.application = {.name = name}});
  const auto add = [&](bool independent) {
    binding::add_gateway(directory(), {.name = "depot", .senders = senders, .independent = independent},
                         path("keys"));
  };
  add(false);
  admin::rekey(directory(), {{.name = "rekeyed", .group = "depot"}, {.name = "blank"}}, path("keys"));
  admin::enrol(directory(), {{.name = "enrolled", .group = "depot"}, {.name = "blank"}}, path("keys"));
  senders[2].application.group = "depot";
  add(false);
  senders[2].application.group.reset();
  add(true);
  for (const std::string name : {"enrolled", "rekeyed", "listed", "blank"})
    EXPECT_EQ(file().cluster->vehicles.at(vehicle_id(name)).group, name == "blank" ? "" : "depot") << name;
}

TEST_F(Restoring, NoOperatorsKeyIsWrittenOverAnothers) {
  const cluster::Directory home(path("omar"));
  admin::add_operator(directory(), "omar", {}, home);
  EXPECT_THROW(admin::add_operator(directory(), "maria", {}, home), Error);
  EXPECT_EQ(file().cluster->key_of_operator("omar"), home.operator_key().secret.public_key());
}

TEST_F(Restoring, AddingAnOperatorResumesIfItsFilesWereNotCopied) {
  const cluster::Directory home(path("omar"));
  make_folders(home.registry_path());
  EXPECT_ANY_THROW(admin::add_operator(directory(), "omar", {}, home));
  std::filesystem::remove(home.registry_path());
  admin::add_operator(directory(), "omar", {}, home);
  EXPECT_EQ(home.cluster_file().cluster->key_of_operator("omar"), home.operator_key().secret.public_key());
}

TEST_F(Restoring, AddingANodeResumesIfItsFolderStillWaitsAside) {
  const auto add = [](Publication& next) { add_node(next, "n5", "", ""); };
  publish(add);
  const cluster::ClusterFile listed = file();
  std::filesystem::rename(directory().node("n5").root(), directory().root() / "joining/n5");
  publish(add);
  EXPECT_EQ(file().cluster->nodes.size(), listed.cluster->nodes.size());
  EXPECT_TRUE(exists(directory().node("n5").key_path()));
  EXPECT_THROW(publish(add), Error);
}

TEST_F(Restoring, ADrainedNodeStaysDrained) {
  publish([](Publication& next) { drain_node(next, "n4"); });
  restore(back_up(), {});
  const auto cluster = file().cluster;
  EXPECT_EQ(cluster->named("n4").standing, cluster::Standing::kDrained);
  EXPECT_THAT(cluster->regions_of(cluster->named("n4").id), testing::IsEmpty());
}

TEST_F(Restoring, NoKeyIsWrittenOverOneOfAnotherKind) {
  give_depot("depot");
  EXPECT_THROW(admin::enrol(directory(), {{.name = "depot"}}, path("keys")), Error);
  EXPECT_THROW(admin::rekey(directory(), {{.name = "depot"}}, path("keys")), Error);
  EXPECT_TRUE(wire::is_key_file(path("keys/depot.key"), "gateway"));
  admin::enrol(directory(), {{.name = "operator"}}, path("keys"));
  EXPECT_THROW(admin::add_operator(directory(), "omar", {}, cluster::Directory(path("keys"))), Error);
}

}  // namespace
}  // namespace harborline::backup
