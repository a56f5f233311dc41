#include "released/log.h"

#include "node/data_file.h"
#include "node/database.h"
#include "node/entry_layout.h"
#include "released/stored.pb.h"
#include "replica/messages.h"

namespace harborline::released {
namespace {

constexpr int kFiles = 2;
constexpr std::size_t kLeastFileBytes = 1 << 20;

// Returns the file's size.
std::size_t read_entries(const std::filesystem::path& path,
                         std::map<std::uint64_t, pb::LogEntry>& by_serial) {
  const node::DataFile file(path);
  file.bypass_cache();
  const Bytes bytes = file.read_all();
  for (std::size_t offset = 0; offset < bytes.size();) {
    pb::LogEntry entry;
    const std::size_t size = node::unwrap(ByteView(bytes).subspan(offset), entry);
    offset += std::max(node::whole_pages(size), node::kPageBytes);
    const std::uint64_t serial = entry.serial();
    if (size > 0) by_serial[serial] = std::move(entry);
  }
  return bytes.size();
}

void apply(const pb::LogEntry::Write& write, std::map<RegionId, replica::StoredReplica>& replicas) {
  const auto region = static_cast<RegionId>(write.region());
  if (write.wipe()) replicas.erase(region);
  if (write.wipe() && write.header().empty()) return;
  replica::StoredReplica& replica = replicas[region];
  replica.region = region;
  replica.header.assign(write.header().begin(), write.header().end());
  apply_changes(replica::read(write.changes()), replica.state);
}

}  // namespace

std::map<RegionId, replica::StoredReplica> read_log(const std::filesystem::path& folder) {
  std::map<std::uint64_t, pb::LogEntry> entries;
  const std::array<std::size_t, kFiles> sizes{read_entries(folder / "record.0", entries),
                                              read_entries(folder / "record.1", entries)};
  if (entries.empty()) throw node::Corruption("its log is gone");
  const pb::LogEntry& newest = entries.rbegin()->second;
  for (int file = 0; file < kFiles; ++file) {
    if (sizes.at(file) < (file < newest.file_bytes_size() ? newest.file_bytes(file) : kLeastFileBytes))
      throw node::Corruption("record.{} is missing, or has been cut short", file);
  }
  std::map<RegionId, replica::StoredReplica> replicas;
  for (std::uint64_t serial = newest.oldest_needed(); serial <= newest.serial(); ++serial) {
    const auto next = entries.find(serial);
    if (next == entries.end()) throw node::Corruption("entry {} of its log is damaged", serial);
    for (const pb::LogEntry::Write& write : next->second.writes()) apply(write, replicas);
  }
  return replicas;
}

}  // namespace harborline::released
