// Known issues that no rule can mend. In each, the command has the same files as one that is right to do the
// same.
#include "admin/enrolment.h"
#include "admin/membership.h"
#include "binding/bind.h"
#include "schema/message.h"
#include "tests/backup/site.h"

namespace harborline::backup {
namespace {

class SameInputs : public testing::Test, protected Site {
 protected:
  SameInputs() {
    admin::enrol(directory(), {{.name = "car"}}, path("keys"));
    backup = back_up();
  }

  using Files = std::map<std::filesystem::path, std::string>;

  // All that a restore then has but for the backup.
  Files files_after_losing_all() const {
    keep_only_the_authority();
    std::filesystem::remove(path("restored"));
    return files();
  }
  // The directory is then put back as it was.
  Files files_after(const std::function<void()>& history) const {
    const Files before = files();
    history();
    const Files after = files();
    for (const auto& [file, content] : after) std::filesystem::remove(file);
    for (const auto& [file, content] : before) replace_file(file, schema::bytes_in(content), Readers::kOwner);
    return after;
  }
  Files files() const {
    Files files;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory().root())) {
      if (!entry.is_directory()) files[entry.path()] = InputFile(entry.path()).read_all(INT32_MAX);
    }
    return files;
  }

  Backup backup;
};

// Frame numbers allow for 127 restores, so no date fits in them either.
TEST_F(SameInputs, ARestoreThatNothingTellsOfTheLastIsAFirstOne) {
  const auto at_first = files_after_losing_all();
  restore(backup, {});
  const std::uint32_t incarnation = file().cluster->incarnation;
  EXPECT_EQ(files_after_losing_all(), at_first);
  restore(backup, {});
  EXPECT_EQ(file().cluster->incarnation, incarnation);
}

// OA2. A notice must name the old id, and may name none that a node will have.
TEST_F(SameInputs, ARestoreCannotTellHowManyNodesCameAfterItsBackup) {
  const auto with_none = files_after_losing_all();
  furnish(directory(), backup, {});
  for (int count = 0; count < 40; ++count) {
    admin::Publication next(directory());
    admin::replace_every_node(next, admin::local_nodes(1, std::nullopt));
    next.publish(admin::Risk::kAccept);
  }
  EXPECT_EQ(files_after_losing_all(), with_none);
}

// OC3. So a row with an earlier end is a new binding to `bind`, and only `withdraw` can end the lost one.
TEST_F(SameInputs, ABindingThatIsLostWithItsLedgerLeavesNoTrace) {
  const auto never_bound = files_after_losing_all();
  restore(backup, {});
  binding::bind(directory(), {"list", {{"car", geonet::CertificateId{1}, read_clocks().wall + 10h}}},
                path("keys"), admin::Risk::kAccept);
  EXPECT_EQ(files_after_losing_all(), never_bound);
}

// So too if only that row is lost. The cluster file counts the ledger's entries, and names no pseudonym.
TEST_F(SameInputs, AnOldLedgerCannotTellWhichPseudonymItLacks) {
  const WallTime now = read_clocks().wall;
  const auto bind = [&](std::uint64_t pseudonym) {
    binding::bind(directory(), {"list", {{"car", geonet::CertificateId{pseudonym}, now + 10h}}}, path("keys"),
                  admin::Risk::kAccept);
  };
  bind(1);
  const std::string old_ledger = files().at(directory().ledger_path());
  const auto files_after_losing = [&](std::uint64_t pseudonym) {
    return files_after([&] {
      bind(pseudonym);
      replace_file(directory().ledger_path(), schema::bytes_in(old_ledger), Readers::kOwner);
      cluster::Cluster dated = *file().cluster;
      dated.history.back().time = now;
      for (const auto& copy : {directory().cluster_path(), directory().root() / "nodes/n0/cluster"})
        replace_file(copy, sign_cluster(dated, directory().authority()), Readers::kAll);
    });
  };
  EXPECT_EQ(files_after_losing(2), files_after_losing(3));
}

// A ledger of one vehicle, with the tables and the trigger of 0.6.0. Times are in hours.
class OldLedger {
 public:
  using Table = std::map<std::int64_t, std::int64_t>;

  OldLedger() {
    database_.execute(
        "CREATE TABLE bindings (pseudonym INTEGER PRIMARY KEY, vehicle, expires_us);"
        "CREATE TABLE withdrawals (vehicle INTEGER PRIMARY KEY, number); CREATE TABLE clock AS SELECT 0 AS "
        "now;"
        "CREATE TRIGGER withdraw AFTER UPDATE ON bindings WHEN new.expires_us < old.expires_us "
        "BEGIN INSERT INTO withdrawals VALUES (new.vehicle, (SELECT now FROM clock)) "
        "ON CONFLICT DO UPDATE SET number = max(number + 1, excluded.number); END");
  }

  void bind(int now, int pseudonym, int expires) {
    database_.execute(fmt::format("UPDATE clock SET now = {}; INSERT INTO bindings VALUES ({}, 1, {}) "
                                  "ON CONFLICT DO UPDATE SET expires_us = excluded.expires_us",
                                  now, pseudonym, expires)
                          .c_str());
    ++entries_;
  }
  // All that its cluster file had of it.
  std::pair<int, Table> published() const { return {entries_, read("SELECT * FROM withdrawals")}; }
  auto whole() const { return std::pair(published(), read("SELECT pseudonym, expires_us FROM bindings")); }

 private:
  Table read(const char* query) const {
    Table table;
    for (node::Statement rows(database_, query); rows.next_row();) table[rows.number(0)] = rows.number(1);
    return table;
  }

  ScratchFolder scratch_;
  node::Database database_{scratch_.path() / "ledger"};
  int entries_ = 0;
};

// OC4. So whatever spares pseudonym 2 once 1 is withdrawn again also spares it if 2 was the stolen one.
TEST(SameOldInputs, AClusterFileCannotTellWhichPseudonymWasWithdrawn) {
  std::array<OldLedger, 2> ledgers;
  for (const int stolen : {1, 2}) {
    for (const int pseudonym : {1, 2}) ledgers.at(stolen - 1).bind(0, pseudonym, 100);
    ledgers.at(stolen - 1).bind(10, stolen, 9);
  }
  EXPECT_FALSE(ledgers[0].published().second.empty());
  EXPECT_EQ(ledgers[0].published(), ledgers[1].published());
}

// OE3. In one history pseudonym 1 runs out and is extended. In the other it is withdrawn, and a copy of the
// ledger from before that is used on.
TEST(SameOldInputs, TwoLedgersCannotTellAnExtensionFromAWithdrawalThatTheLaterLacks) {
  const auto ledgers_after = [](bool is_stolen) {
    OldLedger backed_up;
    OldLedger later;
    for (OldLedger* ledger : {&backed_up, &later}) {
      ledger->bind(0, 1, is_stolen ? 100 : 9);
      ledger->bind(0, 2, is_stolen ? 9 : 100);
      ledger->bind(0, 3, 100);
    }
    backed_up.bind(10, is_stolen ? 1 : 2, 9);
    if (is_stolen) {
      for (const int expires : {30, 60, 100}) later.bind(12, 4, expires);
    } else {
      later.bind(10, 2, 9);
      later.bind(12, 1, 100);
      later.bind(12, 4, 100);
    }
    later.bind(20, 3, 19);
    return std::pair(backed_up.whole(), later.whole());
  };
  EXPECT_EQ(ledgers_after(false), ledgers_after(true));
}

}  // namespace
}  // namespace harborline::backup
