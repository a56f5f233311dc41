// How a region's nodes are spread over what may fail together. Placement, the choice of active followers,
// rebuilding and `status` all go by `company`.
#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <span>
#include <vector>

#include "base/ids.h"

namespace harborline {

// A cluster's nodes, as far as spreading needs them.
struct Layout {
  std::vector<NodeId> active;        // They may hold replicas. In rising order.
  std::vector<std::uint16_t> zones;  // By node id, numbered from 1. Zero if the node has none.

  std::uint16_t zone_of(NodeId node) const { return raw(node) < zones.size() ? zones[raw(node)] : 0; }
  bool fail_together(NodeId one, NodeId other) const {
    return zone_of(one) != 0 && zone_of(one) == zone_of(other);
  }
};

// How many of the members, other than itself, may fail together with the node.
template <class Projection = std::identity>
std::size_t company(NodeId node, const auto& members, const auto& layout, Projection id_of = {}) {
  return std::ranges::count_if(members, [&](const auto& member) {
    const NodeId other = std::invoke(id_of, member);
    return other != node && layout.fail_together(node, other);
  });
}

// Reorders the followers, which come best first, so that the leader and any number of the first are as well
// spread as so many can be. An order that is so already stays as it is.
template <class Follower, class Projection = std::identity>
void spread(NodeId leader, std::span<Follower> followers, const Layout& layout, Projection id_of = {}) {
  for (auto next = followers.begin(); next != followers.end(); ++next) {
    const auto best = std::ranges::min_element(next, followers.end(), {}, [&](const Follower& follower) {
      const NodeId node = std::invoke(id_of, follower);
      return company(node, std::span(followers.begin(), next), layout, id_of) +
             (layout.fail_together(node, leader) ? 1 : 0);
    });
    std::rotate(next, best, best + 1);
  }
}

// The zones without which the working members would be no majority of `members`.
inline std::set<std::uint16_t> zones_needed(std::span<const NodeId> working, std::size_t members,
                                            const Layout& layout) {
  std::set<std::uint16_t> zones;
  for (const NodeId node : working) {
    const std::size_t left = working.size() - 1 - company(node, working, layout);
    if (layout.zone_of(node) != 0 && 2 * left <= members) zones.insert(layout.zone_of(node));
  }
  return zones;
}

// A fixed shuffle of the nodes for each region, by SplitMix64's finaliser.
constexpr std::uint64_t lot(std::size_t region, NodeId node) {
  std::uint64_t mixed = (region << 16 | raw(node)) + 0x9E3779B97F4A7C15;
  mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9;
  mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB;
  return mixed ^ mixed >> 31;
}

}  // namespace harborline
