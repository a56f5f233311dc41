// Takes out of any generator's lists what fog, darkness or glare would hide. The truth knows nothing of it.
#pragma once

#include "city/city.h"
#include "model/report.h"

namespace harborline::evaluate {

struct Weather {
  float fog_m = 0;      // How far sensors see in fog, give or take a fifth from one to the next.
  float night_m = 0;    // The same for pedestrians, by three sensors in five, which are then a make apart.
  float sun_m = 0;      // The same for all that lies within 25 degrees of a low sun, by every sensor.
  float onset_s = 5;    // In which it comes down, from the fifth second.
  bool patchy = false;  // The fog lies in drifting banks, about 80 m across.
  bool soft = false;    // Each object is lost at a range of its own, give or take a third.
  float lowering_share = 0;  // Of the senders: they give the fog's range as theirs.

  void apply(const Plane& plane, float second, RecordedReport& recorded) const;
};

}  // namespace harborline::evaluate
