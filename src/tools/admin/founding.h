#pragma once

#include "base/state.h"
#include "cluster/directory.h"

namespace harborline::admin {

// A cluster's one first start: makes its keys, its cluster file, and each node's founding data. Throws Error
// if the directory has any part of a cluster in it. It resolves no host name, so it works away from the
// nodes.
cluster::Cluster found_cluster(const cluster::Directory& directory, City city,
                               const judge::SensorModel& sensor_model,
                               const std::vector<cluster::Node>& nodes);

// What the regions begin with. Their first leaders have a later epoch.
struct FirstRecords {
  Epoch epoch{};
  std::vector<Changes> by_region;  // Or empty.
};

// The data with which the node of that folder's name founds its regions.
void write_genesis(const cluster::NodeFolder& folder, const cluster::Cluster& cluster,
                   const FirstRecords& records = {});

// Gives the node the next id and a new key, which it writes to `folder`, and lists it.
void enlist(const cluster::NodeFolder& folder, cluster::Node node, cluster::Cluster& cluster);

// Throws Error if the file would be too large.
Bytes sign_within_limit(const cluster::Cluster& cluster, const wire::SigningKey& authority,
                        std::size_t max_bytes = cluster::kMaxClusterFileBytes);

// What a cluster of fewer than three nodes does not protect. Empty for a bigger one.
std::string_view lack_of_protection(const cluster::Cluster& cluster);

}  // namespace harborline::admin
