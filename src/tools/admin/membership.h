// Changes to a cluster's nodes. Each edits a draft, and throws Error if it is unsafe or makes no
// sense.
#pragma once

#include "admin/publication.h"

namespace harborline::admin {

inline constexpr const char* kNodeDrained = "node_drained";

// Throws Error if the cluster has never had three nodes.
void require_room_to_grow(const cluster::Cluster& cluster);
// An empty address puts the node on this machine, beside the others.
void add_node(Publication& next, const std::string& name, const std::string& address,
              const std::string& zone);
// Each of `zoned` has a listed node's name, and its new zone.
void set_zones(Publication& next, std::span<const cluster::Node> zoned);
void drain_node(Publication& next, const std::string& name);
void restore_node(Publication& next, const std::string& name);
void revoke_node(Publication& next, const std::string& name, Risk risk);
// Revokes the node, and gives its name and regions to one with a new key and no data. An empty address or
// zone keeps the old one.
void replace_node(Publication& next, const std::string& name, const std::string& address,
                  const std::string& zone, Risk risk);
// Whether the node works as one of just three members. If it were revoked in its seat, the restart of another
// would leave no quorum.
bool needs_unseating(const Survey& survey, const std::string& name);
// Drains it, in a publication of its own, and waits until it has no seat.
void unseat(const cluster::Directory& directory, const std::string& name);
// Revokes them all, and lists these with new keys. An old node's heir is the one at its address, or else the
// one of its name, or else each in turn. Returns their folders, which wait aside until the draft is stored.
std::vector<cluster::NodeFolder> replace_every_node(Publication& next,
                                                    const std::vector<cluster::Node>& nodes);

}  // namespace harborline::admin
