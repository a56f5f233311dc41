#pragma once

#include <absl/container/flat_hash_map.h>

#include "host/peer_messages.pb.h"
#include "witnesses/whereabouts.h"

namespace harborline::host {

// A silent region may be served beyond a cut, by any sensors. One whose members say that they have no leader
// has stopped, and its vehicles keep trying those members, which therefore know how far they see.
class Stoppages {
 public:
  // This node is such a member, and can't answer the report.
  void note_unserved(RegionId region, const Report& report, Instant now);
  // Says so in its answer to a neighbour.
  void tell(peer::Route& route, Instant now);

  void hear(const peer::Route& route, Instant now);
  bool has_leader(RegionId region, Instant now) const;
  // Nothing, unless every member that answers says that the region has stopped.
  std::optional<witnesses::Unserved> unserved_in(RegionId region, Instant now) const;

 private:
  struct Account {
    void note_range(float metres, Duration stands_for, Instant now);

    float range_m = 0;
    Instant range_until = Instant::min();
    Instant led_until = Instant::min();
  };

  absl::flat_hash_map<RegionId, Account> unserved_;
  absl::flat_hash_map<RegionId, Account> told_;
};

}  // namespace harborline::host
