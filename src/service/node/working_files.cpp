#include "node/working_files.h"

#include <fmt/format.h>

#include <set>

#include "node/data_file.h"
#include "node/store.pb.h"
#include "replica/messages.h"

namespace harborline::node {

void WorkingFiles::restore(replica::StoredReplica& replica) {
  Working& working = replicas_[replica.region];
  working.synced_header_hash = hash_of(replica.header);
  std::optional<pb::WorkingState> newest;
  for (const int file : {0, 1}) {
    pb::WorkingState read;
    if (unwrap(DataFile(path_of(replica.region, file)).read_all(), read) == 0) continue;
    working.serial = std::max(working.serial, read.serial());
    if (read.synced_header_hash() != working.synced_header_hash ||
        (newest && newest->serial() > read.serial()))
      continue;
    newest = std::move(read);
    working.file = file;
  }
  replica.lost_working_state = !newest;
  if (!newest) return;
  replica.header.assign(newest->header().begin(), newest->header().end());
  apply_changes(replica::read(newest->values()), working.state);
  replica.state.insert(working.state.begin(), working.state.end());
}

void WorkingFiles::hold(std::span<const replica::DiskWrite> writes) {
  std::set<RegionId> regions;
  for (const replica::DiskWrite& write : writes) {
    regions.insert(write.region);
    Working& working = replicas_[write.region];
    working.header = write.header;
    if (write.sync) working.synced_header_hash = hash_of(write.header);
    if (write.wipe) working.state.clear();
    if (!write.changes) continue;
    for (const Change& change : *write.changes) {
      if (change.key.table == Table::kWorking) replica::apply_change(change, working.state);
    }
  }
  for (const RegionId region : regions) {
    Working& working = replicas_[region];
    pb::WorkingState message;
    message.set_serial(++working.serial);
    message.set_synced_header_hash(working.synced_header_hash);
    message.set_header(schema::field_of(working.header));
    for (const auto& [key, value] : working.state) replica::write(key, &value, *message.mutable_values());
    working.file = 1 - working.file;
    DataFile(path_of(region, working.file)).write_at(0, wrap(message));
  }
}

std::filesystem::path WorkingFiles::path_of(RegionId region, int file) const {
  return folder_ / fmt::format("working-r{}.{}", raw(region), file);
}

}  // namespace harborline::node
