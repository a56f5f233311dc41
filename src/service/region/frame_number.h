// A frame number is the leader's epoch and then a counter, in 53 bits. A segment stays in its region through
// every change of map, and an epoch has one leader, so a segment's numbers only rise and none names two
// scenes.
#pragma once

#include "base/error.h"
#include "base/ids.h"

namespace harborline::region {

inline constexpr int kEpochBits = 25;
inline constexpr int kCounterBits = 28;  // A month of the busiest segment's frames.
inline constexpr std::uint32_t kCounterLimit = 1U << kCounterBits;

inline FrameNumber frame_number(Epoch epoch, std::uint32_t counter) {
  invariant(raw(epoch) < 1U << kEpochBits && counter < kCounterLimit, "a frame number fits its 53 bits");
  return FrameNumber{std::uint64_t{raw(epoch)} << kCounterBits | counter};
}

}  // namespace harborline::region
