#pragma once

#include <map>

#include "host/context.h"
#include "host/fleet_clock.h"
#include "schema/message.h"

namespace harborline::host {

// A member's round trips to its leaders, which bound the error of its clock.
class CheckIns {
 public:
  CheckIns(Context& context, FleetClock& clock) : context_(context), clock_(clock) {}

  void send(NodeId leader, RegionId region, bool is_active_follower, Now now) {
    Trip& trip = trips_[region];
    trip = {context_.driver.random(), now.mono, is_active_follower, trip.has_met_vehicles};
    peer::Message message;
    message.mutable_check_in()->set_nonce(trip.nonce);
    message.mutable_check_in()->set_wants_vehicles(is_active_follower && !trip.has_met_vehicles);
    add_own_clock(clock_, context_.lane, now, message);
    context_.send(leader, region, message, Delivery::kFleeting);
  }

  void on_answer(RegionId region, const peer::CheckedIn& answer, Instant now) {
    const auto trip = trips_.find(region);
    if (trip == trips_.end() || trip->second.nonce != answer.nonce()) return;
    trip->second.has_met_vehicles |= trip->second.as_active_follower;
    if (answer.has_fleet_time())
      clock_.hear_leader(schema::time_of(answer.fleet_time()), trip->second.began, now,
                         margin_in(answer.time_margin()));
  }

 private:
  struct Trip {
    std::uint64_t nonce = 0;
    Instant began;
    bool as_active_follower = false;
    bool has_met_vehicles = false;  // Since this process started.
  };

  Context& context_;
  FleetClock& clock_;
  std::map<RegionId, Trip> trips_;  // The latest of each.
};

}  // namespace harborline::host
