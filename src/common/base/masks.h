// Choices made with masks of bits. A compiler may turn `?:` into a branch, which a processor mispredicts and
// which keeps a loop from being vectorised.
#pragma once

#include <bit>
#include <cstdint>

namespace harborline {

using Mask = std::int32_t;  // All ones or all zeros.

constexpr Mask mask_if(bool holds) { return -static_cast<Mask>(holds); }

template <class Value>
constexpr Value choose(Mask mask, Value chosen, Value otherwise) {
  const auto other = std::bit_cast<Mask>(otherwise);
  return std::bit_cast<Value>(other ^ ((std::bit_cast<Mask>(chosen) ^ other) & mask));
}

}  // namespace harborline
