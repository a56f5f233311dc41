#pragma once

#include "model/report.h"

namespace harborline::calibrate {

// Tells one sender's driving from its parking. Time counts once the vehicle has moved on, so a wait at a
// light counts, and a night in a depot doesn't. A roadside sensor does its work where it stands.
class DrivingTime {
 public:
  // Takes the time that a report stands for, and returns the time that is now known to be driving.
  Duration add(const RecordedReport& recorded, Vec2 place, Duration interval);

 private:
  std::optional<Vec2> mark_;
  WallTime marked_;
  Duration since_mark_{};
};

}  // namespace harborline::calibrate
