#pragma once

#include "backup/backup_file.h"

namespace harborline::backup {

// The backup's own rows, merged with what its dossiers and its regions' records show. So it is whole for one
// from before there were rows, even if a dossier had lost a flag.
record::Rows rows_in(const Backup& backup);

}  // namespace harborline::backup
