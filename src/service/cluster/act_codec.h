// Acts, and packs of them, as a cluster file has them.
#pragma once

#include "cluster/cluster.h"
#include "cluster/cluster.pb.h"

namespace harborline::cluster {

// Whatever a later program put in the entry stays.
void write_act(const Act& act, pb::Act& entry);
Act act_in(const pb::Act& entry);

Bytes packed(const pb::Cluster& acts);
// Throws Error.
pb::Cluster unpacked(ByteView pack);

}  // namespace harborline::cluster
