#include "released/log.h"

#include "node/data_file.h"
#include "node/database.h"
#include "node/log_chain.h"
#include "released/stored.pb.h"
#include "replica/messages.h"

namespace harborline::released {
namespace {

constexpr int kFiles = 2;
constexpr std::size_t kLeastFileBytes = 1 << 20;

Bytes read_file(const std::filesystem::path& path) {
  const node::DataFile file(path);
  file.bypass_cache();
  return file.read_all();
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
  const std::array<Bytes, kFiles> files{read_file(folder / "record.0"), read_file(folder / "record.1")};
  const auto entries = node::entries_in<pb::LogEntry>(files, node::LastUser::kEarlierRelease);
  if (entries.empty()) throw node::Corruption("its log is gone");
  const pb::LogEntry& newest = entries.rbegin()->second.entry;
  for (int file = 0; file < kFiles; ++file) {
    if (files.at(file).size() < (file < newest.file_bytes_size() ? newest.file_bytes(file) : kLeastFileBytes))
      throw node::Corruption("record.{} is missing, or has been cut short", file);
  }
  std::map<RegionId, replica::StoredReplica> replicas;
  for (std::uint64_t serial = newest.oldest_needed(); serial <= newest.serial(); ++serial) {
    const auto next = entries.find(serial);
    if (next == entries.end()) throw node::Corruption("entry {} of its log is damaged", serial);
    for (const pb::LogEntry::Write& write : next->second.entry.writes()) apply(write, replicas);
  }
  return replicas;
}

}  // namespace harborline::released
