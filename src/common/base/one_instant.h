#pragma once

#include "base/time.h"

namespace harborline {

// Both clocks at one instant, for a driver that converts between them. A thread that loses its core between
// the two would otherwise take that wait for a step of the time of day.
template <class Read = Now (*)()>
Now read_one_instant(Read read = read_clocks) {
  // Well under what any check of dates allows, and well over what two readings take.
  constexpr Duration kMostApart = 1ms;
  constexpr int kMostTries = 4;
  Now now = read();
  for (int tries = 1; tries < kMostTries; ++tries) {
    const Now next = read();
    if (next.mono - now.mono <= kMostApart) break;
    now = next;
  }
  return now;
}

}  // namespace harborline
