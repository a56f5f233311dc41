// How a message is cut into pieces, and how many spare ones go with it, so that a loss costs no round trip.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace harborline::wire {

// What one direction of a radio needs. The client decides it for both.
struct Protection {
  static constexpr float kLossStep = 0.005F;
  static constexpr std::uint8_t kMostLossSteps = 31;
  static constexpr std::uint8_t kLongestSpreadMs = 31;

  std::uint8_t loss_steps = 0;  // The share of datagrams that are lost.
  bool is_only_try = false;     // A resend would be late, so fewer messages may fail.
  std::uint8_t spread_ms = 0;   // Where losses come in bursts, the spares wait this long.

  bool operator==(const Protection&) const = default;
};

// Any `count` of the `count + spares` pieces make the message.
struct Split {
  std::size_t count = 1;
  std::size_t spares = 0;
  Duration spread{};

  // The spares leave in two volleys, since a burst that takes one piece of a volley takes all.
  Duration delay_of(std::size_t index) const {
    return index < count ? Duration{} : index < 2 * count ? spread : 3 * spread;
  }
};

// The cheapest that seldom enough loses the message, in pieces of at most `room` bytes.
Split split_for(std::size_t message_bytes, std::size_t room, const Protection& protection);

}  // namespace harborline::wire
