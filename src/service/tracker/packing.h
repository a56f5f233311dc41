// Fixed-point forms of the quantities that are sent or stored many times a second.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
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

// A byte for each side. One that is too long for its fine steps is in coarse ones, up to 102 m. No such side
// needs the first coarse steps, so those go on from there by a ratio, up to 1,550 m.
struct PackedSize {
  static constexpr std::array<float, 3> kFineStepsPerM{5, 20, 20};
  static constexpr float kCoarseStepsPerM = 2.5F;
  static constexpr float kLongestCoarseM = UINT8_MAX / kCoarseStepsPerM;
  static constexpr int kRatioSteps = 30;
  static constexpr float kRatio = 1.095F;
  std::array<std::uint8_t, 3> sides{};
  std::uint8_t coarse = 0;  // A bit for each side.

  static PackedSize of(Size size) {
    const std::array sides_m{size.length, size.width, size.height};
    PackedSize packed;
    for (std::size_t side = 0; side < sides_m.size(); ++side) {
      packed.coarse |= (sides_m[side] * kFineStepsPerM[side] > UINT8_MAX) << side;
      packed.sides[side] = quantise<std::uint8_t>(sides_m[side], packed.steps_per_m(side));
      if (sides_m[side] > kLongestCoarseM) [[unlikely]] {
        const float steps = std::ceil(std::log(sides_m[side] / kLongestCoarseM) / std::log(kRatio));
        packed.sides[side] = static_cast<std::uint8_t>(std::min<float>(steps, kRatioSteps));
      }
    }
    return packed;
  }
  Size value() const {
    const auto side_m = [&](std::size_t side) {
      const auto steps = static_cast<float>(sides[side]);
      const bool by_ratio = (coarse >> side & 1) != 0 && steps <= kRatioSteps;
      return by_ratio ? kLongestCoarseM * std::pow(kRatio, steps) : steps / steps_per_m(side);
    };
    return {side_m(0), side_m(1), side_m(2)};
  }
  float steps_per_m(std::size_t side) const {
    return (coarse >> side & 1) != 0 ? kCoarseStepsPerM : kFineStepsPerM[side];
  }
};

}  // namespace harborline::tracker
