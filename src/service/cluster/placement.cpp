#include "cluster/placement.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/contains.h"
#include "base/error.h"
#include "cluster/districts.h"

namespace harborline::cluster {
namespace {

class Placer {
 public:
  Placer(const Placement& previous, std::size_t region_count, const Layout& layout)
      : layout_(layout),
        nodes_(layout.active),
        replicas_(std::min(kActivePerRegion, nodes_.size())),
        members_before_(region_count),
        placement_(region_count),
        load_(raw(std::ranges::max(nodes_)) + 1) {
    for (std::size_t region = 0; region < std::min(region_count, previous.size()); ++region) {
      members_before_[region] = previous[region];
      members_before_[region].resize(std::min(kActivePerRegion, previous[region].size()));
    }
  }

  Placement run(std::span<const Vec2> centres) && {
    choose_leaders();
    if (std::ranges::all_of(nodes_, [this](NodeId node) { return layout_.zone_of(node) == 0; }))
      districts_ = {placement_, centres};
    keep_followers();
    fill_followers();
    even_out();
    add_spares();
    return std::move(placement_);
  }

  bool fail_together(NodeId one, NodeId other) const {
    return layout_.fail_together(one, other) || districts_.are_near(one, other);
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
        const auto is_better = [&](NodeId other) { return fit(region, other) < fit(region, node); };
        if (placement_[region].size() < replicas_ && contains(nodes_, node) && !has(region, node) &&
            std::ranges::none_of(nodes_, is_better))
          seat(region, node);
      }
    }
  }

  void fill_followers() {
    for (std::size_t region = 0; region < placement_.size(); ++region) {
      while (placement_[region].size() < replicas_) {
        const auto rank = [&](NodeId node) {
          return std::tuple{fit(region, node), times_paired(region, placement_[region].size(), node),
                            load(node), lot(region, node)};
        };
        seat(region, std::ranges::min(nodes_, {}, rank));
      }
    }
  }

  // The nodes of a small zone stay more loaded than those of a large one.
  void even_out() {
    std::set<NodeId> takers(nodes_.begin(), nodes_.end());
    while (!takers.empty()) {
      const NodeId taker = std::ranges::min(takers, {}, [&](NodeId node) { return load(node); });
      if (!give_a_follower_to(taker)) takers.erase(taker);
    }
  }

  // From the most loaded node that has one to give.
  bool give_a_follower_to(NodeId taker) {
    std::vector<std::pair<std::size_t, std::size_t>> movable;
    for (std::size_t region = 0; region < placement_.size(); ++region) {
      for (std::size_t place = 1; place < replicas_ && !has(region, taker); ++place) {
        if (load(placement_[region][place]) > load(taker) + 1 && stays_spread(region, place, taker))
          movable.emplace_back(region, place);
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

  bool stays_spread(std::size_t region, std::size_t place, NodeId taker) const {
    const std::span<const NodeId> before = placement_[region];
    std::vector<NodeId> after = placement_[region];
    after[place] = taker;
    for (; place < after.size(); ++place) {
      if (company(after[place], std::span(after).first(place), *this) >
          company(before[place], before.first(place), *this))
        return false;
    }
    return true;
  }

  // Away from the leader if there is a choice, so that a takeover needn't wait for the last of the others.
  void add_spares() {
    for (std::size_t region = 0; region < placement_.size(); ++region) {
      while (placement_[region].size() < std::min(kActivePerRegion + kSparesPerRegion, nodes_.size())) {
        placement_[region].push_back(std::ranges::min(nodes_, {}, [&](NodeId node) {
          return std::tuple{fit(region, node), fail_together(node, placement_[region].front()),
                            lot(region, node)};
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
  // Of the node as the region's next. The least is best.
  std::pair<bool, std::size_t> fit(std::size_t region, NodeId node) const {
    return {has(region, node), company(node, placement_[region], *this)};
  }
  std::size_t load(NodeId node) const { return load_[raw(node)]; }

  const Layout& layout_;
  const std::vector<NodeId>& nodes_;
  Districts districts_;
  std::size_t replicas_;
  Placement members_before_;
  Placement placement_;
  std::vector<std::size_t> load_;  // Replicas, by node id.
  // How many of a leader's regions have a node in a given place.
  std::map<std::tuple<NodeId, std::size_t, NodeId>, int> pairings_;
};

}  // namespace

Placement place(const Placement& previous, std::size_t region_count, const Layout& layout,
                std::span<const Vec2> centres) {
  if (layout.active.empty()) throw Error("a cluster needs at least one active node");
  return Placer(previous, region_count, layout).run(centres);
}

}  // namespace harborline::cluster
