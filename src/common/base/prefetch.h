#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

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

// Asks for memory without waiting for it.
inline void hint(const void* start, std::size_t bytes) {
  for (std::size_t offset = 0; offset < bytes; offset += kCacheLineBytes)
    __builtin_prefetch(static_cast<const char*>(start) + offset);
  asm volatile("");  // Or g++ takes a function that only hints for one with no effect, and drops its calls.
}

template <class T>
void hint(const T& item) {
  hint(&item, sizeof item);
}

template <class T>
void hint_items(const std::vector<T>& items) {
  hint(items.data(), items.size() * sizeof(T));
}

void hint_entry(const auto& map, const auto& key) {
  if (const auto found = map.find(key); found != map.end()) hint(found->second);
}

// Calls `visit` with each index below `count`, and `fetch` with each a few turns earlier. Where a visit takes
// as long as a fetch this beats prefetch(), since the two overlap.
void visit_fetching(std::size_t count, auto fetch, auto visit) {
  constexpr std::size_t kAhead = 8;
  for (std::size_t index = 0; index < std::min(kAhead, count); ++index) fetch(index);
  for (std::size_t index = 0; index < count; ++index) {
    fetch(std::min(index + kAhead, count - 1));
    visit(index);
  }
}

}  // namespace harborline
