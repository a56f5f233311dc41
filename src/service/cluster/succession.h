// A node's predecessors are the earlier nodes that left their place to its name. One succession names only so
// many, so it may need several.
#pragma once

#include "cluster/cluster.h"
#include "wire/succession.h"

namespace harborline::cluster {

// Any `turn` picks one of them, and 0 that of the latest predecessors. Nothing if it has none, or is revoked.
std::optional<wire::Succession> succession_of(const Cluster& cluster, const Node& node,
                                              std::uint64_t turn = 0);

std::vector<wire::Signature> sign_successions(const Cluster& cluster, const Node& node,
                                              const wire::SigningKey& authority);

}  // namespace harborline::cluster
