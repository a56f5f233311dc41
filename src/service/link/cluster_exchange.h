// How cluster files spread. Each end of a link announces its version when the link opens and whenever the
// version rises, and the end with the older file asks for the newer.
#pragma once

#include "cluster/cluster_file.h"
#include "link/connection.h"

namespace harborline::link {

void announce_cluster(const cluster::ClusterFile& own, Connection& connection);

// Handles any message but a payload. Returns the file that it carried, if any, which is not yet verified.
std::optional<Bytes> exchange_cluster(const cluster::ClusterFile& own, Connection& connection,
                                      const Message& message);

}  // namespace harborline::link
