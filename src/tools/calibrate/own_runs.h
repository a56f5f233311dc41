// A make's own trees over runs of missed trucks. They need no liars: they tell its honest runs of misses from
// spells in which it listed the truck, and could have hidden it.
#pragma once

#include "calibrate/record.h"

namespace harborline::calibrate {

// Replays the recording once, and gives each make with trees for trucks its `run_forest`.
void fit_own_runs(const City& city, const Source& source, replay::WorkerPool* pool,
                  trust::SensorModel& model);

}  // namespace harborline::calibrate
