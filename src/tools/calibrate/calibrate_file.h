#pragma once

#include <filesystem>

#include "calibrate/self_check.h"
#include "records/arrivals.h"

namespace harborline::calibrate {

// Fits and checks on a recording, naming its broken lines and showing progress on standard error.
Checked calibrate_file(const City& city, const std::filesystem::path& reports, records::Arrivals arrivals);

}  // namespace harborline::calibrate
