#pragma once

#include "backup/backup_file.h"
#include "host/operator_messages.h"

namespace harborline::backup {

// A cluster's records, which keep changing. Calls come from many threads, and may throw Error.
class Source {
 public:
  virtual ~Source() = default;

  // Each id's entries are as a quorum had committed them at one moment of the call. The ids rise.
  virtual Entries entries(host::AskRecords question) = 0;
  // The same of one dossier, wherever it is. Empty if there is none.
  virtual Bytes dossier(VehicleId vehicle) = 0;
};

// Fills in the dossiers and the archives.
void gather(Source& source, std::size_t region_count, Backup& backup);

}  // namespace harborline::backup
