#pragma once

#include "city/city.h"
#include "node/database.h"
#include "node/file_anchor.h"
#include "node/record_log.h"
#include "node/shelf.h"
#include "wire/keys.h"

namespace harborline::node {

class LaterFormat : public Error {
 public:
  using Error::Error;
};

std::vector<std::filesystem::path> files_named(const std::filesystem::path& folder, std::string_view prefix);
// The name for a new folder inside this one.
std::filesystem::path dated(const std::filesystem::path& folder, std::string_view kind);

// A node's replicas: a log of their state, and a shelf for their parked dossiers. The label, which says whose
// they are and in what format, is in SQLite, where every release looks for it.
class Store {
 public:
  // Opens the store in `folder`, or makes an empty one, and reads it whole. Throws Corruption if it is
  // damaged or another node's, LaterFormat if a later version wrote it, and Error if the disk fails. An
  // earlier release's is migrated, with the cluster's `map`.
  Store(const std::filesystem::path& folder, const wire::PublicKey& owner, const City* map = nullptr);

  // Replaces the log and the shelf in the folder.
  static void begin_with(const std::filesystem::path& folder, std::span<const replica::DiskWrite> writes);

  // What it held when it was opened, with a stub for each parked dossier.
  std::vector<replica::StoredReplica> take_replicas() { return std::move(loaded_); }
  // All or none, as a rule with one sync. After it throws, the store must be opened afresh. Copies
  // that the writes supersede go first to a store of their own, in a new folder inside this one. It also
  // throws if one of the store's files is no longer in the folder.
  void commit(std::span<const replica::DiskWrite> writes);
  // Throws Error in that case, and writes nothing.
  void require_files() const;
  Changes read(const replica::DiskRead& read) { return shelf_.read(read, log_.replicas()); }
  // Work that no commit waits for. Each call of `tidy` does a few milliseconds of it.
  bool needs_tidying() const { return is_scrubbing() || shelf_.needs_tidying(log_.replicas()); }
  void tidy();
  // Adds to that work: writing over all that the commits so far have replaced or erased.
  void begin_scrub() { scrubs_shelf_ = true; }
  bool is_scrubbing() const { return scrubs_shelf_ || log_scrub_; }
  // Writes in this format from now on, unless it does in a later one already.
  void use_format(Format format);

  // Moves a closed store's files into a new folder inside `folder`, and returns that.
  static std::filesystem::path set_aside(const std::filesystem::path& folder);

 private:
  void keep_superseded(std::span<const replica::DiskWrite> writes);

  std::filesystem::path folder_;
  wire::PublicKey owner_;
  Database label_;  // It locks the store while it is open.
  RecordLog log_;
  Shelf shelf_;
  std::vector<FileAnchor> anchors_;
  std::vector<replica::StoredReplica> loaded_;
  bool scrubs_shelf_ = false;
  std::optional<RecordLog::Scrub> log_scrub_;
};

}  // namespace harborline::node
