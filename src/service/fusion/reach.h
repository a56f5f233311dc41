// The range and field of view that a vehicle answers for.
#pragma once

#include "fusion/associate.h"
#include "model/report.h"

namespace harborline::fusion {

struct Reach {
  float range_m = 0;
  Vec2 ahead;
  float half_fov_turns = 0;
  float sensor_height_m = 0;
  float length_m = 0;  // Of the vehicle, or zero if not given.
  float proven_m = 0;  // As far as it reports objects that others see too, or its profile certifies.

  // Whether an object of this angular radius lies well inside the field of view.
  bool faces(Vec2 offset, float radius_turns) const;
};

// What a vehicle's earlier reports have shown of its sensor.
struct Precedent {
  std::size_t longest_list = 0;
  float proven_m = 0;
};

// What the report claims, widened to what its profile certifies and to what it goes on seeing past the claim,
// and narrowed to the end of a list that may have been cut short. Adds the report to the precedent.
Reach reach_of(const Report& report, const SensorProfile& profile, const View& view,
               const Associator& matches, const Tracks& tracks, Precedent& precedent);

}  // namespace harborline::fusion
