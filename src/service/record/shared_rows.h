#pragma once

#include <atomic>
#include <mutex>

#include "record/rows.h"

namespace harborline::record {

// One node's rows, which its lanes share with whatever stores them. Safe across threads.
class SharedRows {
 public:
  // These are on the disk already.
  explicit SharedRows(const Rows& stored = {}) { table_.merge(stored); }

  // Returns the rows that have changed, as they are now.
  Rows merge(const Rows& rows, bool is_one_page_of_more = false);
  // Whether the last change was such a page, so that other nodes have rows which this one lacks.
  bool is_filling() const { return is_filling_; }
  // Rises with each change. It takes no lock.
  std::uint64_t revision() const { return revision_; }

  Row find(VehicleId vehicle) const;
  // The reader must be brief, and must not call back.
  auto read(const auto& reader) const {
    const std::scoped_lock lock(mutex_);
    return reader(table_);
  }

  struct Unstored {
    Rows rows;
    std::uint64_t revision = 0;
  };
  Unstored unstored() const;
  // The disk has synced what unstored() gave with this revision.
  void note_stored(std::uint64_t revision);
  bool has_stored(std::uint64_t revision) const { return stored_ >= revision; }

 private:
  mutable std::mutex mutex_;
  RowTable table_;
  std::map<VehicleId, std::uint64_t> changed_in_;  // The revision of each row that is not yet stored.
  std::atomic<std::uint64_t> revision_ = 0;
  std::atomic<std::uint64_t> stored_ = 0;
  std::atomic<bool> is_filling_ = false;
};

}  // namespace harborline::record
