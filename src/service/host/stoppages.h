#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "city/city.h"
#include "fusion/whereabouts.h"
#include "host/peer_messages.pb.h"

namespace harborline::host {

// A silent region may be served beyond a cut, by any sensors. One whose members say that they have no leader
// has stopped, and its vehicles keep trying those members, which therefore know where they are and how far
// they see.
class Stoppages {
 public:
  // This node is such a member, and can't answer the report.
  void note_unserved(RegionId region, const Identity& sender, const Report& report, const City& city,
                     Instant now);
  // Says so in its answer to a neighbour.
  void tell(peer::Route& route, Instant now);

  void hear(const peer::Route& route, Instant now);
  bool has_leader(RegionId region, Instant now) const;
  // Nothing, unless every member that answers says that the region has stopped.
  std::optional<fusion::Unserved> unserved_in(RegionId region, Instant now) const;

 private:
  struct Vehicle {
    Vec2 place;
    float speed_mps = 0;
    float range_m = 0;
    Instant heard;
  };
  struct Account {
    void note_range(float metres, Duration stands_for, Instant now);
    void forget_those_that_left(Instant now);

    float range_m = 0;
    Instant range_until = Instant::min();
    Instant led_until = Instant::min();
    Instant lacks_some_until = Instant::min();
    absl::btree_map<VehicleId, Vehicle> vehicles;
  };

  absl::flat_hash_map<RegionId, Account> unserved_;
  absl::flat_hash_map<RegionId, Account> told_;
};

}  // namespace harborline::host
