#pragma once

#include "cluster/cluster.pb.h"

namespace harborline::cluster {

// Gives `next` the fields of `earlier` that a later program wrote and this one does not know. Those of an
// entry last as long as the entry does, and those of the map until there is a new map.
void keep_unknown_fields(pb::Cluster earlier, pb::Cluster& next);

}  // namespace harborline::cluster
