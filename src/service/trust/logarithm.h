#pragma once

#include <bit>
#include <cstdint>

namespace harborline::trust {

// The natural logarithm of a positive number, to about 1e-6. Unlike libm's, it rounds alike on every
// processor.
constexpr float ln(float value) {
  const auto bits = std::bit_cast<std::int32_t>(value);
  const float mantissa = std::bit_cast<float>((bits & 0x007FFFFF) | 0x3F800000);
  const float z = (mantissa - 1) / (mantissa + 1);
  const float z2 = z * z;
  const float series = 2 * z * (1 + z2 * (1.0F / 3 + z2 * (1.0F / 5 + z2 * (1.0F / 7 + z2 / 9))));
  return static_cast<float>((bits >> 23) - 127) * 0.69314718F + series;
}

}  // namespace harborline::trust
