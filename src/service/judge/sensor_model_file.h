// A sensor model as JSON. docs/calibration.md describes each field.
#pragma once

#include <filesystem>
#include <string>

#include "judge/sensor_model.h"

namespace harborline::judge {

// A field that is left out keeps its value in `defaults`. Both throw Error, naming the source and the
// cause.
SensorModel read_sensor_model(const std::filesystem::path& path,
                              const MakeModel& defaults = built_in_model());
SensorModel parse_sensor_model(std::string_view text, std::string_view source,
                               const MakeModel& defaults = built_in_model());

std::string to_json(const SensorModel& model);

}  // namespace harborline::judge
