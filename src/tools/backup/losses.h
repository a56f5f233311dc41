// A node finds that a dossier has lost records only some time after it starts, and shows it only while the
// vehicle drives. A backup has every dossier and every archive, so it can tell for itself.
#pragma once

#include "backup/backup_file.h"
#include "cluster/cluster.h"

namespace harborline::backup {

struct Losses {
  std::vector<VehicleId> vehicles;  // Whose dossiers have lost records.
  // Of those, the ones that lack a flag or a decision which is on record, or whose home nobody has vouched
  // for.
  std::vector<VehicleId> unmended;
};
Losses losses_in(const Backup& backup);

// Keeps a copy of the file if it is a backup that has flags, decisions, acts or bindings which this one has
// lost.
void keep_if_last_copy(const std::filesystem::path& file, const Backup& backup,
                       const cluster::Cluster& cluster);

}  // namespace harborline::backup
