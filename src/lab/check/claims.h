// A report, as the checks use it.
#pragma once

#include "city/plane.h"
#include "model/report.h"

namespace harborline::check {

// The places, on the city's plane, where a report says that something is.
struct Claims {
  Claims(const RecordedReport& recorded, const Plane& plane);

  // A sender that reports less often than 10 Hz is a witness until its next report.
  void allow_for_interval(Duration since_last_report);

  VehicleId vehicle;
  GroupId group;
  WallTime measured;
  WallTime arrives;
  Vec2 position;
  float range_m;
  float farthest_m = 0;  // Of its objects.
  bool is_object;        // A roadside sensor is none.
  bool thinned;
  Duration unrepeated{};  // How long the sender may go on seeing these objects without listing them again.
  std::vector<Vec2> objects;
  std::vector<ObjectClass> classes;  // Of those.
};

}  // namespace harborline::check
