#pragma once

#include <array>
#include <optional>
#include <random>

#include "base/time.h"

namespace harborline::client {

// An emulated link between every vehicle and the nodes. Each figure but the round trip is for each way.
struct Radio {
  double loss = 0;  // The share of datagrams lost.
  Duration round_trip{};
  Duration burst{};   // If not zero, all loss comes in a vehicle's fades, which last this long on average.
  Duration jitter{};  // Each datagram takes up to this much longer or shorter, and may overtake others.
  double cell_bytes_per_s = 0;  // If not zero, all vehicles share this rate, IP's headers included.
  Duration cell_queue = 100ms;  // What would wait longer for its turn is dropped.
};

// Decides the fate of each datagram on a Radio.
class Air {
 public:
  enum Way : std::uint8_t { kUp, kDown };

  // One vehicle's next or present fade, each way.
  struct Fades {
    std::array<Instant, 2> begins{};
    std::array<Instant, 2> ends{};
  };

  Air(const Radio& radio, std::uint64_t seed) : radio_(radio), random_(seed) {}

  // When it arrives, unless it is lost.
  std::optional<Instant> carry(Way way, std::size_t bytes, Fades& fades, Instant now);
  Radio& radio() { return radio_; }

 private:
  bool is_lost(Way way, Fades& fades, Instant now);

  Radio radio_;
  std::mt19937_64 random_;
  std::array<Instant, 2> cell_free_at_{};
};

}  // namespace harborline::client
