#pragma once

#include <algorithm>
#include <cmath>
#include <limits>

namespace harborline::wire {

// The nearest whole number of steps that `Steps` can hold.
template <class Steps>
Steps quantise(float value, float steps_per_unit) {
  return static_cast<Steps>(std::clamp<long>(std::lrint(std::min(value * steps_per_unit, 1e15F)),
                                             std::numeric_limits<Steps>::min(),
                                             std::numeric_limits<Steps>::max()));
}

// A heading as a share of a turn, which wraps as the unsigned `Steps` does.
template <class Steps>
inline constexpr float kStepsPerDegree = (std::numeric_limits<Steps>::max() + 1) / 360.0F;

template <class Steps>
Steps quantise_heading(float degrees) {
  return static_cast<Steps>(std::lrint(degrees * kStepsPerDegree<Steps>));
}

}  // namespace harborline::wire
