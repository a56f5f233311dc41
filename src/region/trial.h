// Alternatives being compared, chosen through the environment.
#pragma once

#include <cstdlib>

namespace harborline::region {

inline long trial(const char* name, long otherwise) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::atol(value) : otherwise;
}

inline const bool kGather = trial("TRIAL_GATHER", 1) != 0;
inline const bool kHoldFrames = trial("TRIAL_HOLD", 0) != 0;  // Until their own round is committed.
inline const long kInStepMs =
    trial("TRIAL_IN_STEP_MS", 0);  // Frames come this long after vehicles send together.

}  // namespace harborline::region
