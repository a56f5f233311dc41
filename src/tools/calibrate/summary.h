// What a fitted model can catch.
#pragma once

#include "calibrate/calibrate.h"

namespace harborline::calibrate {

// A table for each make, of how long each lie must last in a clear view.
std::string summary_of(const Calibration& calibration);

// The makes whose models catch none of the three most harmful lies in the time that an encounter lasts.
std::vector<std::string> toothless_makes(const trust::SensorModel& model);

}  // namespace harborline::calibrate
