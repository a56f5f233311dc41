#pragma once

#include <filesystem>

#include "city/city.h"
#include "records/arrivals.h"
#include "trust/sensor_model.h"

namespace harborline::replay {

// Streams a recording through a Replay into a log, parsing and formatting in parallel. It names broken lines,
// shows progress and sums up on standard error. Throws Error if a file can't be used, or has lines and no
// report.
void replay_file(const City& city, const trust::SensorModel& model, const std::filesystem::path& reports,
                 records::Arrivals arrivals, const std::filesystem::path& log);

}  // namespace harborline::replay
