#pragma once

#include <utility>

#include "tracker/track.h"

namespace harborline::intake {

// With no round for this long, the node itself was not running.
inline constexpr Duration kStall = 200ms;

// What has lately kept a region from hearing or judging its senders.
struct Upsets {
  Instant dropped = tracker::kLongAgo;  // A report was, in overload or a stall. Whose is often not known.
  Instant round_ended = tracker::kLongAgo;
  Instant woke = tracker::kLongAgo;  // When a round last ended after a stall.

  void note_round(Instant now) {
    if (now - std::exchange(round_ended, now) >= kStall) woke = now;
  }
  bool stalled_within(Duration span, Instant now) const {
    return now - round_ended >= kStall || now - woke < span;
  }
  bool has_just_dropped(Instant now) const { return now - dropped < tracker::kLongestInterval; }
};

}  // namespace harborline::intake
