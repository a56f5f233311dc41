#pragma once

#include "cluster/cluster.h"
#include "wire/succession.h"

namespace harborline::cluster {

// A node's predecessors are the latest earlier nodes of its name. Nothing if it has none, or is revoked.
std::optional<wire::Succession> succession_of(const Cluster& cluster, const Node& node);

}  // namespace harborline::cluster
