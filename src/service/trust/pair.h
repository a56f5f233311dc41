#pragma once

#include "trust/parameters.h"
#include "trust/run.h"

namespace harborline::trust {

// From about 1, a look is a clear disagreement.
inline float strength_of(Lie lie, const Cues& look) {
  return look[kEvidence] / (lie == Lie::kHidden ? kClearNats : 1);
}

inline float opening_nats(Family family, bool vanished) {
  return kOpeningNats[vanished ? 1 : 0][raw(family)];
}

// A vehicle's standing disagreement about one object. The screen and the second tier read the same run.
struct Pair {
  Lie lie{};
  ObjectClass object{};
  Family family{};
  bool sudden = false;       // Its run began with a vanishing, or with a jump of place.
  bool flooded = false;      // Its vehicle has sent reports in a flood during the run.
  bool interrupted = false;  // By a silence, so that the run's length says nothing of the vehicle's make.
  Vec2 position;             // At the vehicle's last judged report.
  Vec2 velocity;
  Cues cues{};           // Means over the run's last limit. Old looks fade as new ones come.
  float strength = 0;    // Of the run. At 1, it convicts once it has lasted its horizon.
  float sum = 0;         // The screen's cumulative sum, in seconds of clear disagreement.
  float length_s = 0;    // Of the current run.
  float limit_s = 1;     // That the run was last measured against.
  float quiet_s = 0;     // Of reports since the vehicle last disagreed.
  float doubted_s = 0;   // Of disagreement that counts only if all the witnesses uphold it. It isn't stored.
  float returns = 0;     // The account of runs that come back. It flags at 1.
  float steadiness = 0;  // The least in the current run.
  std::uint32_t serial = 0;  // Of the flag that it raised, if it has.

  FlagKind kind() const { return flag_kind_of(lie); }
  float limits() const { return length_s / limit_s; }
  // The run's strength, as far as it has lasted.
  float weight() const { return strength * std::min(limits() / kHorizon, 1.0F); }
  // The Beta's beta over its alpha. A run must be both strong and long to reach 1, which convicts.
  float guilt() const { return std::max(std::min(weight(), limits()), returns); }
  bool second_tier() const { return serial != 0 || guilt() >= kPromotion; }
  // The mean of its Beta.
  float score() const { return 1 / (1 + guilt()); }

  // Adds a look that stands for this long.
  void lengthen(const Cues& look, float span_s);
  RunFeatures features(const Rates& rates) const;
};

}  // namespace harborline::trust
