// Four numbers at once. Each operation rounds as it would alone, so every processor gets the same results.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/geometry.h"

namespace harborline {

using Floats [[gnu::vector_size(4 * sizeof(float))]] = float;
using Ints [[gnu::vector_size(4 * sizeof(std::int32_t))]] = std::int32_t;
using Doubles [[gnu::vector_size(4 * sizeof(double)), gnu::aligned(sizeof(Floats))]] = double;

// Two Vec2, each of which moves as one word.
using Halves [[gnu::vector_size(sizeof(Floats))]] = double;

inline Floats lanes_of(Vec2 low, Vec2 high = {}) {
  return std::bit_cast<Floats>(Halves{std::bit_cast<double>(low), std::bit_cast<double>(high)});
}
inline Vec2 low_of(Floats lanes) { return std::bit_cast<Vec2>(std::bit_cast<Halves>(lanes)[0]); }
inline Vec2 high_of(Floats lanes) { return std::bit_cast<Vec2>(std::bit_cast<Halves>(lanes)[1]); }

inline Floats lanes_of(Size size) { return Floats{size.length, size.width, size.height, 0}; }
inline Size size_of(Floats lanes) { return {lanes[0], lanes[1], lanes[2]}; }

inline Floats floats_of(Ints lanes) { return __builtin_convertvector(lanes, Floats); }
// Rounds towards zero.
inline Ints ints_of(Floats lanes) { return __builtin_convertvector(lanes, Ints); }
template <class Lanes>
Lanes lesser(Lanes one, Lanes other) {
  return one < other ? one : other;
}
template <class Lanes>
Lanes greater(Lanes one, Lanes other) {
  return one > other ? one : other;
}

inline bool any_of(Ints masks) {
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(masks);
  return (words[0] | words[1]) != 0;
}

// A motion is a place and then a velocity. This gives it `after_s` later.
inline Floats carried(Floats motion, float after_s) {
  return motion + __builtin_shufflevector(motion, Floats{}, 2, 3, 6, 7) * after_s;
}

}  // namespace harborline
