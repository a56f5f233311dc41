// What the check of one make's model found, and the two grades that follow from it.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "calibrate/limits.h"

namespace harborline::calibrate {

// Of ten-minute drives, by every route to a flag or a loss of weight. The promise is 2%, which leaves some
// slack.
inline constexpr double kBudget = 0.015;

struct Accusations {
  double driven_s = 0;  // Among witnesses, by each vehicle until it was first accused.
  int count = 0;
  std::vector<std::string> set_aside;  // The few whose flags were held. They are taken for real liars.

  double in_ten_minutes() const;
  // Whether the count is within the budget, in enough driving for one accusation to be.
  bool is_within_budget() const;
};

struct Catches {
  int told = 0;  // Those that were witnessed for the whole of the promised time.
  int in_time = 0;
};
using PromisedCatches = std::array<Catches, std::size(kPromisedLies)>;

struct Findings {
  enum Verdict : std::uint8_t { kHolds, kNotShown, kFails };

  Accusations accusations;
  PromisedCatches catches;

  // Whether the make is safe as a witness, which admits it: few of its honest vehicles are accused, and it
  // does not err so much that hardly any liar is caught.
  Verdict safety() const;
  // Whether its lies are caught in time, as promise 5 demands besides.
  Verdict timeliness() const;
  Verdict verdict() const { return std::max(safety(), timeliness()); }  // On the whole promise.
  // Of further driving, with accusations at the rate so far, until that is surely under the promised 2%.
  double hours_wanted() const;
};

// In plain words, with a plot.
std::string text_of(const Findings& findings);

}  // namespace harborline::calibrate
