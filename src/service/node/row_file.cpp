#include "node/row_file.h"

#include <spdlog/spdlog.h>

#include "base/replace_file.h"
#include "node/data_file.h"

namespace harborline::node {
namespace {

constexpr Duration kRetryAfter = 2s;

// Locking comes first, or SQLite makes a shared-memory file.
constexpr const char* kSetUp = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  CREATE TABLE IF NOT EXISTS row(vehicle INTEGER PRIMARY KEY, value BLOB, checksum INTEGER);
)";

std::int64_t checksum_of(std::int64_t vehicle, ByteView value, const wire::PublicKey& owner) {
  return static_cast<std::int64_t>(hash_of(value, hash_of(owner, vehicle)));
}

Database open_in(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / RowFile::kName;
  // They may have just been copied here, or a crash may have left a commit unsynced.
  for (const std::string& file : {path.string(), path.string() + "-wal"}) {
    if (std::filesystem::exists(file)) sync_path(file);
  }
  Database database(path);
  database.execute(kSetUp);
  sync_path(folder);
  return database;
}

std::vector<FileAnchor> anchors_in(const std::filesystem::path& folder) {
  return {FileAnchor(folder / RowFile::kName), FileAnchor(wal_of(folder / RowFile::kName))};
}

void remove_from(const std::filesystem::path& folder) {
  for (const char* suffix : {"-wal", ""})
    std::filesystem::remove(folder / (std::string(RowFile::kName) + suffix));
}

void write(const record::Rows& rows, const wire::PublicKey& owner, Database& database) {
  Statement put(database, "REPLACE INTO row VALUES(?, ?, ?)");
  database.execute("BEGIN");
  for (const auto& [vehicle, row] : rows) {
    const auto number = static_cast<std::int64_t>(raw(vehicle));
    const Bytes value = record::pack(row);
    put.run(number, ByteView(value), checksum_of(number, value, owner));
  }
  database.execute("COMMIT");
}

}  // namespace

RowFile::RowFile(const std::filesystem::path& folder, const wire::PublicKey& owner)
    : folder_(folder), owner_(owner) {
  record::Rows found;
  std::error_code unreadable;
  const bool is_whole = (!exists(folder / kName, unreadable) && !unreadable) || read(found);
  rows_ = std::make_shared<record::SharedRows>(is_whole ? found : record::Rows{});
  if (!is_whole) rows_->merge(found);
  if (database_) anchors_ = anchors_in(folder_);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void RowFile::begin_with(const std::filesystem::path& folder, const wire::PublicKey& owner,
                         const record::Rows& rows) {
  remove_from(folder);
  Database database = open_in(folder);
  write(rows, owner, database);
}

bool RowFile::read(record::Rows& into) try {
  database_.emplace(open_in(folder_));
  std::size_t damaged = 0;
  for (Statement stored(*database_, "SELECT vehicle, value, checksum FROM row"); stored.next_row();) {
    const bool is_sound = stored.number(2) == checksum_of(stored.number(0), stored.bytes(1), owner_);
    if (auto row = is_sound ? record::unpack_row(stored.bytes(1)) : std::nullopt) {
      into[VehicleId{static_cast<std::uint64_t>(stored.number(0))}] = std::move(*row);
    } else {
      ++damaged;
    }
  }
  if (damaged > 0) throw Corruption("{} of its rows are damaged", damaged);
  return true;
} catch (const std::runtime_error& error) {
  spdlog::error("{}: {}. This node takes the rows from its peers", (folder_ / kName).string(), error.what());
  is_damaged_ = dynamic_cast<const Corruption*>(&error) != nullptr;
  database_.reset();
  return false;
}

void RowFile::store() {
  const std::scoped_lock lock(mutex_);
  changed_.notify_one();
}

void RowFile::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "rows");
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !rows_->has_stored(rows_->revision()); })) {
    lock.unlock();
    const bool is_written = write_changes();
    lock.lock();
    if (!is_written) changed_.wait_for(lock, stop, kRetryAfter, [] { return false; });
    if (stop.stop_requested()) break;
  }
  // A node whose data was removed starts afresh, and its memory may have the last copy of a row.
  lock.unlock();
  if (is_adrift()) write_changes();
}

// A file that could not be read before may have rows that a write would replace.
bool RowFile::write_changes() try {
  if (is_adrift()) database_.reset();
  const bool is_reopened = !database_;
  if (!database_ && !is_damaged_) {
    record::Rows found;
    const bool is_open = read(found);
    rows_->merge(found);
    if (!is_open) return false;
  }
  record::SharedRows::Unstored unstored = rows_->unstored();
  if (!database_) {
    remove_from(folder_);
    database_.emplace(open_in(folder_));
  }
  std::vector<FileAnchor> anchors = is_reopened ? anchors_in(folder_) : anchors_;
  if (is_reopened) unstored.rows = rows_->read(std::mem_fn(&record::RowTable::all));
  write(unstored.rows, owner_, *database_);
  for (const FileAnchor& anchor : anchors) anchor.require();
  anchors_ = std::move(anchors);
  is_damaged_ = false;
  rows_->note_stored(unstored.revision);
  return true;
} catch (const std::runtime_error& error) {
  spdlog::error("{}: {}", (folder_ / kName).string(), error.what());
  is_damaged_ |= dynamic_cast<const Corruption*>(&error) != nullptr;
  database_.reset();
  return false;
}

}  // namespace harborline::node
