#pragma once

#include <map>

#include "host/relays.h"

namespace harborline::host {

// A spare fronts for half of a crowded region's vehicles. It relays their reports in batches, gets each frame
// once, and answers them. It keeps the reports and the frames, so a change of leader needs nothing from the
// vehicles.
class Fronts {
 public:
  Fronts(Context& context, Router& router, Door& door, Relays& relays)
      : context_(context), router_(router), door_(door), relays_(relays) {}

  void on_recruit(NodeId leader, const Recruit& recruit, Instant now);
  void on_frame(const SharedFrame& shared, Instant now);

  bool fronts_for(RegionId region, Instant now) const;
  // While it fronts for the region.
  void relay(const wire::Request& request, RegionId region, const Caller& caller, Instant now);

 private:
  struct Post {
    Instant heard;             // From its leader.
    bool both_manned = false;  // Each half has a front.
    bool in_reserve = false;
    Instant next_greeting;
    Instant next_alarm;
  };

  void tell_followers(const Route& route, const PeerMessage& message);

  Context& context_;
  Router& router_;
  Door& door_;
  Relays& relays_;
  std::map<RegionId, Post> posts_;
};

}  // namespace harborline::host
