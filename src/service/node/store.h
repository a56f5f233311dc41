#pragma once

#include "node/database.h"
#include "node/working_files.h"
#include "wire/keys.h"

namespace harborline::node {

class LaterFormat : public Error {
 public:
  using Error::Error;
};

// A node's replicas, in one SQLite database. Each replica has one checksum over its header and all its
// entries, so damage shows, and so does a copy that mixes two moments.
//
// What every round rewrites, the header and Table::kRound, is one row that fills whole pages. SQLite
// overwrites a row in place if its size is the same, so a round writes those pages and no others.
class Store {
 public:
  // Opens the store in `folder`, or makes an empty one, and reads it whole. Throws Corruption if it is
  // damaged or another node's, LaterFormat if a later version wrote it, and Error if the disk fails.
  Store(const std::filesystem::path& folder, const wire::PublicKey& owner);

  // What it held when it was opened.
  std::vector<replica::StoredReplica> take_replicas() { return std::move(loaded_); }
  // All or none, with one sync. After it throws, the store must be opened afresh.
  void commit(std::span<const replica::DiskWrite> writes);

  // Moves a closed store's files into a new folder inside `folder`, and returns that.
  static std::filesystem::path set_aside(const std::filesystem::path& folder);

 private:
  struct Entry {
    std::int64_t row = 0;
    std::uint64_t hash = 0;
  };
  struct Index {
    std::map<Key, Entry> entries;
    std::uint64_t hash_sum = 0;
    State round;
  };

  // Returns the format of the data.
  std::int64_t claim(const wire::PublicKey& owner);
  void label(const wire::PublicKey& owner);
  void load(std::int64_t format);
  void migrate(const wire::PublicKey& owner);
  void apply(const replica::DiskWrite& write);
  void apply(RegionId region, const Change& change, Index& index);

  Database database_;
  WorkingFiles working_;
  Statement put_entry_;
  Statement erase_entry_;
  Statement put_replica_;
  Statement erase_replica_;
  std::map<RegionId, Index> indexes_;
  std::int64_t last_row_ = 0;
  Bytes head_;
  std::vector<replica::StoredReplica> loaded_;
};

}  // namespace harborline::node
