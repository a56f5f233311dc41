// Fits a sensor model for each make in a recording.
#pragma once

#include <filesystem>

#include "calibrate/record.h"
#include "records/arrivals.h"

namespace harborline::calibrate {

// With less driving among witnesses than this, a make's fit would be mostly noise.
inline constexpr double kLeastDrivenS = 600;

struct Calibration {
  trust::SensorModel model;
  std::map<std::string, double>
      driven_s;  // Among witnesses. By make, those with too little for a model included.
  std::map<MakeId, trust::ByFamily<float>> open_nats;  // The odds of seeing that a make's open views reach.
  std::map<MakeId, Pace> paces;
};

// It reads the source twice: to fit the trees, and to measure the runs that they leave. The pool may be null.
// Throws Error if no make has enough driving on the city's roads.
Calibration calibrate(const City& city, const Source& source, replay::WorkerPool* pool = nullptr);

// The same for a file, naming its broken lines and showing progress on standard error.
Calibration calibrate_file(const City& city, const std::filesystem::path& reports,
                           records::Arrivals arrivals);

}  // namespace harborline::calibrate
