// The nodes that a vouch gave up may return, and be a quorum of the region's old members. So the cluster file
// records the epoch in which the region went on, and no copy of an earlier one may lead.
#pragma once

#include "cluster/cluster.h"

namespace harborline::cluster {

// The kind of such an act. Its subject is the region, and its detail the epoch.
inline constexpr const char* kRegionFenced = "region_fenced";

// By the regions' names.
std::map<std::string, Epoch> fences_in(const Cluster& cluster);
// Of the file that last fenced a region in which the node should have a seat. 0 if none has.
std::uint64_t version_of_last_fence(const Cluster& cluster, NodeId node);

}  // namespace harborline::cluster
