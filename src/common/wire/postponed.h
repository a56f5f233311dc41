#pragma once

#include <map>

#include "base/endpoint.h"
#include "wire/datagram.h"

namespace harborline::wire {

// Holds the spares that are to leave after their message.
class Postponed {
 public:
  // Calls `send(to, datagrams)` with those that leave now: singly, or as a run of which all but the last are
  // kMaxDatagramBytes long.
  void send(const Endpoint& to, ByteView datagrams, const Volley& volley, Instant now, const auto& send) {
    if (datagrams.empty()) return;
    if (volley.split.spares == 0) return send(to, datagrams);
    for (std::size_t index = 0; index < volley.split.count + volley.split.spares; ++index) {
      const ByteView datagram = datagrams.subspan(index * volley.datagram_bytes, volley.datagram_bytes);
      if (const Duration delay = volley.split.delay_of(index); delay == Duration{}) {
        send(to, datagram);
      } else {
        waiting_.emplace(now + delay, Waiting{to, {datagram.begin(), datagram.end()}});
      }
    }
  }
  void send_due(Instant now, const auto& send) {
    for (; next() <= now; waiting_.erase(waiting_.begin())) {
      const auto& [due, spare] = *waiting_.begin();
      if (now - due < kDeadline) send(spare.to, spare.datagram);
    }
  }
  Instant next() const { return waiting_.empty() ? Instant::max() : waiting_.begin()->first; }

 private:
  struct Waiting {
    Endpoint to;
    Bytes datagram;
  };

  std::multimap<Instant, Waiting> waiting_;
};

}  // namespace harborline::wire
