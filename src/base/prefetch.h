#pragma once

#include <cstddef>
#include <span>

namespace harborline {

inline constexpr std::size_t kCacheLineBytes = 64;

// Starts to fetch memory that is about to be used. A lane turns from region to region, so most of what a
// report touches has left the cache, and a loop that branches on each item would wait for each in turn.
// These are real loads, since a processor drops hints when it has many misses in flight.
template <class T>
void prefetch(std::span<T> items) {
  const auto* bytes = reinterpret_cast<const volatile char*>(items.data());
  for (std::size_t offset = 0; offset < items.size_bytes(); offset += kCacheLineBytes)
    static_cast<void>(char{bytes[offset]});
}

}  // namespace harborline
