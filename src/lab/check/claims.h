// A report, as the checks use it.
#pragma once

#include "city/plane.h"
#include "model/report.h"

namespace harborline::check {

// The places, on the city's plane, where a report says that something is.
struct Claims {
  Claims(const RecordedReport& recorded, const Plane& plane);

  VehicleId vehicle;
  GroupId group;
  WallTime measured;
  WallTime arrives;
  Vec2 position;
  float range_m;
  std::vector<Vec2> objects;
};

}  // namespace harborline::check
