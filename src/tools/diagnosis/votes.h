#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <vector>

namespace harborline::diagnosis {

// Votes for a value from -180 to 180 steps, which wraps round. Wrong votes scatter and right ones pile up, so
// the peak tells the value even when most are wrong. A reach is in steps.
class Votes {
 public:
  explicit Votes(float step = 1) : step_(step) {}

  void add(float value);
  // Leaves out a value that would wrap round.
  void add_if_in_range(float value);

  float total() const { return total_; }
  float near(float value, int reach) const;

  struct Peak {
    float value = 0;  // The mean of its votes.
    float votes = 0;
  };
  Peak peak(int reach) const;
  // The peak's value, if it has half of the votes and at least `least`.
  std::optional<float> agreed(int reach, float least) const;

 private:
  struct Bin {
    std::int16_t step = 0;
    std::uint16_t votes = 0;
  };

  std::vector<Bin> bins_;  // Only those with votes, in order. All are halved when one is full.
  float step_;
  float total_ = 0;
};

}  // namespace harborline::diagnosis
