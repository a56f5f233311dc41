#include "cluster/placement.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "base/contains.h"
#include "base/error.h"

namespace harborline::cluster {
namespace {

// A fixed shuffle of the nodes for each region, by SplitMix64's finaliser.
std::uint64_t lot(std::size_t region, NodeId node) {
  std::uint64_t mixed = (region << 16 | raw(node)) + 0x9E3779B97F4A7C15;
  mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9;
  mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB;
  return mixed ^ mixed >> 31;
}

class Placer {
 public:
  Placer(const Placement& previous, std::size_t region_count, const std::vector<NodeId>& nodes)
      : nodes_(nodes),
        replicas_(std::min(kActivePerRegion, nodes.size())),
        members_before_(region_count),
        placement_(region_count),
        load_(raw(std::ranges::max(nodes)) + 1) {
    for (std::size_t region = 0; region < std::min(region_count, previous.size()); ++region) {
      members_before_[region] = previous[region];
      members_before_[region].resize(std::min(kActivePerRegion, previous[region].size()));
    }
  }

  Placement run() && {
    choose_leaders();
    keep_followers();
    fill_followers();
    while (even_out_once()) {
    }
    add_spares();
    return std::move(placement_);
  }

 private:
  // Every node leads an equal share, and as many as the remainder lead one more.
  void choose_leaders() {
    const std::size_t share = placement_.size() / nodes_.size();
    std::size_t remainder = placement_.size() % nodes_.size();
    const auto offer = [&](std::size_t region, NodeId node) {
      if (!placement_[region].empty() || !contains(nodes_, node)) return;
      if (load(node) > share || (load(node) == share && remainder == 0)) return;
      if (load(node) == share) --remainder;
      seat(region, node);
    };
    for (std::size_t region = 0; region < placement_.size(); ++region) {
      if (!members_before_[region].empty()) offer(region, members_before_[region].front());
    }
    for (std::size_t region = 0; region < placement_.size(); ++region) {
      for (const NodeId node : members_before_[region]) offer(region, node);
      for (const NodeId node : nodes_) offer(region, node);
    }
  }

  void keep_followers() {
    for (std::size_t region = 0; region < placement_.size(); ++region) {
      for (const NodeId node : members_before_[region]) {
        if (placement_[region].size() < replicas_ && contains(nodes_, node) && !has(region, node))
          seat(region, node);
      }
    }
  }

  void fill_followers() {
    for (std::size_t region = 0; region < placement_.size(); ++region) {
      while (placement_[region].size() < replicas_) {
        const auto rank = [&](NodeId node) {
          return std::tuple{has(region, node), times_paired(region, placement_[region].size(), node),
                            load(node), lot(region, node)};
        };
        seat(region, std::ranges::min(nodes_, {}, rank));
      }
    }
  }

  // Moves one follower to a least loaded node from the most loaded that has one to give.
  bool even_out_once() {
    const NodeId taker = std::ranges::min(nodes_, {}, [&](NodeId node) { return load(node); });
    std::vector<std::pair<std::size_t, std::size_t>> movable;
    for (std::size_t region = 0; region < placement_.size(); ++region) {
      for (std::size_t place = 1; place < replicas_ && !has(region, taker); ++place) {
        if (load(placement_[region][place]) > load(taker) + 1) movable.emplace_back(region, place);
      }
    }
    if (movable.empty()) return false;
    const auto [region, place] = std::ranges::min(movable, {}, [&](const auto& at) {
      const auto givers_load = static_cast<std::ptrdiff_t>(load(placement_[at.first][at.second]));
      return std::tuple{-givers_load, times_paired(at.first, at.second, taker), lot(at.first, taker)};
    });
    count(region, place, -1);
    placement_[region][place] = taker;
    count(region, place, +1);
    return true;
  }

  void add_spares() {
    for (std::size_t region = 0; region < placement_.size(); ++region) {
      while (placement_[region].size() < std::min(kActivePerRegion + kSparesPerRegion, nodes_.size())) {
        placement_[region].push_back(std::ranges::min(nodes_, {}, [&](NodeId node) {
          return std::tuple{has(region, node), lot(region, node)};
        }));
      }
    }
  }

  void seat(std::size_t region, NodeId node) {
    placement_[region].push_back(node);
    count(region, placement_[region].size() - 1, +1);
  }
  void count(std::size_t region, std::size_t place, int change) {
    const NodeId node = placement_[region][place];
    load_[raw(node)] += change;
    pairings_[{placement_[region].front(), place, node}] += change;
  }
  int times_paired(std::size_t region, std::size_t place, NodeId node) const {
    const auto found = pairings_.find({placement_[region].front(), place, node});
    return found == pairings_.end() ? 0 : found->second;
  }
  bool has(std::size_t region, NodeId node) const { return contains(placement_[region], node); }
  std::size_t load(NodeId node) const { return load_[raw(node)]; }

  const std::vector<NodeId>& nodes_;
  std::size_t replicas_;
  Placement members_before_;
  Placement placement_;
  std::vector<std::size_t> load_;  // Replicas, by node id.
  // How many of a leader's regions have a node in a given place.
  std::map<std::tuple<NodeId, std::size_t, NodeId>, int> pairings_;
};

}  // namespace

Placement place(const Placement& previous, std::size_t region_count, const std::vector<NodeId>& nodes) {
  if (nodes.empty()) throw Error("a cluster needs at least one active node");
  return Placer(previous, region_count, nodes).run();
}

}  // namespace harborline::cluster
