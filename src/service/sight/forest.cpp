#include "sight/forest.h"

#include <algorithm>
#include <numeric>

namespace harborline::sight {
namespace {

using Ranks = std::array<std::uint32_t, kMaxFeatures>;

// Several walks at once, since each step of one waits for the last.
template <std::size_t count>
void add_leaves(const Tree* trees, const Ranks& ranks, float& nats) {
  std::array<std::size_t, count> nodes{};
#pragma GCC unroll 5
  for (int level = 0; level < Tree::kDepth; ++level) {
#pragma GCC unroll 8
    for (std::size_t tree = 0; tree < count; ++tree) {
      std::size_t& node = nodes[tree];
      node = 2 * node + 2 - (ranks[trees[tree].features[node]] < trees[tree].thresholds[node].rank() ? 1 : 0);
    }
  }
  for (std::size_t tree = 0; tree < count; ++tree) nats += trees[tree].leaves[nodes[tree] - Tree::kSplits];
}

}  // namespace

float odds_nats(const Forest& forest, std::span<const float> features) {
  constexpr std::size_t kAtOnce = 8;
  Ranks ranks;
  std::ranges::transform(features, ranks.begin(), [](Sortable value) { return value.rank(); });
  float nats = 0;
  std::size_t next = 0;
  for (; next + kAtOnce <= forest.size(); next += kAtOnce) add_leaves<kAtOnce>(&forest[next], ranks, nats);
  for (; next < forest.size(); ++next) add_leaves<1>(&forest[next], ranks, nats);
  return nats;
}

Shares shares_of(const Forest& forest, std::span<const float> features) {
  Shares shares{};
  for (const Tree& tree : forest) {
    std::span<const float> leaves = tree.leaves;
    const auto mean = [&] {
      return std::reduce(leaves.begin(), leaves.end()) / static_cast<float>(leaves.size());
    };
    for (std::size_t node = 0; node < Tree::kSplits;) {
      const std::size_t feature = tree.features[node];
      const auto way = static_cast<std::size_t>(features[feature] >= tree.thresholds[node].value());
      shares[feature] -= mean();
      leaves = leaves.subspan(way * leaves.size() / 2, leaves.size() / 2);
      shares[feature] += mean();
      node = 2 * node + 1 + way;
    }
  }
  return shares;
}

}  // namespace harborline::sight
