// A node's predecessors are the earlier nodes that left their place to its name. One succession names only so
// many, so it may need several.
//
// A restore can't know every earlier node, nor which address leads to which new one. So a node also has wide
// successions, which name every id from before the last restore. A vehicle that heeds one takes this node's
// key for its other seeds too, so they are for vehicles that the others have not helped.
#pragma once

#include "cluster/cluster.h"
#include "wire/succession.h"

namespace harborline::cluster {

// Any `turn` picks one of them, and 0 that of the latest predecessors. Nothing if it has none, or is revoked.
std::optional<wire::Succession> succession_of(const Cluster& cluster, const Node& node,
                                              std::uint64_t turn = 0);
std::vector<wire::Succession> wide_successions_of(const Cluster& cluster, const Node& node);
// For a link, whose caller most likely looks for the last node that had this address.
std::optional<wire::Succession> succession_for_link(const Cluster& cluster, const Node& node);

// Of both kinds.
void sign_successions(const Cluster& cluster, Node& node, const wire::SigningKey& authority);

}  // namespace harborline::cluster
