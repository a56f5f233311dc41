#include "node/store.h"

#include "base/contains.h"
#include "base/replace_file.h"
#include "base/time.h"
#include "region/keys.h"
#include "released/log.h"
#include "released/store.h"
#include "replica/stubs.h"

namespace harborline::node {
namespace {

constexpr const char* kLabelName = "replicas.db";

// Locking comes first, or SQLite makes a shared-memory file.
constexpr const char* kSetUp = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA synchronous = FULL;
  CREATE TABLE IF NOT EXISTS label(format INTEGER, owner BLOB, checksum INTEGER);
)";

std::int64_t checksum_of(ByteView owner, std::int64_t format) {
  return static_cast<std::int64_t>(hash_of(owner, format));
}

// Nothing if the store is new, or has lost its label.
std::optional<std::int64_t> read_format(const Database& database, const wire::PublicKey& owner) {
  for (Statement check(database, "PRAGMA quick_check(1)"); check.next_row();) {
    if (std::string(check.bytes(0).begin(), check.bytes(0).end()) != "ok")
      throw Corruption("its pages don't add up");
  }
  Statement row(database, "SELECT format, owner, checksum FROM label");
  if (!row.next_row()) return std::nullopt;
  const std::int64_t format = row.number(0);
  if (row.number(2) != checksum_of(row.bytes(1), format)) throw Corruption("its label is damaged");
  if (format > raw(spoken_formats().newest))
    throw LaterFormat("the data is of format {}, and this program reads up to {}", format,
                      raw(spoken_formats().newest));
  if (!std::ranges::equal(row.bytes(1), owner)) throw Corruption("it is another node's");
  return format;
}

void write_label(Database& database, const wire::PublicKey& owner, Format format) {
  const std::int64_t number = raw(format);
  database.execute("BEGIN; DROP TABLE IF EXISTS replica; DROP TABLE IF EXISTS entry; DELETE FROM label");
  Statement(database, "INSERT INTO label VALUES(?, ?, ?)")
      .run(number, ByteView(owner), checksum_of(owner, number));
  database.execute("COMMIT");
}

// Each earlier release puts the label in WAL mode as it opens it, and this one takes it out.
LastUser last_user_of(const Database& label) {
  Statement mode(label, "SELECT journal_mode = 'wal' FROM pragma_journal_mode");
  return mode.next_row() && mode.number(0) != 0 ? LastUser::kEarlierRelease : LastUser::kSealing;
}

// The label changes last, so a crash leaves an older format whole.
Database open_label(const std::filesystem::path& folder, const wire::PublicKey& owner, const City* map) {
  if (make_folders(folder)) std::filesystem::permissions(folder, std::filesystem::perms::owner_all);
  // SQLite takes the file to be on disk already, which one just copied here may not be.
  if (std::filesystem::exists(folder / kLabelName)) sync_path(folder / kLabelName);
  Database database(folder / kLabelName);
  database.execute(kSetUp);
  if (const std::optional<std::int64_t> format = read_format(database, owner); !format) {
    if (RecordLog::count_commits(folder) > 0 || !files_named(folder, released::kLogPrefix).empty())
      throw Corruption("its label is missing");
    Store::begin_with(folder, {});
    write_label(database, owner, spoken_formats().oldest);
  } else if (*format < raw(spoken_formats().oldest)) {
    released::migrate_store(database, folder, owner, *format, map);
    write_label(database, owner, spoken_formats().oldest);
    database.execute("VACUUM");
    released::remove_migrated_files(folder);
  }
  database.execute("PRAGMA wal_checkpoint(TRUNCATE)");
  return database;
}

}  // namespace

std::vector<std::filesystem::path> files_named(const std::filesystem::path& folder, std::string_view prefix) {
  std::vector<std::filesystem::path> files(std::filesystem::directory_iterator(folder), {});
  std::erase_if(files, [prefix](const auto& file) { return !file.filename().string().starts_with(prefix); });
  return files;
}

std::filesystem::path dated(const std::filesystem::path& folder, std::string_view kind) {
  return folder / fmt::format("{}-{:.3f}", kind, unix_seconds(read_clocks().wall));
}

Store::Store(const std::filesystem::path& folder, const wire::PublicKey& owner, const City* map)
    : folder_(folder),
      owner_(owner),
      label_(open_label(folder, owner, map)),
      log_(folder, static_cast<Format>(read_format(label_, owner).value_or(0)), last_user_of(label_)),
      shelf_(folder) {
  label_.execute("PRAGMA journal_mode = DELETE");
  for (const char* name : {kLabelName, Shelf::kName, "log.0", "log.1"}) anchors_.emplace_back(folder / name);
  anchors_.emplace_back(wal_of(folder / Shelf::kName));
  for (const auto& [region, replica] : log_.replicas()) {
    loaded_.push_back(shelf_.with_stubs(replica));
    if (replica.state.contains(region::kErasedKey)) begin_scrub();  // The last may have been cut short.
  }
  sync_path(folder);
}

void Store::begin_with(const std::filesystem::path& folder, std::span<const replica::DiskWrite> writes) {
  for (const std::filesystem::path& file : files_named(folder, Shelf::kName)) std::filesystem::remove(file);
  RecordLog::create(folder, Shelf(folder).to_log(writes, {}));
}

void Store::commit(std::span<const replica::DiskWrite> writes) {
  keep_superseded(writes);
  // A turn would copy a long backlog just before it is dropped.
  if (Shelf::backlog(log_.replicas()) < Shelf::kLongBacklog) log_.turn_if_full();
  log_.append(shelf_.to_log(writes, log_.replicas()));
  require_files();
  for (const replica::DiskWrite& write : writes) {
    if (write.changes && contains(*write.changes, region::kErasedKey, &Change::key)) begin_scrub();
  }
}

void Store::require_files() const {
  for (const FileAnchor& anchor : anchors_) anchor.require();
}

void Store::keep_superseded(std::span<const replica::DiskWrite> writes) {
  std::vector<replica::DiskWrite> superseded;
  for (const replica::DiskWrite& write : writes) {
    if (!write.superseded) continue;
    replica::DiskWrite& copy = superseded.emplace_back(*write.superseded);
    if (!copy.changes) continue;
    State parked;
    apply_changes(read({write.region}), parked);
    Changes changes = *copy.changes;
    for (auto& [key, value] : changes) {
      if (value && replica::is_stub(key, *value)) value = std::move(parked[key]);
    }
    copy.changes = std::make_shared<const Changes>(std::move(changes));
  }
  if (!superseded.empty()) Store(dated(folder_, "superseded"), owner_).commit(superseded);
}

void Store::tidy() {
  if (scrubs_shelf_ || !log_scrub_ || shelf_.needs_tidying(log_.replicas())) {
    const std::vector<replica::DiskWrite> drops = shelf_.tidy(log_.replicas());
    require_files();  // The log may drop only what the next start will find on the shelf.
    if (!drops.empty()) log_.append(drops);
  } else if (log_.go_on_with(*log_scrub_)) {
    log_scrub_.reset();
  }
  if (scrubs_shelf_ && shelf_.scrub(log_.replicas())) {
    scrubs_shelf_ = false;
    log_scrub_ = RecordLog::Scrub{};
  }
}

// The label changes first, so that no program takes entries that it can't read for damage.
void Store::use_format(Format format) {
  if (format <= log_.format()) return;
  write_label(label_, owner_, format);
  label_.execute("PRAGMA wal_checkpoint(TRUNCATE)");
  log_.use_format(format);
}

std::filesystem::path Store::set_aside(const std::filesystem::path& folder) {
  std::filesystem::path aside = dated(folder, "damaged");
  std::filesystem::create_directory(aside);
  for (const char* prefix : {kLabelName, Shelf::kName, "log.", "record.", "working-"}) {
    for (const std::filesystem::path& file : files_named(folder, prefix))
      std::filesystem::rename(file, aside / file.filename());
  }
  sync_path(aside);
  sync_path(folder);
  return aside;
}

}  // namespace harborline::node
