#pragma once

#include <array>
#include <optional>

#include "base/time.h"

namespace harborline::gateway {

// The time of day by which messages are late or early. It is the gateway's own, unless the cluster and the
// senders agree on another.
//
// Senders' dates alone prove nothing, since a slow broker or a replay makes them look just as a fast gateway
// does. But a frame was cut between a report's arrival here and its answer's, whatever has delayed either.
class TimeBase {
 public:
  WallTime time_at(Now now) const { return now.wall + offset_; }
  Duration offset() const { return offset_; }
  // A frame has just borne it out.
  bool is_confirmed(Instant now) const;

  // Each sender has one say at most.
  void hear_sender(std::uint64_t sender, WallTime date, Now now);
  // A frame of this date was cut between `asked` and now. True if that moves the time.
  bool hear_cluster(WallTime date, Instant asked, Now now);

 private:
  struct Say {
    Duration offset{};
    Instant heard{-1h};
  };

  bool senders_prefer(Duration offset, Instant now) const;

  Duration offset_{};
  Instant confirmed_{-1h};
  std::array<Say, 31> says_{};
};

}  // namespace harborline::gateway
