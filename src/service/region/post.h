#pragma once

#include <absl/container/flat_hash_map.h>

#include "region/outlet.h"
#include "region/region.pb.h"

namespace harborline::region {

// When a message left its sender, on this leader's monotonic clock.
struct Departure {
  Epoch epoch{};                    // The sender's.
  Instant likeliest;                // For placing what it says in time.
  std::optional<Instant> earliest;  // For leases. It is certain, and known only after a round trip.
  WallTime time_of_day;             // By the sender's.
  bool time_confirmed = false;      // The sender's.
  bool is_guessed = false;          // The times of day say that it left much earlier than `likeliest`.
};

// Postmarks a region's messages, and reads those of others. Each leader keeps a bound on the others'
// monotonic clocks, so a wrong time of day can move a message only within its true round trip.
class Post {
 public:
  Post(Epoch epoch, Outlet& outlet) : epoch_(epoch), outlet_(outlet) {}

  void send(RegionId to, MessageKind kind, pb::Envelope& envelope, Now now);
  Departure read(RegionId from, const pb::Postmark& postmark, Now now);
  const Outlet& outlet() const { return outlet_; }

 private:
  // The other's clock is at least this far ahead of ours, since its reading took some time to get here.
  struct ClockLead {
    Epoch epoch{};
    Duration at_least{};
    Instant learnt{-1h};
  };

  Epoch epoch_;
  Outlet& outlet_;
  absl::flat_hash_map<RegionId, ClockLead> clocks_;
};

}  // namespace harborline::region
