#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace harborline {

// A standard message as its sender signed it, which a gateway has verified.
struct Original {
  // A flag keeps its vehicle's from this long before it, which covers its clip, until the second after it,
  // which is as far ahead as one may be dated.
  static constexpr Duration kBeforeFlag = 5s;
  static constexpr Duration kAfterFlag = 500ms;
  // Its region asks for them for this long. Longer rides out a longer outage, and has gateways hold more.
  static constexpr Duration kWantedFor = 3s;

  WallTime date;
  Bytes packet;
  Bytes certificate;

  static bool bears_on(WallTime flag, WallTime date) {
    return date >= flag - kBeforeFlag && date <= flag + kAfterFlag;
  }
  void fields(auto& io) { io(date, packet, certificate); }
};

}  // namespace harborline
