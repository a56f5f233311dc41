// How many groups see at least so far, and how many are blind from so far.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "sight/parameters.h"

namespace harborline::sight {

// What each group shows of one kind of sight, as a byte, so that a vector instruction counts 64 of them.
class Poll {
 public:
  static constexpr std::size_t kLanes = 64;
  // For each seat, and up to a multiple of kLanes: all ones if its group is asked, and otherwise zero.
  using Asked = std::vector<std::uint8_t>;

  void resize(std::size_t seats);
  using Answer = std::array<std::uint8_t, 2>;
  static Answer answer(float seen_m, float lost_m) {
    return {static_cast<std::uint8_t>(step_of(seen_m) + 1),
            static_cast<std::uint8_t>(kSteps - step_of(lost_m + kStepM))};
  }
  std::size_t seats() const { return seen_.size(); }
  Answer answer_of(std::size_t seat) const { return {seen_[seat], blind_[seat]}; }
  void set(std::size_t seat, Answer answer) {
    seen_[seat] = answer[0];
    blind_[seat] = answer[1];
  }
  // The range that two of them show.
  float shown_m(const Asked& asked) const;
  // The least range from which so many are blind, and at most so many times as many see. It may be infinite.
  float lost_m(const Asked& asked, int least_blind, int sighted_per_blind) const;

 private:
  static constexpr float kStepM = 2;
  static constexpr int kSteps = static_cast<int>(kJudgedRangeM / kStepM) + 1;
  static int step_of(float range_m) { return static_cast<int>(std::min(range_m / kStepM, float{kSteps})); }

  std::vector<std::uint8_t> seen_, blind_;  // Of the steps, from the first and from the last.
};

}  // namespace harborline::sight
