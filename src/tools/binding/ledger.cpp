#include "binding/ledger.h"

#include <absl/strings/str_replace.h>

#include "base/replace_file.h"

namespace harborline::binding {
namespace {

constexpr int kFormat = 1;

constexpr const char* kApplyEnds =
    "UPDATE main.bindings SET expires_us = end_us FROM main.ends "
    "WHERE bindings.pseudonym IN (SELECT pseudonym FROM main.ends) "
    "AND ends.pseudonym = bindings.pseudonym AND expires_us > max(end_us, unixepoch() * 1000000)";

// 0.7.0 does not read the ends, but obeys rules that are in the file.
constexpr const char* kSetRules = R"(
  CREATE TRIGGER IF NOT EXISTS main.end_on_update BEFORE UPDATE ON bindings
    WHEN new.expires_us > max(old.expires_us, (SELECT end_us FROM ends WHERE pseudonym = new.pseudonym))
    BEGIN SELECT RAISE(IGNORE); END;
  CREATE TRIGGER IF NOT EXISTS main.end_on_insert AFTER INSERT ON bindings
    WHEN new.expires_us > max(unixepoch() * 1000000, (SELECT end_us FROM ends WHERE pseudonym = new.pseudonym))
    BEGIN UPDATE bindings SET expires_us = (SELECT end_us FROM ends WHERE pseudonym = new.pseudonym)
      WHERE pseudonym = new.pseudonym; END)";
constexpr const char* kDropRules = "DROP TRIGGER main.end_on_update; DROP TRIGGER main.end_on_insert";

std::int64_t stored(WallTime time) { return time.time_since_epoch().count(); }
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
  database.execute("CREATE TABLE IF NOT EXISTS ends (pseudonym INTEGER PRIMARY KEY, vehicle, end_us, hash)");
  // The floors.
  database.execute("CREATE TABLE IF NOT EXISTS withdrawals (vehicle INTEGER PRIMARY KEY, number)");
  // Of the withdrawn, those that 0.7.0 entered as expired.
  database.execute("CREATE TABLE IF NOT EXISTS lapsed (pseudonym INTEGER PRIMARY KEY)");
  // A ledger of 0.6.0 knows only whose pseudonyms were withdrawn.
  database.execute(fmt::format("CREATE TABLE IF NOT EXISTS withdrawn AS SELECT pseudonym FROM bindings "
                               "WHERE expires_us <= {} AND vehicle IN (SELECT vehicle FROM withdrawals);"
                               "CREATE UNIQUE INDEX IF NOT EXISTS withdrawn_once ON withdrawn (pseudonym)",
                               stored(as_of))
                       .c_str());
  // Earlier releases infer withdrawals by these.
  for (const char* trigger : {"withdraw", "keep_out", "mark_on_insert", "mark_on_update"})
    database.execute(fmt::format("DROP TRIGGER IF EXISTS {}", trigger).c_str());
  database.execute(kApplyEnds);
  database.execute(kSetRules);
  return database;
}

}  // namespace

Ledger::Ledger(const std::filesystem::path& path, WallTime as_of) try
    : database_(opened(path, as_of)),
      find_(database_,
            "SELECT vehicle, expires_us, pseudonym IN withdrawn FROM bindings WHERE pseudonym = ?"),
      end_of_(database_, "SELECT end_us FROM ends WHERE pseudonym = ?"),
      enter_(database_, "REPLACE INTO bindings VALUES (?, ?, ?)"),
      mark_(database_, "INSERT OR IGNORE INTO withdrawn VALUES (?)"),
      withdraw_(database_, "REPLACE INTO ends VALUES (?, ?, ?, ?)"),
      cut_short_(database_, "UPDATE bindings SET expires_us = min(expires_us, ?) WHERE pseudonym = ?") {
  node::Statement head(database_, "SELECT format, entries FROM head");
  if (!head.next_row() || head.number(0) != kFormat) throw Error("written by a later version of harborline");
  entries_ = head.number(1);
} catch (const Error& error) {
  throw Error("{}: {}", path.string(), error.what());
}

std::optional<Ledger::Entry> Ledger::find(geonet::CertificateId pseudonym) {
  find_.bind_all(stored(pseudonym));
  std::optional<Entry> entry;
  while (find_.next_row())
    entry = {static_cast<VehicleId>(find_.number(0)), WallTime{Duration{find_.number(1)}},
             find_.number(2) != 0};
  return entry;
}

WallTime Ledger::end_of(geonet::CertificateId pseudonym) {
  end_of_.bind_all(stored(pseudonym));
  WallTime end = WallTime::max();
  while (end_of_.next_row()) end = WallTime{Duration{end_of_.number(0)}};
  return end;
}

void Ledger::enter(const roster::Binding& binding) {
  enter_.run(stored(binding.pseudonym), stored(binding.vehicle), stored(binding.expires));
  ++entries_;
}

bool Ledger::withdraw(const Withdrawal& act, WallTime now) {
  cut_short_.run(stored(act.end), stored(act.pseudonym));
  const WallTime end = act.end > now ? act.end : WallTime{};
  if (end >= end_of(act.pseudonym)) return false;
  withdraw_.run(stored(act.pseudonym), stored(act.vehicle), stored(end), stored(act.hash));
  if (act.end <= now) mark_.run(stored(act.pseudonym));
  ++entries_;
  return true;
}

// The numbers follow the time of day, so that they go on rising in an old copy.
void Ledger::raise_floor(VehicleId vehicle, WallTime now) {
  node::Statement(database_,
                  "INSERT INTO withdrawals VALUES (?, ?) "
                  "ON CONFLICT DO UPDATE SET number = max(number + 1, excluded.number)")
      .run(stored(vehicle), now.time_since_epoch() / 1ms);
}

void Ledger::withdraw_all(const roster::Floor& missed) {
  node::Statement(
      database_,
      "INSERT INTO withdrawals VALUES (?, ?) ON CONFLICT DO UPDATE SET number = max(number, excluded.number)")
      .run(stored(missed.vehicle), static_cast<std::int64_t>(missed.number + 1));
  node::Statement(database_, "REPLACE INTO withdrawn SELECT pseudonym FROM bindings WHERE vehicle = ?")
      .run(stored(missed.vehicle));
  node::Statement(database_, "UPDATE bindings SET expires_us = 0 WHERE vehicle = ? AND expires_us > 0")
      .run(stored(missed.vehicle));
  entries_ += sqlite3_changes(database_.handle());
}

// Of each vehicle, the copy with the higher floor knows better. What only the other has may have been
// withdrawn, so it stays bound but is not in force until a list gives it again.
// Under equal floors only an end cuts a row short, so the later expiry is an extension, and a mark on the
// earlier one was a wrong guess about a ledger of 0.6.0.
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
    INSERT INTO main.ends SELECT * FROM other.ends WHERE true
      ON CONFLICT DO UPDATE SET end_us = min(end_us, excluded.end_us);
    DROP TABLE leads)");
  database_.execute(kApplyEnds);
  database_.execute(kSetRules);
  commit();
}

void Ledger::commit() {
  node::Statement(database_, "UPDATE head SET entries = ?").run(static_cast<std::int64_t>(entries_));
  database_.execute("COMMIT; BEGIN IMMEDIATE");
}

std::vector<roster::Binding> Ledger::in_force(WallTime now) const {
  node::Statement rows(database_,
                       fmt::format("SELECT * FROM bindings WHERE expires_us > {}", stored(now)).c_str());
  std::vector<roster::Binding> bindings;
  while (rows.next_row()) {
    bindings.push_back({static_cast<geonet::CertificateId>(rows.number(0)),
                        static_cast<VehicleId>(rows.number(1)), WallTime{Duration{rows.number(2)}}});
  }
  return bindings;
}

std::vector<Withdrawal> Ledger::withdrawals() const {
  node::Statement rows(database_, "SELECT * FROM ends");
  std::vector<Withdrawal> all;
  while (rows.next_row()) {
    all.push_back({static_cast<geonet::CertificateId>(rows.number(0)), static_cast<VehicleId>(rows.number(1)),
                   WallTime{Duration{rows.number(2)}}, static_cast<wire::PseudonymHash>(rows.number(3))});
  }
  return all;
}

std::vector<roster::Floor> Ledger::floors() const {
  node::Statement rows(database_, "SELECT * FROM withdrawals");
  std::vector<roster::Floor> all;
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
