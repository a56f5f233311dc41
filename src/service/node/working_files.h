#pragma once

#include <filesystem>
#include <span>

#include "node/data_file.h"
#include "node/store.pb.h"
#include "replica/disk.h"

namespace harborline::node {

// Working state, in files that are overwritten and never synced. They outlast a crash in the kernel's cache,
// which writes them back about twice a minute. A replica's two files take turns, so that one is always whole.
class WorkingFiles {
 public:
  explicit WorkingFiles(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Adds the working state that goes with this record, or marks it as lost.
  void restore(replica::StoredReplica& replica);
  // Call it before the writes are synced. If they never are, the other files go with the record.
  void hold(std::span<const replica::DiskWrite> writes);

 private:
  struct Working {
    pb::WorkingState message;   // Kept between rounds, so that only what changes is copied into it.
    std::map<Key, int> places;  // Among its values.
    std::array<std::optional<DataFile>, 2> files;
    int file = 0;  // The one that is in use.

    void apply(const Change& change);
  };

  const DataFile& open(RegionId region, int file);

  std::filesystem::path folder_;
  std::map<RegionId, Working> replicas_;
};

}  // namespace harborline::node
