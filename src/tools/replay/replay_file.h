#pragma once

#include <filesystem>

#include "city/city.h"
#include "judge/sensor_model.h"
#include "records/arrivals.h"
#include "replay/region_runner.h"

namespace harborline::replay {

// Streams a recording through a Replay into a log, parsing and formatting in parallel. It names broken lines,
// shows progress and sums up on standard error. Throws Error if a file can't be used, or has lines and no
// report.
void replay_file(const City& city, const judge::SensorModel& model, const std::filesystem::path& reports,
                 records::Arrivals arrivals, const std::filesystem::path& log, Term term = {},
                 bool with_ground = false);

}  // namespace harborline::replay
