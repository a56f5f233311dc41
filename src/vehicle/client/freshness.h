#pragma once

#include "base/time.h"

namespace harborline::client {

// A scene's age runs from when the report that it answers was due, on the vehicle's own monotonic clock. That
// holds through pauses, queues and wrong clocks anywhere else.
struct Freshness {
  Instant due;
  bool marked_stale = false;  // By the node.

  bool stale(Instant now) const { return marked_stale || now - due > kDeadline; }
};

}  // namespace harborline::client
