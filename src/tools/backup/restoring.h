// A restore replaces every node at once, and gives the new ones the backup as their first data.
#pragma once

#include "admin/publication.h"
#include "backup/backup_file.h"

namespace harborline::backup {

// Gives a directory that has authority.key whatever else it lacks, and the revocations of the backup and of
// these other cluster files. Throws Error.
void furnish(const cluster::Directory& directory, const Backup& backup, const Paths& cluster_files);

// Drafts the next incarnation, on `nodes` or else on the same machines, and writes their folders. The file
// `mark` stays with the backup, and tells a directory that has missed this restore of it. Throws Error.
void restore(admin::Publication& next, const Backup& backup, std::vector<cluster::Node> nodes,
             const std::filesystem::path& note_file);

// Says which records a restore loses.
std::string loss_since(const Backup& backup, WallTime now);

}  // namespace harborline::backup
