#pragma once

#include "backup/backup_file.h"
#include "cluster/cluster.h"

namespace harborline::backup {

// Keeps a copy of the file if it is a backup that has flags, decisions, acts or bindings which this one has
// lost.
void keep_if_last_copy(const std::filesystem::path& file, const Backup& backup,
                       const cluster::Cluster& cluster);

}  // namespace harborline::backup
