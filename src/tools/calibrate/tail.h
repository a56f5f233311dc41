// Fits the tail of the lengths of honest runs, from vehicles of which a few may be lying.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

namespace harborline::calibrate {

// One vehicle's count of runs of each length, in reports.
using RunCounts = std::map<int, std::uint32_t>;

// The length, in reports, that the whole fleet would be expected to exceed `allowed_runs` times. Nothing if
// there are too few runs to say.
//
// No recording is long enough to show that length, so it is extrapolated: a log-normal is fitted through two
// lengths that many vehicles reach. The vehicles with the most long runs are left out.
std::optional<double> rare_length(std::vector<RunCounts> vehicles, double allowed_runs);

}  // namespace harborline::calibrate
