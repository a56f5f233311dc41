#pragma once

#include "trust/kinds.h"
#include "trust/parameters.h"

namespace harborline::trust {

// The evidence of a run's last horizon. Old evidence leaves as new looks come, and never by the clock.
struct Window {
  static constexpr std::size_t kSlices = 7;

  std::array<float, kSlices + 1> slices{};  // Newest first. The first is still filling, and the last leaving.
  float filled = 0;                         // The share of the first slice.

  // Looks of this strength, for this share of the horizon.
  void add(float strength, float share);
  // The mean strength over the horizon.
  float mean() const;
};

// A vehicle's standing disagreement about one object. The screen and the second tier read the same run.
struct Pair {
  Lie lie{};
  ObjectClass object{};
  Family family{};
  Vec2 position;  // At the vehicle's last judged report.
  Vec2 velocity;
  float sum = 0;  // The screen's cumulative sum, in seconds of clear disagreement.
  Window window;
  float length_s = 0;        // Of the current run.
  float limit_s = 1;         // That the run was last measured against.
  float quiet_s = 0;         // Of reports since the vehicle last disagreed.
  float returns = 0;         // The account of runs that come back. It flags at 1.
  float onset = 0;           // What the way that the run began adds to each look's strength.
  float lapsed_s = 0;        // The time left in which an earlier lapse makes a new one no surprise.
  float steadiness = 0;      // The least in the current run.
  std::uint32_t serial = 0;  // Of the flag that it raised, if it has.

  FlagKind kind() const { return flag_kind_of(lie); }
  // The Beta's beta over its alpha. A run must be both strong and long to reach 1, which convicts.
  float guilt() const { return std::max(std::min(window.mean(), length_s / limit_s), returns); }
  // The mean strength of the looks in its window.
  float strength() const {
    return window.mean() * std::max(kHorizon * limit_s / std::max(length_s, kReportS), 1.0F);
  }
  bool second_tier() const { return serial != 0 || guilt() >= kPromotion; }
  // The mean of its Beta.
  float score() const { return 1 / (1 + guilt()); }
};

}  // namespace harborline::trust
