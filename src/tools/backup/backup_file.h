// A cluster's whole record, in one file. It holds no key.
#pragma once

#include <filesystem>

#include "base/ids.h"
#include "base/state.h"
#include "base/time.h"
#include "record/rows.h"

namespace harborline::backup {

using Entries = std::vector<std::pair<Key, Bytes>>;

// Dossiers and entries are as their nodes stored them.
struct Backup {
  WallTime began;  // It has all that was committed by then.
  Epoch highest_epoch{};
  Bytes cluster_file;
  std::vector<std::pair<VehicleId, Bytes>> dossiers;  // In rising order.
  std::vector<Entries> archives;                      // Each region's flags, evidence, decisions and vouches.
  // The files of the directory that it was taken from, or empty.
  std::string registry;
  std::string ledger;
  std::uint64_t ledger_entries = 0;
  // They follow the fields. A cluster that can still go back to 0.7.0 gives none, so that release reads it.
  std::optional<record::Rows> rows{};

  void fields(auto& io) {
    io(began, highest_epoch, cluster_file, dossiers, archives, registry, ledger, ledger_entries);
  }
};

struct Contents {
  std::size_t dossiers = 0;
  std::size_t flagged = 0;  // Vehicles that have an open flag.
  std::size_t flags = 0;
  std::size_t events = 0;
};

// Reads every record. Throws Error if one can't be read, or a vehicle is there twice.
Contents contents_of(const Backup& backup);

// Replaces the file once the new one is synced, and has been read back whole. Throws Error.
void write_backup(const std::filesystem::path& path, const Backup& backup);
// Throws Error, naming the file, unless every byte is as it was written.
Backup read_backup(const std::filesystem::path& path);

}  // namespace harborline::backup
