#include "released/store.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/replace_file.h"
#include "region/keys.h"
#include "released/log.h"
#include "released/stored.pb.h"
#include "released/values.h"
#include "replica/messages.h"

namespace harborline::released {
namespace {

using namespace node;

constexpr std::int64_t kFormatWithWorkingFiles = 3;

struct Entries {
  Changes changes;
  std::uint64_t hash_sum = 0;
};

// In format 2 a replica's row has Table::kRound after its header, and then padding.
bool read_head(ByteView head, Bytes& header, Changes& changes) {
  Reader reader(head);
  std::uint32_t count = 0;
  for (reader(header, count); count > 0 && reader.ok(); --count) {
    Change& change = changes.emplace_back();
    reader(change.key, change.value.emplace());
  }
  return reader.ok();
}

// Two files took turns, and neither was synced.
replica::DiskWrite read_working_files(const std::filesystem::path& folder,
                                      const replica::StoredReplica& replica) {
  std::optional<released::pb::WorkingState> newest;
  for (const int file : {0, 1}) {
    released::pb::WorkingState read;
    const DataFile working(folder / fmt::format("working-r{}.{}", raw(replica.region), file));
    if (unwrap(working.read_all(), read) > 0 && read.synced_header_hash() == hash_of(replica.header) &&
        (!newest || read.serial() > newest->serial()))
      newest = std::move(read);
  }
  replica::DiskWrite write{.region = replica.region, .header = replica.header};
  const auto is_working = [](const auto& entry) { return entry.first.table == Table::kWorking; };
  if (newest) {
    write.header.assign(newest->header().begin(), newest->header().end());
    write.changes = std::make_shared<Changes>(replica::read(newest->values()));
  } else if (auto header = replica::read_header(replica.header);
             header && header->has_version() && std::ranges::none_of(replica.state, is_working)) {
    header->mutable_version()->set_round(0);
    write.header = schema::serialize(*header);
  }
  return write;
}

void copy_files(const std::filesystem::path& folder, std::string_view prefix,
                const std::filesystem::path& to) {
  for (const std::filesystem::path& file : files_named(folder, prefix)) {
    std::filesystem::copy(file, to, std::filesystem::copy_options::overwrite_existing);
    sync_path(to / file.filename());
  }
  sync_path(to);
}

// A log of a later format than the label's is from an upgrade that was undone by putting the old files back,
// unless it has only a conversion's one commit.
void keep_log_of_undone_upgrade(const std::filesystem::path& folder, const wire::PublicKey& owner,
                                std::int64_t format) {
  const bool has_released_log = format < kFormatWithWorkingFiles && !files_named(folder, kLogPrefix).empty();
  if (RecordLog::count_commits(folder) <= 1 && !has_released_log) return;
  const std::filesystem::path aside = dated(folder, "superseded");
  { const Store labelled(aside, owner); }
  copy_files(folder, RecordLog::kPrefix, aside);
  copy_files(folder, Shelf::kName, aside);
  if (has_released_log) copy_files(folder, kLogPrefix, aside);
}

// The write that makes a replica whole, as it is after `last`, in today's forms.
replica::DiskWrite converted(replica::StoredReplica replica, const replica::DiskWrite& last,
                             const City* map) {
  replica.header = last.header;
  if (last.changes) apply_changes(*last.changes, replica.state);
  try {
    convert_values(replica, map);
  } catch (const Error& error) {
    // Every member has the same value. Its old format stops this region, and the others are served.
    spdlog::error("region r{} can't be converted: {}", raw(replica.region), error.what());
    replica.state.try_emplace(region::kFormatKey, encode(std::uint32_t{1}));
  }
  auto changes = std::make_shared<Changes>();
  for (auto& [key, value] : replica.state) changes->push_back({key, std::move(value)});
  return {.region = replica.region, .wipe = true, .header = std::move(replica.header), .changes = changes};
}

}  // namespace

// Each replica has one checksum, over its row and the sum of its entries' hashes.
std::vector<replica::DiskWrite> read_database(const Database& database, std::int64_t format) {
  std::map<RegionId, Entries> regions;
  for (Statement rows(database, "SELECT region, key, value FROM entry"); rows.next_row();) {
    const auto region = static_cast<RegionId>(rows.number(0));
    const auto key = decode<Key>(rows.bytes(1));
    const ByteView value = rows.bytes(2);
    if (!key) throw Corruption("an entry of region r{} is damaged", raw(region));
    regions[region].changes.push_back({*key, Bytes(value.begin(), value.end())});
    regions[region].hash_sum += hash_of(value, hash_of(rows.bytes(1)));
  }
  std::vector<replica::DiskWrite> writes;
  for (Statement rows(database, "SELECT region, header, checksum FROM replica"); rows.next_row();) {
    const auto region = static_cast<RegionId>(rows.number(0));
    const ByteView head = rows.bytes(1);
    Entries& entries = regions[region];
    if (static_cast<std::uint64_t>(rows.number(2)) != hash_of(head, entries.hash_sum + raw(region)))
      throw Corruption("region r{} does not match its checksum", raw(region));
    Bytes header(head.begin(), head.end());
    if (format == 2 && !read_head(head, header, entries.changes))
      throw Corruption("region r{} can't be read", raw(region));
    writes.push_back({.region = region,
                      .header = std::move(header),
                      .changes = std::make_shared<Changes>(std::move(entries.changes))});
  }
  if (writes.size() != regions.size()) throw Corruption("a region has entries and no header");
  return writes;
}

void migrate_store(const Database& database, const std::filesystem::path& folder,
                   const wire::PublicKey& owner, std::int64_t format, const City* map) {
  std::vector<replica::DiskWrite> writes;
  if (format < kFormatWithWorkingFiles) {
    for (const replica::DiskWrite& whole : read_database(database, format))
      writes.push_back(converted({whole.region}, whole, map));
  } else {
    for (auto& [region, replica] : read_log(folder)) {
      const replica::DiskWrite last = format == kFormatWithWorkingFiles
                                          ? read_working_files(folder, replica)
                                          : replica::DiskWrite{.header = replica.header};
      writes.push_back(converted(std::move(replica), last, map));
    }
  }
  keep_log_of_undone_upgrade(folder, owner, format);
  Store::begin_with(folder, writes);
}

void remove_migrated_files(const std::filesystem::path& folder) {
  for (const std::string_view prefix : {kLogPrefix, std::string_view("working-")}) {
    for (const std::filesystem::path& file : files_named(folder, prefix)) std::filesystem::remove(file);
  }
}

}  // namespace harborline::released
