// Fits a sensor model to a recording, with no ground truth: the vehicles are each other's reference.
#pragma once

#include <deque>
#include <filesystem>

#include "calibrate/census.h"
#include "replay/replay.h"

namespace harborline::calibrate {

// The model is never less cautious than the default, so liars in the recording can at worst slow a catch.
class Calibration {
 public:
  // The city must outlive it.
  explicit Calibration(const City& city, replay::Crew* crew = nullptr);

  // In order of arrival.
  void feed(RecordedReport report);
  // Call it once, last. Throws Error if the recording has too little driving on the city's roads.
  trust::SensorModel finish();

 private:
  const trust::SensorModel defaults_;
  std::deque<Census> censuses_;
  std::unique_ptr<replay::Replay> replay_;
};

// The same for a file, naming its broken lines and showing progress on standard error.
trust::SensorModel calibrate_file(const City& city, const std::filesystem::path& reports);

}  // namespace harborline::calibrate
