// Fixed-point forms of the quantities that are sent or stored many times a second.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/geometry.h"

namespace harborline::tracker {

// Farther than any place on Earth, and small enough to square.
inline constexpr float kMaxCoordinateM = 1e8F;

// Rounds to nearest, and saturates.
template <class Integer>
Integer quantise(float value, float steps_per_unit) {
  constexpr auto kLow = static_cast<float>(std::numeric_limits<Integer>::min());
  constexpr auto kHigh = static_cast<float>(std::numeric_limits<Integer>::max());
  const float steps = std::min(std::max(value * steps_per_unit, kLow), kHigh);
  return static_cast<Integer>(steps + std::copysign(0.49F, steps));
}

// Up to 655 metres, or metres a second, each way.
struct PackedVec2 {
  static constexpr float kStepsPerUnit = 50;
  std::int16_t x = 0;
  std::int16_t y = 0;

  static PackedVec2 of(Vec2 value) {
    return {quantise<std::int16_t>(value.x, kStepsPerUnit), quantise<std::int16_t>(value.y, kStepsPerUnit)};
  }
  Vec2 value() const { return Vec2{static_cast<float>(x), static_cast<float>(y)} * (1 / kStepsPerUnit); }
  void fields(auto& io) { io(x, y); }
};

// Up to 51 m long, and 12 m wide and high.
struct PackedSize {
  static constexpr float kLengthStepsPerM = 5;
  static constexpr float kGirthStepsPerM = 20;
  std::uint8_t length = 0;
  std::uint8_t width = 0;
  std::uint8_t height = 0;

  static PackedSize of(Size size) {
    return {quantise<std::uint8_t>(size.length, kLengthStepsPerM),
            quantise<std::uint8_t>(size.width, kGirthStepsPerM),
            quantise<std::uint8_t>(size.height, kGirthStepsPerM)};
  }
  Size value() const {
    return {static_cast<float>(length) * (1 / kLengthStepsPerM),
            static_cast<float>(width) * (1 / kGirthStepsPerM),
            static_cast<float>(height) * (1 / kGirthStepsPerM)};
  }
  void fields(auto& io) { io(length, width, height); }
};

}  // namespace harborline::tracker
