#pragma once

#include <algorithm>
#include <cstddef>

namespace harborline::link {

// Says when too much waits for a peer. A few large messages, such as regions' whole copies, are no sign that
// it has stopped reading, so they have a bound of their own.
class BacklogLimit {
 public:
  // Whether a message may join `waiting_bytes` of those that it allowed before.
  bool allows(std::size_t message_bytes, std::size_t waiting_bytes) {
    large_bytes_ = std::min(large_bytes_, waiting_bytes);
    if (waiting_bytes - large_bytes_ > kMaxSmallBytes || large_bytes_ > kMaxLargeBytes) return false;
    if (message_bytes >= kLargeMessageBytes) large_bytes_ += message_bytes;
    return true;
  }

 private:
  // More of either rides out a longer stall, and costs memory.
  static constexpr std::size_t kMaxSmallBytes = 16 << 20;
  static constexpr std::size_t kMaxLargeBytes = 256 << 20;
  static constexpr std::size_t kLargeMessageBytes = 256 << 10;

  std::size_t large_bytes_ = 0;  // At most this much of what waits.
};

}  // namespace harborline::link
