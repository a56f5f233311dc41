// A restore that is repeated must outrank the last one, and may yet know more of the old cluster than that
// did.
#pragma once

#include "admin/publication.h"

namespace harborline::backup {

struct Lineage {
  std::vector<cluster::Node> nodes;  // The cluster's, as they last were.
  // The cluster has been restored without the later acts of a given file, and changed since. Only the
  // revocations among them count.
  bool lacks_settings = false;
  // Those that vehicles may know. An earlier restore's may never have run, so the ones before them count too.
  std::vector<cluster::Node> known_nodes;
};

// Makes the draft follow the files that the restore was `given`, the backup's first, and `noted`, which an
// earlier restore left beside the backup.
Lineage settle_lineage(admin::Publication& next, std::span<const cluster::ClusterFile> given,
                       const std::optional<cluster::ClusterFile>& noted);

}  // namespace harborline::backup
