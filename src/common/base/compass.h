// Angles without libm, which is slow here and may round differently from one processor to the next.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/geometry.h"
#include "base/masks.h"

namespace harborline {

// A heading in 256ths of a turn, clockwise from the plane's north. It wraps as angles do.
using Heading = std::uint8_t;
inline constexpr float kHeadingsPerTurn = 256;
inline constexpr float kTurnsPerRadian = 0.5F / std::numbers::pi_v<float>;

// Exact to float precision for angles within a half turn either way.
constexpr Vec2 direction_at(double radians) {
  double sine = 0;
  double cosine = 0;
  double term = 1;
  for (int power = 0; power < 22; power += 2) {
    cosine += term;
    term *= radians / (power + 1);
    sine += term;
    term *= -radians / (power + 2);
  }
  return {static_cast<float>(sine), static_cast<float>(cosine)};
}

inline constexpr auto kDirections = [] {
  std::array<Vec2, 256> directions{};
  for (int heading = 0; heading < 256; ++heading) {
    directions[heading] = direction_at(static_cast<std::int8_t>(heading) * std::numbers::pi / 128);
  }
  return directions;
}();

// The heading of a vector in turns, from -0.5 to 0.5, to within 0.1 degrees. It has no branches.
inline float turns_of(float east, float north) {
  const float across = std::abs(east);
  const float ahead = std::abs(north);
  const float ratio = std::min(across, ahead) / (std::max(across, ahead) + 1e-12F);
  const float octant = ratio * (0.125F + (1 - ratio) * (0.03895F + 0.01055F * ratio));
  const float quadrant = choose(mask_if(across > ahead), 0.25F - octant, octant);
  return std::copysign(choose(mask_if(north < 0), 0.5F - quadrant, quadrant), east);
}

inline Heading heading_from_turns(float turns) {
  // The offset keeps the value positive, so that dropping a half step rounds it.
  return static_cast<Heading>((static_cast<int>((turns + 4) * 2 * kHeadingsPerTurn) + 1) / 2);
}

inline Heading heading_from_degrees(float degrees) {
  return heading_from_turns((std::abs(degrees) <= 720 ? degrees : std::fmod(degrees, 360.0F)) / 360);
}

inline Heading heading_along(Vec2 direction) {
  return heading_from_turns(turns_of(direction.x, direction.y));
}

constexpr float degrees_of(Heading heading) { return static_cast<float>(heading) * (360 / kHeadingsPerTurn); }

// Turns a vector clockwise by the angle whose direction is `by`.
constexpr Vec2 turned(Vec2 vector, Vec2 by) {
  return {vector.x * by.y + vector.y * by.x, vector.y * by.y - vector.x * by.x};
}

constexpr float square(float value) { return value * value; }

}  // namespace harborline
