#pragma once

#include <bit>

#include "sight/view.h"

namespace harborline::sight {

// A float, held as an integer that sorts as it does, since integers compare in a third of the time.
class Sortable {
 public:
  constexpr Sortable(float value = 0) {  // NOLINT(google-explicit-constructor)
    const auto bits = std::bit_cast<std::uint32_t>(value + 0.0F);
    rank_ = bits ^ (-(bits >> 31) | kSign);
  }
  constexpr float value() const { return std::bit_cast<float>(rank_ ^ (((rank_ >> 31) - 1) | kSign)); }
  constexpr std::uint32_t rank() const { return rank_; }
  bool operator==(const Sortable&) const = default;

 private:
  static constexpr std::uint32_t kSign = 1U << 31;
  std::uint32_t rank_;
};

// A complete binary tree, so that a walk has no branches. The children of node n are 2n + 1 and 2n + 2.
struct Tree {
  static constexpr int kDepth = 5;
  static constexpr std::size_t kSplits = (1 << kDepth) - 1;

  std::array<std::uint8_t, kSplits> features{};
  std::array<Sortable, kSplits>
      thresholds{};  // A view goes to the second child if its feature is at least this.
  std::array<float, kSplits + 1> leaves{};

  bool operator==(const Tree&) const = default;
};

// Boosted trees. Their sum is ln(P(sees) / P(blind)) for an honest sensor, where blind means that it lists
// the object neither now nor in the next second.
using Forest = std::vector<Tree>;

float odds_of_seeing_nats(const Forest& forest, const View& view);

}  // namespace harborline::sight
