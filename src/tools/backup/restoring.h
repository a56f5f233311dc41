// A restore replaces every node at once, and gives the new ones the backup as their first data.
#pragma once

#include "admin/publication.h"
#include "backup/backup_file.h"
#include "backup/lineage.h"

namespace harborline::backup {

// Gives a directory that has authority.key what it needs to ask the nodes, and the revocations of the backup
// and of these other cluster files. Throws Error.
void furnish(const cluster::Directory& directory, const Backup& backup, const Paths& cluster_files);

// Has the draft start from the latest that those files and `note_file` know. That one stays with the backup,
// and tells a directory that has missed a restore of it. The directory gains the backup's enrolments and
// pseudonyms. Throws Error.
Lineage catch_up(admin::Publication& next, const Backup& backup, const Paths& cluster_files,
                 const std::filesystem::path& note_file);

// Then drafts the next incarnation, on `nodes` and without the `erased` vehicles, and writes the nodes'
// folders. Throws Error.
void restore(admin::Publication& next, const Backup& backup, const std::vector<cluster::Node>& nodes,
             const std::vector<std::string>& erased, const std::filesystem::path& note_file);

// Says which records a restore loses.
std::string loss_since(const Backup& backup, WallTime now);

}  // namespace harborline::backup
