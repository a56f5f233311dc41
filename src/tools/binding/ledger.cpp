#include "binding/ledger.h"

#include <absl/strings/str_replace.h>

#include "base/replace_file.h"

namespace harborline::binding {
namespace {

constexpr int kFormat = 1;

constexpr const char* kNowMs = "CAST(round((julianday() - julianday(0, 'unixepoch')) * 86400000) AS INTEGER)";

// The numbers follow the time of day, so that they go on rising in an old copy.
std::string sql_to_number(std::string_view vehicle) {
  return fmt::format(
      "INSERT INTO withdrawals VALUES ({}, {}) "
      "ON CONFLICT DO UPDATE SET number = max(number + 1, excluded.number)",
      vehicle, kNowMs);
}

constexpr const char* kDropRules =
    "DROP TRIGGER IF EXISTS main.withdraw; DROP TRIGGER IF EXISTS main.keep_out;"
    "DROP TRIGGER IF EXISTS main.mark_on_insert; DROP TRIGGER IF EXISTS main.mark_on_update";

// The rules are in the file, so they hold while an earlier release writes to it too.
void set_rules(node::Database& database) {
  database.execute(kDropRules);
  database.execute(
      fmt::format("CREATE TRIGGER withdraw AFTER UPDATE ON bindings WHEN new.expires_us < old.expires_us "
                  "BEGIN {}; END;"
                  "CREATE TRIGGER keep_out BEFORE UPDATE ON bindings "
                  "WHEN new.expires_us > old.expires_us AND new.pseudonym IN withdrawn "
                  "BEGIN SELECT RAISE(IGNORE); END",
                  sql_to_number("new.vehicle"))
          .c_str());
  for (const auto& [event, takes_no_time] :
       {std::pair{"insert", "true"}, std::pair{"update", "new.expires_us >= old.expires_us"}}) {
    database.execute(fmt::format("CREATE TRIGGER mark_on_{0} AFTER {0} ON bindings "
                                 "WHEN new.expires_us / 1000 <= {1} AND new.pseudonym NOT IN withdrawn "
                                 "BEGIN INSERT INTO withdrawn VALUES (new.pseudonym);"
                                 "INSERT INTO lapsed SELECT new.pseudonym WHERE {2}; END",
                                 event, kNowMs, takes_no_time)
                         .c_str());
  }
}

std::int64_t stored(auto id) { return static_cast<std::int64_t>(raw(id)); }

node::Database opened(const std::filesystem::path& path, WallTime as_of) {
  // It links pseudonyms to vehicles.
  if (!std::filesystem::exists(path)) replace_file(path, {}, Readers::kOwner);
  node::Database database(path);
  database.execute(
      fmt::format("PRAGMA synchronous = EXTRA; PRAGMA cache_size = -65536; BEGIN IMMEDIATE;"
                  "CREATE TABLE IF NOT EXISTS head AS SELECT {} AS format, 0 AS entries;"
                  "CREATE TABLE IF NOT EXISTS bindings (pseudonym INTEGER PRIMARY KEY, vehicle, expires_us);",
                  kFormat)
          .c_str());
  database.execute("CREATE TABLE IF NOT EXISTS withdrawals (vehicle INTEGER PRIMARY KEY, number)");
  // Of the withdrawn, those whose past expiry cut nothing short that this copy knew of.
  database.execute("CREATE TABLE IF NOT EXISTS lapsed (pseudonym INTEGER PRIMARY KEY)");
  // A ledger of 0.6.0 knows only whose pseudonyms were withdrawn.
  database.execute(fmt::format("CREATE TABLE IF NOT EXISTS withdrawn AS SELECT pseudonym FROM bindings "
                               "WHERE expires_us <= {} AND vehicle IN (SELECT vehicle FROM withdrawals);"
                               "CREATE UNIQUE INDEX IF NOT EXISTS withdrawn_once ON withdrawn (pseudonym)",
                               as_of.time_since_epoch().count())
                       .c_str());
  set_rules(database);
  return database;
}

}  // namespace

Ledger::Ledger(const std::filesystem::path& path, WallTime as_of) try
    : database_(opened(path, as_of)),
      write_(database_,
             "INSERT INTO bindings VALUES (?1, ?2, ?3) "
             "ON CONFLICT DO UPDATE SET expires_us = ?3 WHERE vehicle = ?2 AND expires_us != ?3"),
      read_(database_, "SELECT vehicle, expires_us FROM bindings WHERE pseudonym = ?"),
      number_(database_, sql_to_number("?").c_str()) {
  node::Statement head(database_, "SELECT format, entries FROM head");
  if (!head.next_row() || head.number(0) != kFormat) throw Error("written by a later version of harborline");
  entries_ = head.number(1);
} catch (const Error& error) {
  throw Error("{}: {}", path.string(), error.what());
}

VehicleId Ledger::enter(const roster::Binding& binding) {
  const int changes = sqlite3_total_changes(database_.handle());
  write_.run(stored(binding.pseudonym), stored(binding.vehicle), binding.expires.time_since_epoch().count());
  if (sqlite3_changes(database_.handle()) > 0) {
    ++entries_;
    if (binding.expires <= read_clocks().wall) {
      taken_[binding.vehicle].pseudonyms.push_back(binding.pseudonym);
      if (may_lack_entries_) number_.run(stored(binding.vehicle));
    } else if (sqlite3_total_changes(database_.handle()) > changes + 1) {  // A rule has numbered it.
      taken_[binding.vehicle].has_shortened = true;
    }
    return binding.vehicle;
  }
  read_.run(stored(binding.pseudonym));
  const auto holder = static_cast<VehicleId>(read_.number(0));
  if (holder == binding.vehicle && read_.number(1) < binding.expires.time_since_epoch().count()) ++kept_out_;
  read_.next_row();
  return holder;
}

void Ledger::withdraw_all(const roster::Withdrawal& missed) {
  node::Statement(database_, "REPLACE INTO withdrawals VALUES (?, ?)")
      .run(stored(missed.vehicle), static_cast<std::int64_t>(missed.number + 1));
  node::Statement(database_, "REPLACE INTO withdrawn SELECT pseudonym FROM bindings WHERE vehicle = ?")
      .run(stored(missed.vehicle));
  node::Statement(database_, "UPDATE bindings SET expires_us = 0 WHERE vehicle = ? AND expires_us > 0")
      .run(stored(missed.vehicle));
  entries_ += sqlite3_changes(database_.handle());
}

// Of each vehicle, the copy with the higher number of withdrawal knows better. What only the other has may
// have been withdrawn, so it stays bound but is not in force until a list gives it again.
// Under equal numbers neither has cut short a row of the other, so the later expiry is an extension, and a
// mark on the earlier one was a wrong guess about a ledger of 0.6.0.
void Ledger::merge(const std::filesystem::path& copy, WallTime as_of) {
  {
    Ledger other(copy, as_of);
    other.commit();
    entries_ = std::max(entries_, other.entries());
  }
  const std::string name = absl::StrReplaceAll(absolute(copy).string(), {{"'", "''"}});
  database_.execute(fmt::format("ATTACH '{}' AS other", name).c_str());
  database_.execute(kDropRules);
  for (const auto& [one, another] : {std::pair{"main", "other"}, std::pair{"other", "main"}}) {
    constexpr const char* kDropGuesses = R"(
      DELETE FROM {0}.withdrawn WHERE pseudonym NOT IN {0}.lapsed AND pseudonym IN
        (SELECT pseudonym FROM {0}.bindings AS own JOIN {1}.bindings AS rival USING (pseudonym, vehicle)
          WHERE own.expires_us > 0 AND own.expires_us < rival.expires_us AND vehicle IN
            (SELECT vehicle FROM (SELECT * FROM {0}.withdrawals INTERSECT SELECT * FROM {1}.withdrawals))))";
    database_.execute(fmt::format(kDropGuesses, one, another).c_str());
  }
  database_.execute(R"(
    CREATE TEMP TABLE leads AS SELECT vehicle, sum(number) AS lead FROM
      (SELECT * FROM main.withdrawals UNION ALL SELECT vehicle, -number FROM other.withdrawals)
      GROUP BY vehicle;
    UPDATE main.bindings SET expires_us = min(expires_us, 0)
      WHERE vehicle IN (SELECT vehicle FROM leads WHERE lead < 0);
    INSERT INTO main.bindings SELECT pseudonym, vehicle,
        iif(vehicle IN (SELECT vehicle FROM leads WHERE lead > 0), min(expires_us, 0), expires_us)
      FROM other.bindings WHERE true
      ON CONFLICT DO UPDATE SET expires_us = max(expires_us, excluded.expires_us)
      WHERE vehicle = excluded.vehicle;
    DELETE FROM main.lapsed WHERE pseudonym IN other.withdrawn AND pseudonym NOT IN other.lapsed;
    INSERT INTO main.lapsed SELECT * FROM other.lapsed WHERE pseudonym NOT IN main.withdrawn;
    INSERT OR IGNORE INTO main.withdrawn SELECT * FROM other.withdrawn;
    UPDATE main.bindings SET expires_us = min(expires_us, 0) WHERE pseudonym IN main.withdrawn;
    REPLACE INTO main.withdrawals SELECT vehicle, number FROM other.withdrawals JOIN leads USING (vehicle)
      WHERE lead < 0;
    DROP TABLE leads)");
  set_rules(database_);
  commit();
}

void Ledger::commit() {
  node::Statement(database_, "UPDATE head SET entries = ?").run(static_cast<std::int64_t>(entries_));
  database_.execute("COMMIT; BEGIN IMMEDIATE");
}

std::vector<roster::Binding> Ledger::in_force(WallTime now) const {
  node::Statement rows(
      database_,
      fmt::format("SELECT * FROM bindings WHERE expires_us > {}", now.time_since_epoch().count()).c_str());
  std::vector<roster::Binding> bindings;
  while (rows.next_row()) {
    bindings.push_back({static_cast<geonet::CertificateId>(rows.number(0)),
                        static_cast<VehicleId>(rows.number(1)), WallTime{Duration{rows.number(2)}}});
  }
  return bindings;
}

std::vector<roster::Withdrawal> Ledger::withdrawals() const {
  node::Statement rows(database_, "SELECT * FROM withdrawals");
  std::vector<roster::Withdrawal> all;
  while (rows.next_row())
    all.push_back({static_cast<VehicleId>(rows.number(0)), static_cast<std::uint64_t>(rows.number(1))});
  return all;
}

std::vector<geonet::CertificateId> Ledger::withdrawn() const {
  node::Statement rows(
      database_,
      "SELECT pseudonym FROM withdrawn JOIN bindings USING (pseudonym) JOIN withdrawals USING (vehicle) "
      "WHERE pseudonym NOT IN lapsed");
  std::vector<geonet::CertificateId> all;
  while (rows.next_row()) all.push_back(static_cast<geonet::CertificateId>(rows.number(0)));
  return all;
}

}  // namespace harborline::binding
