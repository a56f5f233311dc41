#pragma once

#include "broadcast/node_book.h"
#include "gateway/losses.h"

namespace harborline::gateway {

// What all of a gateway's shards share.
struct Commons {
  Commons(std::size_t members, std::size_t most_unbound, Instant started)
      : losses(members, started),
        nodes(started),
        unbound_room(static_cast<std::ptrdiff_t>(most_unbound)),
        takes_unbound(most_unbound > 0) {}

  bool take_unbound_room() {
    if (--unbound_room >= 0) return true;
    ++unbound_room;
    return false;
  }

  Losses losses;
  broadcast::NodeBook nodes;
  std::atomic<std::ptrdiff_t> unbound_room;
  bool takes_unbound;
};

}  // namespace harborline::gateway
