#pragma once

#include <array>
#include <bit>
#include <span>
#include <string_view>
#include <vector>

namespace harborline::sight {

inline constexpr std::size_t kMaxFeatures = 112;

struct FeatureTraits {
  std::string_view name;  // As a file of trees has it.
  int slope;              // 1 if more of it can only raise the trees' sum, -1 if only lower it.
};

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
      thresholds{};  // A sample goes to the second child if its feature is at least this.
  std::array<float, kSplits + 1> leaves{};

  bool operator==(const Tree&) const = default;
};

// Boosted trees, whose sum is a log odds.
using Forest = std::vector<Tree>;

float odds_nats(const Forest& forest, std::span<const float> features);

// What each feature adds to that sum, taking either way of every split to be as likely.
using Shares = std::array<float, kMaxFeatures>;
Shares shares_of(const Forest& forest, std::span<const float> features);

}  // namespace harborline::sight
