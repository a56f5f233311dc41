// Where a report's fields lie among its bytes.
#pragma once

#include <cstddef>
#include <cstdint>

namespace harborline::wire {

// Up to the count of objects.
inline constexpr std::size_t kReportHeadBytes = 30;

inline constexpr float kOffsetStepsPerM = 50;
inline constexpr float kHundredths = 100;  // Speeds, and the vehicle's own sigma and field of view.

// An object's first byte is its class, and which of its optional fields follow.
inline constexpr std::uint8_t kClassMask = 0x07;
inline constexpr std::uint8_t kHasIdLow = 0x08;
inline constexpr std::uint8_t kHasIdHigh = 0x10;
inline constexpr std::uint8_t kHasVelocity = 0x20;
inline constexpr std::uint8_t kHasHeading = 0x40;
inline constexpr std::uint8_t kHasSize = 0x80;

// A box is 32 bits: 12 of length, and 10 each of width and height. They saturate at 102 m and
// 25 m, and are then given in full after the objects.
inline constexpr int kSideBits = 10;
inline constexpr std::uint32_t kLongestSide = (1 << kSideBits) - 1;
inline constexpr std::uint32_t kLongestLength = UINT32_MAX >> 2 * kSideBits;

}  // namespace harborline::wire
