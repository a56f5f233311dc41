// Counts that add up across shards and runs.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <numeric>
#include <optional>
#include <vector>

#include "base/time.h"

namespace harborline::check {

inline constexpr double kNever = std::numeric_limits<double>::infinity();

// A 95% confidence interval.
struct Interval {
  double low = 0;
  double high = 0;
};

struct Share {
  std::uint64_t hits = 0;
  std::uint64_t total = 0;

  void add(bool hit) {
    hits += hit ? 1 : 0;
    ++total;
  }
  void merge(const Share& other) {
    hits += other.hits;
    total += other.total;
  }
  double value() const { return total == 0 ? 0 : static_cast<double>(hits) / static_cast<double>(total); }
  Interval interval() const;  // Wilson's, which takes the trials to be independent.

  void fields(auto& io) { io(hits, total); }
};

struct Errors {
  std::uint64_t count = 0;
  double sum_of_squares = 0;

  void add(double squared_error) {
    ++count;
    sum_of_squares += squared_error;
  }
  void merge(const Errors& other) {
    count += other.count;
    sum_of_squares += other.sum_of_squares;
  }
  double root_mean_square() const {
    return count == 0 ? 0 : std::sqrt(sum_of_squares / static_cast<double>(count));
  }

  void fields(auto& io) { io(count, sum_of_squares); }
};

// Latencies in buckets of equal ratio, with a count of those that were infinite.
template <int BucketsPerOctave>
class Latencies {
 public:
  void add(std::optional<Duration> latency) {
    if (!latency) {
      ++never_;
      return;
    }
    const double ratio = std::max(1.0, seconds(*latency) / kFloorS);
    const auto bucket = static_cast<std::size_t>(std::ceil(std::log2(ratio) * BucketsPerOctave));
    if (counts_.size() <= bucket) counts_.resize(bucket + 1);
    ++counts_[bucket];
    slowest_ = std::max(slowest_, *latency);
  }
  void merge(const Latencies& other) {
    counts_.resize(std::max(counts_.size(), other.counts_.size()));
    for (std::size_t bucket = 0; bucket < other.counts_.size(); ++bucket)
      counts_[bucket] += other.counts_[bucket];
    never_ += other.never_;
    slowest_ = std::max(slowest_, other.slowest_);
  }

  std::uint64_t never() const { return never_; }
  std::uint64_t count() const { return std::accumulate(counts_.begin(), counts_.end(), never_); }
  // Rounded up to its bucket's edge, so it never flatters.
  double quantile_ms(double share) const {
    const double rank = std::ceil(share * static_cast<double>(count()));
    double below = 0;
    for (std::size_t bucket = 0; bucket < counts_.size(); ++bucket) {
      below += counts_[bucket];
      const double edge_s = kFloorS * std::exp2(static_cast<double>(bucket) / BucketsPerOctave);
      if (below >= rank) return 1000 * std::min(edge_s, seconds(slowest_));
    }
    return kNever;
  }

  void fields(auto& io) { io(counts_, never_, slowest_); }

 private:
  static constexpr double kFloorS = 0.001;

  std::vector<std::uint32_t> counts_;
  std::uint64_t never_ = 0;
  Duration slowest_{};
};

// The values must be sorted, and may be infinite.
double quantile(const std::vector<double>& sorted, double share);
// By order statistics, so it assumes no distribution.
Interval median_interval(const std::vector<double>& sorted);

}  // namespace harborline::check
