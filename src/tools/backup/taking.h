#pragma once

#include "backup/backup_file.h"
#include "cluster/directory.h"

namespace harborline::backup {

// From a running cluster, which it holds up in nothing. Throws Error if a region gives nothing for as long as
// `patience`, since a backup is whole or is not made.
Backup take_backup(const cluster::Directory& directory, Duration patience);

}  // namespace harborline::backup
