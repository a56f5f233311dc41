#pragma once

#include <array>
#include <cmath>

namespace harborline::diagnosis {

// Votes for a value from -180 to 180, which wraps round. Wrong votes scatter and right ones pile up, so the
// peak tells the value even when most are wrong.
class Votes {
 public:
  void add(float value) {
    ++bins_[bin_of(static_cast<int>(std::lround(std::remainder(value, kBins))))];
    ++total_;
  }

  float total() const { return total_; }

  // Those within `reach` of the value.
  float near(int value, int reach) const {
    float votes = 0;
    for (int step = -reach; step <= reach; ++step) votes += bins_[bin_of(value + step)];
    return votes;
  }

  struct Peak {
    float value = 0;  // The mean of its votes.
    float votes = 0;
  };
  Peak peak(int reach) const {
    int best = 0;
    for (int value = -kBins / 2; value < kBins / 2; ++value) {
      if (near(value, reach) > near(best, reach)) best = value;
    }
    const float votes = near(best, reach);
    float moment = 0;
    for (int step = -reach; step <= reach; ++step)
      moment += static_cast<float>(step) * bins_[bin_of(best + step)];
    return {static_cast<float>(best) + (votes > 0 ? moment / votes : 0), votes};
  }

 private:
  static constexpr int kBins = 360;
  static std::size_t bin_of(int value) { return static_cast<std::size_t>((value % kBins + kBins) % kBins); }

  std::array<float, kBins> bins_{};
  float total_ = 0;
};

}  // namespace harborline::diagnosis
