#include "incidents/archive.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <oneapi/tbb/parallel_for.h>
#include <sys/file.h>

#include <cstring>
#include <set>

#include "base/replace_file.h"
#include "city/plan_codec.h"
#include "region/admission.h"
#include "schema/message.h"

namespace harborline::incidents {
namespace {

using node::Statement;
using schema::microseconds_of;
using schema::time_of;

constexpr int kFormat = 1;
// No watch is this long. It only spares a search for old ones the rest of the table.
constexpr Duration kMostTrimmed = 1h;
// A keeper stores a watch this often. One that seems longer may have had a leap of the date.
constexpr Duration kMostCounted = 5s;
constexpr int kKindOfFile = 0x48424152;

// `watch` is when the archive began to gather that block or hole, by its own clock. Blocks leave by that, so
// that a node's wrong clock keeps none for ever. The large columns come last, so that the rest are quick to
// read.
constexpr const char* kTables = R"(
  CREATE TABLE maps (from_us INTEGER PRIMARY KEY, plan BLOB);
  CREATE TABLE watches (watch INTEGER, to_us INTEGER);
  CREATE TABLE holes (watch INTEGER, region INTEGER, from_us INTEGER, to_us INTEGER, cause BLOB);
  CREATE TABLE blocks (watch INTEGER, region INTEGER, from_us INTEGER, to_us INTEGER, scenes BLOB, reports BLOB);
  CREATE INDEX watches_by_age ON watches (watch);
  CREATE INDEX holes_by_age ON holes (watch);
  CREATE INDEX holes_by_place ON holes (region, from_us);
  CREATE INDEX blocks_by_age ON blocks (watch);
  CREATE INDEX blocks_by_place ON blocks (region, to_us, from_us);)";

// Only a keeper reads it, and one of 0.6.0 writes none. A watch begins later than the `watch` of its blocks
// once the start of its time has been dropped. `stored_us` is by the keeper's own clock. A total is
// the length of all watches up to that one.
constexpr const char* kNotes =
    "CREATE TABLE IF NOT EXISTS notes (row INTEGER PRIMARY KEY, to_us INTEGER, filed_under INTEGER, "
    "stored_us INTEGER); CREATE TABLE IF NOT EXISTS totals (row INTEGER PRIMARY KEY, watched_us INTEGER)";
constexpr const char* kNotedWatches =
    "SELECT watches.rowid, coalesce(filed_under, watch) FROM watches "
    "LEFT JOIN notes ON row = watches.rowid AND notes.to_us = watches.to_us";

// Null for a reader. Two writers would each store every scene.
FileHandle lock_for(Archive::Use use, const std::filesystem::path& path) {
  const auto close = [](std::FILE* file) { return std::fclose(file); };
  if (use == Archive::kRead) {
    if (!std::filesystem::exists(path)) throw Error("{}: there is no such file", path.string());
    return {nullptr, close};
  }
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (file < 0) throw Error("{}: {}", path.string(), std::strerror(errno));
  FileHandle lock(fdopen(file, "r+"), close);
  if (flock(file, LOCK_EX | LOCK_NB) != 0)
    throw Error("{}: {}", path.string(),
                errno == EWOULDBLOCK ? "another process is keeping it" : std::strerror(errno));
  sync_path(std::filesystem::canonical(path).parent_path());
  return lock;
}

// A file that was not finished has a write-ahead log, which its readers share through side files. Where they
// can't make those, they shut keepers out instead.
node::Database opened(Archive::Use use, const std::filesystem::path& path, FileHandle& lock) {
  node::Database database(path);
  const int result = sqlite3_exec(database.handle(), "PRAGMA schema_version", nullptr, nullptr, nullptr);
  if (use == Archive::kWrite || (result != SQLITE_READONLY && result != SQLITE_CANTOPEN)) return database;
  lock.reset(std::fopen(path.c_str(), "re"));
  if (!lock || flock(fileno(lock.get()), LOCK_SH | LOCK_NB) != 0) return database;
  const std::string name = std::filesystem::canonical(path);
  if (std::filesystem::exists(name + "-journal")) return database;
  const std::string escaped = absl::StrReplaceAll(name, {{"%", "%25"}, {"?", "%3f"}, {"#", "%23"}});
  const char* how = std::filesystem::exists(name + "-wal") ? "vfs=unix-none" : "immutable=1";
  node::Database alone(fmt::format("file:{}?{}", escaped, how), SQLITE_OPEN_READONLY | SQLITE_OPEN_URI);
  alone.execute("PRAGMA locking_mode = EXCLUSIVE");
  return alone;
}

}  // namespace

std::vector<Hole> joined(std::vector<Hole> holes) {
  std::ranges::sort(holes, {},
                    [](const Hole& hole) { return std::tie(hole.region, hole.cause, hole.span.from); });
  std::vector<Hole> out;
  for (Hole& hole : holes) {
    if (!out.empty() && out.back().region == hole.region && out.back().cause == hole.cause &&
        hole.span.from <= out.back().span.to) {
      out.back().span.to = std::max(out.back().span.to, hole.span.to);
    } else {
      out.push_back(std::move(hole));
    }
  }
  std::ranges::stable_sort(out, {}, [](const Hole& hole) { return hole.span.from; });
  return out;
}

Archive::Archive(const std::filesystem::path& path, Use use)
    : lock_(lock_for(use, path)), database_(opened(use, path, lock_)) {
  try {
    database_.execute(
        "PRAGMA busy_timeout = 10000; PRAGMA secure_delete = ON; PRAGMA journal_size_limit = 0; PRAGMA "
        "synchronous = FULL");
    if (use == kWrite && number("SELECT count(*) FROM sqlite_schema") == 0) {
      database_.execute(fmt::format("BEGIN; PRAGMA application_id = {}; "
                                    "PRAGMA user_version = {}; {} COMMIT",
                                    kKindOfFile, kFormat, kTables)
                            .c_str());
    }
    if (number("PRAGMA application_id") != kKindOfFile) throw Error("it is not an archive");
    if (number("PRAGMA user_version") != kFormat)
      throw Error("it was written by a later version of harborline");
    if (use == kWrite) database_.execute(fmt::format("PRAGMA journal_mode = WAL; {}", kNotes).c_str());
  } catch (const Error& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
  // A reader sees one moment of the file, so nothing is dropped between its holes and its blocks.
  if (use == kRead) database_.execute("BEGIN");
}

void Archive::let_go() { database_.execute("COMMIT; BEGIN"); }

// It fails if a reader has the file open, which leaves it as sound as before.
void Archive::finish() {
  sqlite3_exec(database_.handle(), "PRAGMA journal_mode = DELETE", nullptr, nullptr, nullptr);
}

std::int64_t Archive::number(const char* query) {
  Statement statement(database_, query);
  return statement.next_row() ? statement.number(0) : 0;
}

void Archive::add_map(const City& city, WallTime from) {
  Statement(database_,
            "INSERT OR REPLACE INTO maps SELECT ?1, ?2 WHERE ?2 IS NOT (SELECT plan FROM maps ORDER BY "
            "from_us DESC)")
      .run(microseconds_of(from), schema::serialize(to_message(city.plan())));
}

bool Archive::drop_first(const std::string& condition, WallTime newest) {
  Statement first(database_, fmt::format("{} {} LIMIT 1", kNotedWatches, condition).c_str());
  if (!first.next_row()) return false;
  const std::int64_t row = first.number(0);
  const std::int64_t watch = first.number(1);
  first.next_row();
  const std::int64_t ended = number(fmt::format("SELECT to_us FROM watches WHERE rowid = {}", row).c_str());
  Statement(database_, "DELETE FROM watches WHERE rowid = ?").run(row);
  Statement(database_, "DELETE FROM notes WHERE row = ?").run(row);
  Statement(database_,
            "REPLACE INTO notes SELECT rowid, to_us, watch, watch FROM watches WHERE watch = ? AND NOT "
            "EXISTS (SELECT * FROM notes WHERE row = watches.rowid AND notes.to_us = watches.to_us)")
      .run(ended);
  // What was heard as it ended is filed under it, though the next watch had begun.
  Statement(database_,
            "UPDATE watches SET watch = min(to_us, max(watch, "
            "(SELECT coalesce(max(to_us), 0) FROM blocks WHERE watch = ?1))) WHERE watch = ?2")
      .run(watch, ended);
  Statement(database_, "DELETE FROM blocks WHERE watch = ?").run(watch);
  Statement(database_, "UPDATE holes SET watch = ?3 WHERE watch = ?1 AND to_us > ?2")
      .run(watch, ended, microseconds_of(newest));
  Statement(database_, "DELETE FROM holes WHERE watch = ?").run(watch);
  database_.execute(
      "DELETE FROM maps WHERE from_us < "
      "(SELECT max(from_us) FROM maps WHERE from_us <= (SELECT min(watch) FROM watches))");
  return true;
}

void Archive::add(Span watched, std::span<const Block> blocks, std::span<const Hole> holes, Limits limits,
                  std::span<const Hole> withdrawn, Duration keepers_lead) {
  database_.execute("BEGIN IMMEDIATE");
  const std::int64_t watch = microseconds_of(watched.from);
  const std::int64_t stored = microseconds_of(watched.from + keepers_lead);
  Statement(database_, "INSERT INTO watches VALUES (?, ?)").run(watch, microseconds_of(watched.to));
  const std::int64_t row = number("SELECT last_insert_rowid()");
  Statement(database_, "REPLACE INTO notes VALUES (?, ?, ?, ?)")
      .run(row, microseconds_of(watched.to), watch, stored);

  // Either clock may be wrong, now or then, so nothing is dropped until it is old by both.
  const std::string is_old = fmt::format(
      "WHERE watches.rowid < {} AND watch < {} AND coalesce(filed_under, watch) <= {} AND "
      "coalesce(stored_us, watch) <= {} ORDER BY watch",
      row, microseconds_of(watched.from - limits.age + kMostTrimmed),
      microseconds_of(watched.from - limits.age), stored - limits.age.count());
  while (drop_first(is_old, watched.from)) {
  }
  // Whatever its dates, a watch is at least as old as those that were stored after it are long.
  const std::int64_t total = number("SELECT watched_us FROM totals ORDER BY row DESC");
  Statement(database_, "REPLACE INTO totals VALUES (?, ?)")
      .run(row, total + std::clamp<Duration>(watched.to - watched.from, 0s, kMostCounted).count());
  const std::string is_outlasted = fmt::format(
      "WHERE watches.rowid = (SELECT min(rowid) FROM watches) AND watches.rowid < {} AND (SELECT watched_us "
      "FROM totals WHERE totals.row >= watches.rowid ORDER BY totals.row) <= {}",
      row, total - limits.age.count());
  while (drop_first(is_outlasted, watched.from)) {
  }
  database_.execute("DELETE FROM totals WHERE row < (SELECT min(rowid) FROM watches)");
  std::uint64_t coming = 0;
  for (const Block& block : blocks) coming += block.reports.size() + block.scenes.size();
  const auto used = [this] {
    return (number("PRAGMA page_count") - number("PRAGMA freelist_count")) * number("PRAGMA page_size");
  };
  const std::string is_earlier = fmt::format("WHERE watches.rowid < {} ORDER BY watches.rowid", row);
  while (used() + coming > limits.bytes && drop_first(is_earlier, watched.from)) {
  }

  Statement add_block(database_, "INSERT INTO blocks VALUES (?, ?, ?, ?, ?, ?)");
  for (const auto& [region, span, reports, scenes] : blocks)
    add_block.run(watch, raw(region), microseconds_of(span.from), microseconds_of(span.to), scenes, reports);
  Statement add_hole(database_, "INSERT INTO holes VALUES (?, ?, ?, ?, ?)");
  for (const auto& [region, span, cause] : holes)
    add_hole.run(watch, raw(region), microseconds_of(span.from), microseconds_of(span.to),
                 schema::bytes_in(cause));
  Statement withdraw(database_,
                     "DELETE FROM holes WHERE region = ? AND from_us >= ? AND to_us <= ? AND cause = ?");
  for (const auto& [region, span, cause] : withdrawn)
    withdraw.run(raw(region), microseconds_of(span.from), microseconds_of(span.to), schema::bytes_in(cause));
  database_.execute("COMMIT");
}

std::optional<Span> Archive::extent() {
  const std::int64_t to = number("SELECT to_us FROM watches ORDER BY watch DESC");
  if (to == 0) return std::nullopt;
  return Span{time_of(number("SELECT min(watch) FROM watches")), time_of(to)};
}

City Archive::map_at(WallTime time) {
  Statement maps(database_, "SELECT plan FROM maps ORDER BY from_us > ?1, abs(from_us - ?1) LIMIT 1");
  maps.bind_all(microseconds_of(time));
  const auto plan = maps.next_row() ? schema::parse<city::pb::CityPlan>(maps.bytes(0)) : std::nullopt;
  if (!plan) throw Error("the archive has no map");
  return City(from_message(*plan));
}

std::vector<WallTime> Archive::new_maps(Span span) {
  Statement maps(database_, "SELECT from_us FROM maps WHERE from_us > ? AND from_us < ? ORDER BY from_us");
  maps.bind_all(microseconds_of(span.from), microseconds_of(span.to));
  std::vector<WallTime> times;
  while (maps.next_row()) times.push_back(time_of(maps.number(0)));
  return times;
}

std::vector<Hole> Archive::holes(std::span<const RegionId> regions, Span span) {
  std::vector<Hole> found;
  Statement watches(database_,
                    "SELECT watch, to_us FROM watches WHERE to_us > ? AND watch < ? ORDER BY watch");
  watches.bind_all(microseconds_of(span.from), microseconds_of(span.to));
  WallTime reached = span.from;
  const auto skip_to = [&](WallTime time) {
    if (time > reached) found.push_back({kNoRegion, {reached, time}, "nothing is kept of this time"});
  };
  while (watches.next_row()) {
    skip_to(time_of(watches.number(0)));
    reached = std::max(reached, time_of(watches.number(1)));
  }
  skip_to(span.to);

  Statement rows(database_,
                 "SELECT region, from_us, to_us, cause FROM holes WHERE to_us > ? AND from_us < ?");
  rows.bind_all(microseconds_of(span.from), microseconds_of(span.to));
  while (rows.next_row()) {
    const auto region = static_cast<RegionId>(rows.number(0));
    const ByteView cause = rows.bytes(3);
    if (region == kNoRegion || regions.empty() || contains(regions, region))
      found.push_back(
          {region, {time_of(rows.number(1)), time_of(rows.number(2))}, {cause.begin(), cause.end()}});
  }
  return joined(std::move(found));
}

void Archive::each_block(std::string_view column, std::span<const RegionId> regions, Span span,
                         const std::function<void(ByteView)>& take) {
  Statement rows(
      database_,
      fmt::format("SELECT {} FROM blocks WHERE region = ? AND to_us > ? AND from_us < ?", column).c_str());
  for (const RegionId region : regions) {
    rows.bind_all(raw(region), microseconds_of(span.from), microseconds_of(span.to));
    while (rows.next_row()) take(rows.bytes(0));
  }
}

std::vector<RecordedReport> Archive::reports(std::span<const RegionId> regions, Span span) {
  std::vector<Bytes> blocks;
  each_block("reports", regions, span,
             [&](ByteView block) { blocks.emplace_back(block.begin(), block.end()); });
  std::vector<std::vector<RecordedReport>> unpacked(blocks.size());
  tbb::parallel_for(std::size_t{0}, blocks.size(),
                    [&](std::size_t index) { unpack_reports(blocks[index], unpacked[index]); });
  std::vector<RecordedReport> found;
  for (std::vector<RecordedReport>& some : unpacked) std::ranges::move(some, std::back_inserter(found));
  std::ranges::stable_sort(found, {}, &RecordedReport::arrives);
  // Around a failover or a boundary, a report can reach two leaders.
  std::set<std::tuple<std::string, WallTime, std::uint32_t>> seen;
  std::erase_if(found, [&](const RecordedReport& one) {
    return !seen.emplace(one.vehicle, one.report.measured, region::name_of(one.report).fingerprint).second ||
           !span.has(one.arrives);
  });
  return found;
}

std::vector<SceneRecord> Archive::scenes(std::span<const RegionId> regions, Span span,
                                         records::VehicleNames& names) {
  std::vector<SceneRecord> found;
  each_block("scenes", regions, span, [&](ByteView block) { unpack_scenes(block, names, found); });
  std::erase_if(found, [&](const SceneRecord& one) { return !span.has(one.scene.time); });
  std::ranges::stable_sort(found, {}, [](const SceneRecord& one) { return one.scene.time; });
  return found;
}

}  // namespace harborline::incidents
