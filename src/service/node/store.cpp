#include "node/store.h"

#include <utility>

#include "base/codec.h"
#include "base/replace_file.h"
#include "base/time.h"
#include "node/data_file.h"

namespace harborline::node {
namespace {

// In format 1 a replica's row has its header alone, and Table::kRound is among the entries.
constexpr std::int64_t kFirstFormat = 1;
constexpr std::int64_t kFormat = 2;
constexpr const char* kFileName = "replicas.db";
constexpr const char* kLogName = "replicas.db-wal";

// Locking comes first, or the log gets a shared-memory file.
// Bigger pages write a quarter more, and save no CPU at a round's size. The cache holds what each round
// rewrites. The log is folded back at 8 MiB. More means fewer syncs, and a slower start.
constexpr const char* kSetUp = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA page_size = 4096;
  PRAGMA cache_size = -4096;
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA secure_delete = OFF;
  PRAGMA wal_autocheckpoint = 2048;
  PRAGMA journal_size_limit = 16777216;
  BEGIN;
  CREATE TABLE IF NOT EXISTS label(format INTEGER, owner BLOB, checksum INTEGER);
  CREATE TABLE IF NOT EXISTS replica(region INTEGER PRIMARY KEY, header BLOB, checksum INTEGER);
  CREATE TABLE IF NOT EXISTS entry(row INTEGER PRIMARY KEY, region INTEGER, key BLOB, value BLOB);
  COMMIT;
)";

void write_head(const Bytes& header, const State& round, Bytes& out) {
  Writer writer(out);
  writer(header, static_cast<std::uint32_t>(round.size()));
  for (const auto& [key, value] : round) writer(key, value);
}

bool read_head(ByteView head, Bytes& header, State& round) {
  Reader reader(head);
  std::uint32_t count = 0;
  for (reader(header, count); count > 0 && reader.ok(); --count) {
    Key key;
    reader(key);
    reader(round[key]);
  }
  return reader.ok();
}

std::uint64_t entry_hash(ByteView key, ByteView value) { return hash_of(value, hash_of(key, 0)); }

std::int64_t checksum_of(ByteView bytes, std::uint64_t seed) {
  return static_cast<std::int64_t>(hash_of(bytes, seed));
}

Database open_database(const std::filesystem::path& folder) {
  if (std::filesystem::create_directories(folder)) {
    std::filesystem::permissions(folder, std::filesystem::perms::owner_all);
    sync_path(folder / "..");
  }
  // SQLite takes the file to be on disk already, which one just copied here may not be.
  if (std::filesystem::exists(folder / kFileName)) sync_path(folder / kFileName);
  Database database(folder / kFileName);
  database.execute(kSetUp);
  return database;
}

}  // namespace

Store::Store(const std::filesystem::path& folder, const wire::PublicKey& owner)
    : database_(open_database(folder)),
      working_(folder),
      put_entry_(database_, "REPLACE INTO entry VALUES(?, ?, ?, ?)"),
      erase_entry_(database_, "DELETE FROM entry WHERE row = ?"),
      put_replica_(
          database_,
          "INSERT INTO replica VALUES(?1, ?2, ?3) ON CONFLICT DO UPDATE SET header = ?2, checksum = ?3"),
      erase_replica_(database_, "DELETE FROM replica WHERE region = ?") {
  Statement check(database_, "PRAGMA quick_check(1)");
  while (check.next_row()) {
    const std::string verdict(check.bytes(0).begin(), check.bytes(0).end());
    if (verdict != "ok") throw Corruption("its pages don't add up");
  }
  const std::int64_t format = claim(owner);
  load(format);
  if (format != kFormat) migrate(owner);
  for (replica::StoredReplica& replica : loaded_) working_.restore(replica);
  // What was read may have been written just before a crash, and never synced.
  database_.execute("PRAGMA wal_checkpoint(FULL)");
}

std::int64_t Store::claim(const wire::PublicKey& owner) {
  Statement row(database_, "SELECT format, owner, checksum FROM label");
  if (!row.next_row()) {
    label(owner);
    return kFormat;
  }
  const std::int64_t format = row.number(0);
  if (row.number(2) != checksum_of(row.bytes(1), format)) throw Corruption("its label is damaged");
  if (format < kFirstFormat || format > kFormat)
    throw LaterFormat("the data is of format {}, and this program reads up to {}", format, kFormat);
  if (!std::ranges::equal(row.bytes(1), owner)) throw Corruption("it is another node's");
  return format;
}

void Store::label(const wire::PublicKey& owner) {
  Statement(database_, "INSERT INTO label VALUES(?, ?, ?)")
      .run(kFormat, ByteView(owner), checksum_of(owner, kFormat));
}

void Store::load(std::int64_t format) {
  std::map<RegionId, State> states;
  for (Statement rows(database_, "SELECT row, region, key, value FROM entry"); rows.next_row();) {
    const auto region = static_cast<RegionId>(rows.number(1));
    const auto key = decode<Key>(rows.bytes(2));
    const ByteView value = rows.bytes(3);
    const Entry entry{rows.number(0), entry_hash(rows.bytes(2), value)};
    if (!key) throw Corruption("an entry of region r{} is damaged", raw(region));
    indexes_[region].entries[*key] = entry;
    indexes_[region].hash_sum += entry.hash;
    states[region][*key].assign(value.begin(), value.end());
    last_row_ = std::max(last_row_, entry.row);
  }
  for (Statement rows(database_, "SELECT region, header, checksum FROM replica"); rows.next_row();) {
    const auto region = static_cast<RegionId>(rows.number(0));
    const ByteView head = rows.bytes(1);
    Index& index = indexes_[region];
    if (rows.number(2) != checksum_of(head, index.hash_sum + raw(region)))
      throw Corruption("region r{} does not match its checksum", raw(region));
    replica::StoredReplica& stored =
        loaded_.emplace_back(replica::StoredReplica{region, {}, std::move(states[region])});
    if (format == kFirstFormat) {
      stored.header.assign(head.begin(), head.end());
    } else if (!read_head(head, stored.header, index.round)) {
      throw Corruption("region r{} can't be read", raw(region));
    }
    stored.state.insert(index.round.begin(), index.round.end());
  }
  if (loaded_.size() != indexes_.size()) throw Corruption("a region has entries and no header");
}

// All or nothing, so a crash leaves the old format whole.
void Store::migrate(const wire::PublicKey& owner) {
  database_.execute("BEGIN; DELETE FROM label");
  label(owner);
  for (const auto& [region, header, state, lost] : loaded_) {
    Changes whole;
    for (const auto& [key, value] : state) whole.push_back({key, value});
    apply({.region = region,
           .wipe = true,
           .header = header,
           .changes = std::make_shared<Changes>(std::move(whole))});
  }
  database_.execute("COMMIT");
}

void Store::commit(std::span<const replica::DiskWrite> writes) {
  working_.hold(writes);
  if (std::ranges::none_of(writes, &replica::DiskWrite::sync)) return;
  database_.execute("BEGIN");
  for (const replica::DiskWrite& write : writes) {
    if (write.sync) apply(write);
  }
  database_.execute("COMMIT");
}

void Store::apply(const replica::DiskWrite& write) {
  Index& index = indexes_[write.region];
  if (write.wipe) {
    for (const auto& [key, entry] : std::exchange(index, {}).entries) erase_entry_.run(entry.row);
    if (write.header.empty()) return erase_replica_.run(raw(write.region));
  }
  if (write.changes) {
    for (const Change& change : *write.changes) apply(write.region, change, index);
  }
  head_.clear();
  write_head(write.header, index.round, head_);
  put_replica_.run(raw(write.region), head_, checksum_of(head_, index.hash_sum + raw(write.region)));
}

void Store::apply(RegionId region, const Change& change, Index& index) {
  if (change.key.table == Table::kWorking) return;
  if (change.key.table == Table::kRound) {
    if (change.value) {
      index.round[change.key] = *change.value;
    } else {
      index.round.erase(change.key);
    }
    return;
  }
  const auto [found, is_new] = index.entries.try_emplace(change.key);
  Entry& entry = found->second;
  index.hash_sum -= entry.hash;
  if (!change.value) {
    if (!is_new) erase_entry_.run(entry.row);
    index.entries.erase(found);
    return;
  }
  const Bytes key = encode(change.key);
  entry = {is_new ? ++last_row_ : entry.row, entry_hash(key, *change.value)};
  index.hash_sum += entry.hash;
  put_entry_.run(entry.row, raw(region), key, *change.value);
}

std::filesystem::path Store::set_aside(const std::filesystem::path& folder) {
  std::filesystem::path aside = folder / fmt::format("damaged-{:.3f}", unix_seconds(read_clocks().wall));
  std::filesystem::create_directory(aside);
  for (const char* name : {kLogName, kFileName}) {
    if (std::filesystem::exists(folder / name)) std::filesystem::rename(folder / name, aside / name);
  }
  sync_path(folder);
  return aside;
}

}  // namespace harborline::node
