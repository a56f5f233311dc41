#pragma once

#include "sight/view.h"

namespace harborline::sight {

// A complete binary tree, so that a walk has no branches. The children of node n are 2n + 1 and 2n + 2.
struct Tree {
  static constexpr int kDepth = 5;
  static constexpr std::size_t kSplits = (1 << kDepth) - 1;

  std::array<std::uint8_t, kSplits> features{};
  std::array<float, kSplits>
      thresholds{};  // A view goes to the second child if its feature is at least this.
  std::array<float, kSplits + 1> leaves{};

  bool operator==(const Tree&) const = default;
};

// Boosted trees. Their sum is ln(P(sees) / P(blind)) for an honest sensor, where blind means that it lists
// the object neither now nor in the next second.
using Forest = std::vector<Tree>;

inline float odds_of_seeing_nats(const Forest& forest, const View& view) {
  // Several walks at once, since each step of one waits for the last.
  constexpr std::size_t kAtOnce = 8;
  const auto step = [&](const Tree& tree, std::size_t node) {
    return 2 * node + 1 + (view[tree.features[node]] >= tree.thresholds[node] ? 1 : 0);
  };
  float nats = 0;
  for (std::size_t first = 0; first < forest.size(); first += kAtOnce) {
    const Tree* trees = &forest[first];
    const std::size_t count = std::min(kAtOnce, forest.size() - first);
    std::array<std::size_t, kAtOnce> nodes{};
    for (int level = 0; level < Tree::kDepth; ++level) {
      for (std::size_t tree = 0; tree < kAtOnce; ++tree)
        nodes[tree] = step(trees[tree < count ? tree : 0], nodes[tree]);
    }
    for (std::size_t tree = 0; tree < count; ++tree) nats += trees[tree].leaves[nodes[tree] - Tree::kSplits];
  }
  return nats;
}

}  // namespace harborline::sight
