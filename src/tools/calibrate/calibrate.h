// Fits a sensor model for each make in a recording.
#pragma once

#include <set>

#include "calibrate/record.h"

namespace harborline::calibrate {

// With less driving among witnesses than this, a make's fit would be mostly noise.
inline constexpr double kLeastDrivenS = 600;

struct Calibration {
  judge::SensorModel model;
  std::map<std::string, double>
      driven_s;  // Among witnesses. By make, those with too little for a model included.
  std::map<MakeId, sight::ByFamily<float>> open_nats;  // The odds of seeing that a make's open views reach.
  std::map<MakeId, Pace> paces;
};

// It reads the source twice: to fit the trees, and to measure the runs that they leave. The pool may be null.
// The `spared` makes keep the built-in limit for trucks. Throws Error if no make has enough driving on the
// city's roads.
Calibration calibrate(const City& city, const Source& source, replay::WorkerPool* pool = nullptr,
                      const std::set<MakeId>& spared = {});

}  // namespace harborline::calibrate
