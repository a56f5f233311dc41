#pragma once

#include <cstddef>

namespace harborline::wire {

// Small enough that no path fragments it.
inline constexpr std::size_t kMaxDatagramBytes = 1200;

// A vehicle's datagram has Request::region here in the clear, 16 bits little-endian, so that a node can hand
// it to the right thread unopened.
inline constexpr std::size_t kRegionHintOffset = 1;

}  // namespace harborline::wire
