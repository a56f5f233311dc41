#pragma once

#include <vector>

#include "base/geometry.h"
#include "base/spread.h"

namespace harborline::cluster {

// A region's leader and its active followers, which do nearly all of its work.
inline constexpr std::size_t kActivePerRegion = 3;
// Those and its standbys.
inline constexpr std::size_t kMembersPerRegion = 5;
// The standbys, and a node to replace a dead member.
inline constexpr std::size_t kSparesPerRegion = 3;

// For each region, its nodes, best first: the leader, the followers, and then the spares.
using Placement = std::vector<std::vector<NodeId>>;

// Spreads each region's nodes over the zones, and then evens out leaderships and replicas, keeping as much of
// `previous` as that allows. Regions with near ids share a leader, so that their reports cross no link. One
// leader's regions have different followers, so that its load spreads when it dies. If no node has a zone,
// the regions' `centres` tell which nodes are near each other.
Placement place(const Placement& previous, std::size_t region_count, const Layout& layout,
                std::span<const Vec2> centres = {});

}  // namespace harborline::cluster
