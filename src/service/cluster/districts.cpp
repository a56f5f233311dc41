#include "cluster/districts.h"

#include <map>

namespace harborline::cluster {
namespace {

// An outage is taken to cover a tenth of the city, so with this many leaders or fewer it takes one.
constexpr std::size_t kDistricts = 10;
// A node is near one in this many of the others. Two nodes at the far ends of a district must still count as
// near, and five that are near none of each other must still exist.
constexpr std::size_t kNearOneIn = 4;

}  // namespace

Districts::Districts(const Placement& placement, std::span<const Vec2> centres) {
  std::map<NodeId, std::vector<Vec2>> led;
  for (std::size_t region = 0; region < centres.size(); ++region)
    led[placement[region].front()].push_back(centres[region]);
  if (led.size() <= kDistricts) return;
  sites_.resize(raw(led.rbegin()->first) + 1);
  for (const auto& [node, places] : led) sites_[raw(node)] = {places[places.size() / 2]};
  for (std::optional<Site>& site : sites_) {
    if (!site) continue;
    std::vector<float> distances_m;
    for (const std::optional<Site>& other : sites_) {
      if (other) distances_m.push_back(norm(site->place - other->place));
    }
    const auto last_near = distances_m.begin() + static_cast<std::ptrdiff_t>(led.size() / kNearOneIn);
    std::ranges::nth_element(distances_m, last_near);
    site->reach_m = *last_near;
  }
}

bool Districts::are_near(NodeId one, NodeId other) const {
  if (raw(std::max(one, other)) >= sites_.size()) return false;
  const std::optional<Site>& first = sites_[raw(one)];
  const std::optional<Site>& second = sites_[raw(other)];
  return first && second && norm(first->place - second->place) <= std::max(first->reach_m, second->reach_m);
}

}  // namespace harborline::cluster
