#include "node/shelf.h"

#include "base/codec.h"
#include "base/replace_file.h"
#include "node/data_file.h"
#include "replica/stubs.h"

namespace harborline::node {
namespace {

// In the log, an empty value says that a dossier is no longer parked. The table also has the sum of the
// region's parked dossiers' hashes and, after a wipe, a key which says that its rows count for nothing.
constexpr Key kSumKey{Table::kParked, 0, 1};
constexpr Key kWipedKey{Table::kParked, 0, 2};

// Changes are moved once this many wait. More writes less here, and makes the log's copies larger.
constexpr std::size_t kFewestRows = 64;
// And this many at a time. More drains a whole copy sooner, and holds the next commit up for longer.
constexpr std::size_t kMostRows = 512;

// Locking comes first, or SQLite makes a shared-memory file.
constexpr const char* kSetUp = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA secure_delete = ON;
  CREATE TABLE IF NOT EXISTS parked(region INTEGER, vehicle INTEGER, value BLOB, UNIQUE(region, vehicle));
)";

Database open_database(const std::filesystem::path& path) {
  // They may have just been copied here, or a crash may have left a commit unsynced.
  for (const std::string& file : {path.string(), path.string() + "-wal"}) {
    if (std::filesystem::exists(file)) sync_path(file);
  }
  Database database(path);
  database.execute(kSetUp);
  return database;
}

bool is_dossier(const Key& key) { return key.table == Table::kParked && key.part == 0; }

std::uint64_t share_of_sum(const Key& key, ByteView value) {
  return value.empty() ? 0 : hash_of(value, key.id);
}

std::uint64_t sum_in(const State& logged) {
  const auto sum = logged.find(kSumKey);
  return sum == logged.end() ? 0 : decode<std::uint64_t>(sum->second).value_or(0);
}

std::int64_t number_of(const Key& key) { return static_cast<std::int64_t>(key.id); }

}  // namespace

Shelf::Shelf(const std::filesystem::path& folder)
    : database_(open_database(folder / kName)),
      find_(database_, "SELECT value FROM parked WHERE region = ? AND vehicle = ?") {
  for (Statement rows(database_, "SELECT DISTINCT region FROM parked"); rows.next_row();)
    stocked_.insert(static_cast<RegionId>(rows.number(0)));
}

std::vector<replica::DiskWrite> Shelf::to_log(std::span<const replica::DiskWrite> writes,
                                              const Logged& logged) {
  std::map<RegionId, State> earlier;  // What the writes before have done to the table.
  std::vector<replica::DiskWrite> result(writes.begin(), writes.end());
  for (replica::DiskWrite& write : result) {
    const auto replica = logged.find(write.region);
    const bool begins = write.wipe || (replica == logged.end() && !earlier.contains(write.region));
    if (begins) earlier[write.region] = {{kWipedKey, {}}, {kSumKey, {}}};
    State& since = earlier[write.region];
    const bool is_wiped = since.contains(kWipedKey);
    const bool voids_rows = is_wiped && stocked_.contains(write.region);
    if (!voids_rows && !(write.changes && std::ranges::any_of(*write.changes, is_dossier, &Change::key)))
      continue;
    Changes changes = write.changes ? *write.changes : Changes{};
    std::uint64_t sum = sum_in(since.contains(kSumKey) ? since : replica->second.state);
    for (auto& [key, value] : changes) {
      if (!is_dossier(key)) continue;
      const auto [last, is_first] = since.try_emplace(key);
      if (is_first && !is_wiped) last->second = find(replica->second, key);
      sum -= share_of_sum(key, last->second);
      value = last->second = value.value_or(Bytes{});
      sum += share_of_sum(key, last->second);
    }
    changes.push_back({kSumKey, since[kSumKey] = encode(sum)});
    if (voids_rows) changes.push_back({kWipedKey, Bytes{}});
    write.changes = std::make_shared<const Changes>(std::move(changes));
  }
  return result;
}

Bytes Shelf::find(const replica::StoredReplica& logged, const Key& key) {
  if (const auto waiting = logged.state.find(key); waiting != logged.state.end()) return waiting->second;
  Bytes value;
  if (logged.state.contains(kWipedKey) || !stocked_.contains(logged.region)) return value;
  for (find_.bind_all(raw(logged.region), number_of(key)); find_.next_row();)
    value.assign(find_.bytes(0).begin(), find_.bytes(0).end());
  return value;
}

void Shelf::for_each(const replica::StoredReplica& logged, const auto& visit) const {
  std::uint64_t sum = 0;
  const auto count = [&](const Key& key, ByteView value) {
    sum += share_of_sum(key, value);
    visit(key, value);
  };
  for (const auto& entry : entries_of(logged.state, Table::kParked)) {
    if (is_dossier(entry.first) && !entry.second.empty()) count(entry.first, entry.second);
  }
  Statement rows(database_, "SELECT vehicle, value FROM parked WHERE region = ?");
  const bool is_wiped = logged.state.contains(kWipedKey);
  for (rows.bind_all(raw(logged.region)); !is_wiped && rows.next_row();) {
    const Key key{Table::kParked, static_cast<std::uint64_t>(rows.number(0))};
    if (!logged.state.contains(key)) count(key, rows.bytes(1));
  }
  if (sum != sum_in(logged.state))
    throw Corruption("the parked dossiers of region r{} don't match its log", raw(logged.region));
}

replica::StoredReplica Shelf::with_stubs(const replica::StoredReplica& logged) const {
  replica::StoredReplica replica{logged.region, logged.header};
  for (const auto& entry : logged.state) {
    if (entry.first.table != Table::kParked) replica.state.insert(replica.state.end(), entry);
  }
  for_each(logged, [&](const Key& key, ByteView value) { replica.state[key] = replica::stub_of(value); });
  return replica;
}

Changes Shelf::read(const replica::DiskRead& read, const Logged& logged) {
  Changes found;
  const auto replica = logged.find(read.region);
  if (replica == logged.end()) return found;
  const auto add = [&](const Key& key, ByteView value) {
    if (!value.empty()) found.push_back({key, Bytes(value.begin(), value.end())});
  };
  if (read.key) {
    add(*read.key, find(replica->second, *read.key));
  } else {
    for_each(replica->second, add);
  }
  return found;
}

std::size_t Shelf::backlog(const Logged& logged) {
  std::size_t count = 0;
  for (const auto& [region, replica] : logged) {
    for (const auto& [key, value] : entries_of(replica.state, Table::kParked)) {
      if (is_dossier(key) && ++count == kLongBacklog) return count;
    }
  }
  return count;
}

std::optional<RegionId> Shelf::void_region(const Logged& logged) const {
  for (const RegionId region : stocked_) {
    if (!logged.contains(region)) return region;
  }
  for (const auto& [region, replica] : logged) {
    if (replica.state.contains(kWipedKey)) return region;
  }
  return std::nullopt;
}

bool Shelf::needs_tidying(const Logged& logged) const {
  return void_region(logged) || backlog(logged) >= kFewestRows;
}

bool Shelf::scrub(const Logged& logged) {
  if (void_region(logged) || backlog(logged) > 0) return false;
  database_.execute("PRAGMA wal_checkpoint(TRUNCATE)");
  return true;
}

std::vector<replica::DiskWrite> Shelf::tidy(const Logged& logged) {
  std::vector<replica::DiskWrite> writes;
  const auto drop = [&](RegionId region, Changes changes) {
    writes.push_back({.region = region,
                      .header = logged.at(region).header,
                      .changes = std::make_shared<const Changes>(std::move(changes))});
  };
  if (const std::optional<RegionId> region = void_region(logged)) {
    Statement(database_,
              "DELETE FROM parked WHERE rowid IN (SELECT rowid FROM parked WHERE region = ? LIMIT ?)")
        .run(raw(*region), std::int64_t{kMostRows});
    if (sqlite3_changes(database_.handle()) == kMostRows) return writes;
    stocked_.erase(*region);
    if (logged.contains(*region)) drop(*region, {{kWipedKey, std::nullopt}});
    return writes;
  }
  Statement put(database_, "REPLACE INTO parked VALUES(?, ?, ?)");
  Statement erase(database_, "DELETE FROM parked WHERE region = ? AND vehicle = ?");
  database_.execute("BEGIN");
  std::size_t moved = 0;
  for (const auto& [region, replica] : logged) {
    Changes dropped;
    for (const auto& [key, value] : entries_of(replica.state, Table::kParked)) {
      if (!is_dossier(key)) continue;
      if (moved++ >= kMostRows) break;
      value.empty() ? erase.run(raw(region), number_of(key))
                    : put.run(raw(region), number_of(key), ByteView(value));
      dropped.push_back({key, std::nullopt});
    }
    if (dropped.empty()) continue;
    stocked_.insert(region);
    drop(region, std::move(dropped));
  }
  database_.execute("COMMIT");
  return writes;
}

}  // namespace harborline::node
