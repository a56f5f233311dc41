#include "node/working_files.h"

#include <fmt/format.h>

#include <set>

#include "replica/messages.h"

namespace harborline::node {
namespace {

// A bad sector here is no reason to give up the records.
Bytes readable_in(const DataFile& file) try { return file.read_all(); } catch (const Unreadable&) {
  return {};
}

}  // namespace

void WorkingFiles::Working::apply(const Change& change) {
  auto& values = *message.mutable_values();
  const auto [entry, fresh] = places.try_emplace(change.key, values.size());
  const int place = entry->second;
  if (fresh) replica::write(change.key, nullptr, values);
  if (change.value) return replica::write(*change.value, values[place]);
  values.SwapElements(place, values.size() - 1);
  places[{Table::kWorking, values[place].id(), values[place].part()}] = place;
  places.erase(entry);
  values.RemoveLast();
}

void WorkingFiles::restore(replica::StoredReplica& replica) {
  Working& working = replicas_[replica.region];
  working.message.set_synced_header_hash(hash_of(replica.header));
  std::optional<pb::WorkingState> newest;
  for (const int file : {0, 1}) {
    pb::WorkingState read;
    if (unwrap(readable_in(open(replica.region, file)), read) == 0) continue;
    working.message.set_serial(std::max(working.message.serial(), read.serial()));
    if (read.synced_header_hash() != working.message.synced_header_hash() ||
        (newest && newest->serial() > read.serial()))
      continue;
    newest = std::move(read);
    working.file = file;
  }
  replica.lost_working_state = !newest;
  if (!newest) return;
  replica.header.assign(newest->header().begin(), newest->header().end());
  for (const Change& change : replica::read(newest->values())) {
    working.apply(change);
    if (change.value) replica.state.emplace(change.key, *change.value);
  }
}

void WorkingFiles::hold(std::span<const replica::DiskWrite> writes) {
  std::set<RegionId> regions;
  for (const replica::DiskWrite& write : writes) {
    regions.insert(write.region);
    Working& working = replicas_[write.region];
    working.message.set_header(schema::field_of(write.header));
    if (write.sync) working.message.set_synced_header_hash(hash_of(write.header));
    if (write.wipe) {
      working.message.clear_values();
      working.places.clear();
    }
    if (!write.changes) continue;
    for (const Change& change : *write.changes) {
      if (change.key.table == Table::kWorking) working.apply(change);
    }
  }
  for (const RegionId region : regions) {
    Working& working = replicas_[region];
    working.message.set_serial(working.message.serial() + 1);
    working.file = 1 - working.file;
    open(region, working.file).write_at(0, wrap(working.message));
  }
}

const DataFile& WorkingFiles::open(RegionId region, int file) {
  std::optional<DataFile>& opened = replicas_[region].files.at(file);
  if (!opened) opened.emplace(folder_ / fmt::format("working-r{}.{}", raw(region), file));
  return *opened;
}

}  // namespace harborline::node
