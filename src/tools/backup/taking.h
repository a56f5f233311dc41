#pragma once

#include "admin/survey.h"
#include "backup/backup_file.h"
#include "cluster/directory.h"

namespace harborline::backup {

// From a running cluster, which it holds up in nothing. Throws Error if a region gives nothing for as long as
// `patience`, since a backup is whole or is not made.
Backup take_backup(const cluster::Directory& directory, Duration patience);

// Makes a row of every dossier and record, parked ones too, and has the survey's nodes store them all. Throws
// Error.
void give_every_node_rows(const cluster::Directory& directory, const admin::Survey& survey,
                          Duration patience);

}  // namespace harborline::backup
