#pragma once

#include "city/plane.h"
#include "model/report.h"
#include "sim/body.h"

namespace harborline::sim {

// A report in the making. It is still on the plane's axes, and still knows what each detection really is.
struct Perception {
  Report report;  // Its position is not set yet.
  Vec2 position;
  float heading_error_deg = 0;
  std::vector<BodyId> sources;  // One for each object: kNoBody for a ghost or a phantom.

  void add(const Detection& detection, BodyId source) {
    report.objects.push_back(detection);
    sources.push_back(source);
  }
  void remove(std::size_t index);
  // Drops all but the nearest, and cuts the range to match.
  void keep_nearest(std::size_t count);

  // Turns it to true north, as the vehicle believes that to be.
  Report to_report(const Plane& plane) const;
};

}  // namespace harborline::sim
