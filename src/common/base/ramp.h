#pragma once

#include <algorithm>

namespace harborline {

// 0 at `from` and before, 1 at `to` and beyond, and straight between. `to` may be the lesser.
constexpr float ramp(float value, float from, float to) {
  return std::clamp((value - from) / (to - from), 0.0F, 1.0F);
}

}  // namespace harborline
