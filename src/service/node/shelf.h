#pragma once

#include <set>

#include "node/database.h"
#include "replica/disk.h"

namespace harborline::node {

// Keeps the parked dossiers of a node's replicas in SQLite, so that neither its memory nor its log grows with
// them. Their changes are committed to the log like any other, and are moved here later. Until the log has
// dropped one, it counts and the row here doesn't, so a crash at any step loses nothing.
class Shelf {
 public:
  static constexpr const char* kName = "parked.db";
  // The replicas as the log has them.
  using Logged = std::map<RegionId, replica::StoredReplica>;

  explicit Shelf(const std::filesystem::path& folder);

  // The writes as they must be logged.
  std::vector<replica::DiskWrite> to_log(std::span<const replica::DiskWrite> writes, const Logged& logged);
  // With a stub for each parked dossier. Throws Corruption unless those are all as they were written.
  replica::StoredReplica with_stubs(const replica::StoredReplica& logged) const;
  // Those that are parked, of all or of the one that is asked for. A read of all checks them in the same way.
  Changes read(const replica::DiskRead& read, const Logged& logged);

  // The changes that wait in the log, counted up to this many.
  static constexpr std::size_t kLongBacklog = 2048;
  static std::size_t backlog(const Logged& logged);
  bool needs_tidying(const Logged& logged) const;
  // Takes a few of those, and returns the writes that drop them from the log.
  std::vector<replica::DiskWrite> tidy(const Logged& logged);
  // Leaves no old row in its files. False, doing nothing, until `tidy` has taken every change.
  bool scrub(const Logged& logged);

 private:
  Bytes find(const replica::StoredReplica& logged, const Key& key);
  void for_each(const replica::StoredReplica& logged, const auto& visit) const;
  std::optional<RegionId> void_region(const Logged& logged) const;

  Database database_;
  Statement find_;
  std::set<RegionId> stocked_;  // Those that may have rows.
};

}  // namespace harborline::node
