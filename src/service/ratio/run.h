// What the ratio keeps of a pair's run, beside the screen's cues. It is stored exactly as it is.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

namespace harborline::ratio {

// From -128 to 128, in two bytes.
class Fixed {
 public:
  Fixed() = default;
  Fixed(float value)  // NOLINT(google-explicit-constructor)
      : steps(static_cast<std::int16_t>(std::floor(std::clamp(value, -127.0F, 127.0F) * kSteps + 0.5F))) {}
  operator float() const {
    return static_cast<float>(steps) / kSteps;
  }  // NOLINT(google-explicit-constructor)

  std::int16_t steps = 0;

 private:
  static constexpr float kSteps = 256;
};

struct Run {
  // The ratio over its bar, to the power of a half. From 1 it convicts. Zero until the run is weighed.
  Fixed odds;
  Fixed uncounted_s;  // Since the run began, in pauses, in poor views and in doubt.
  Fixed mass_s;       // Behind the details.
  std::array<Fixed, 27>
      details;  // Each lie has its own. The stored form ends with the last that is not zero.
};

}  // namespace harborline::ratio
